"""Values that differ have different digests, and equal ones the same, also where many are digested at once."""

import collections
import copy
import dataclasses
import itertools
import pathlib

import numpy as np
import pytest

from treefold._guards.evidence.states import Use, state_of
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.digests import Digester
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._stores.checkpoint.data_files import DataFiles

Pair = collections.namedtuple("Pair", "x y")


@dataclasses.dataclass
class Shot:
    x: object


class Ring:
    def __init__(self, x):
        self.x, self.next = x, self


class Slotted(Ring):
    __slots__ = ("x",)


class Listed(list):
    pass


def with_attribute(value, x):
    value.x = x
    return value


def masked(x):
    return np.ma.array([0, 1], mask=[False, x])


MAKERS = [
    *(
        int,
        float,
        complex,
        bool,
        str,
        bytes,
        bytearray,
        range,
        np.float32,
        np.float64,
        np.int64,
        Shot,
        Ring,
        Slotted,
        masked,
    ),
    lambda x: (x,),
    lambda x: [x],
    lambda x: {x},
    lambda x: ((), x),
    lambda x: (5,) * x,
    lambda x: Pair(0, x),
    lambda x: (0, x, 0),
    lambda x: {"x": x},
    lambda x: {x: "x"},
    lambda x: {str(x): 0},
    lambda x: {1.0 if x else True: None},
    lambda x: {"a": 0, "b": 0} if x else {"b": 0, "a": 0},
    lambda x: Shot(Shot(np.full(3, x))),
    lambda x: with_attribute(Listed(), x),
    lambda x: with_attribute(Ring(5), Listed([x])),
    lambda x: pathlib.Path(str(x)),
    lambda x: np.full(3, x),
    lambda x: np.full((), x),
    lambda x: np.full(600_000, x, "u1"),
    lambda x: np.full(6, x)[::2],
    lambda x: np.broadcast_to(x, (10**6, 10**6)),
    lambda x: np.zeros(2, "u2" if x else "i2"),
    lambda x: np.zeros((1, 2) if x else (2, 1)),
    lambda x: np.array([x], object),
    lambda x: np.array([(0, x)], "u1,f8"),
    lambda x: np.timedelta64(1, "s" if x else "ms"),
]


def digest(value):
    digester = Digester(Shipment())
    found = digester.of(value)
    assert digester.failure == ""
    return found


@pytest.mark.parametrize("count", [1, 3, 20])
def test_only_equal_lists_have_equal_digests(count):
    def digests():
        rows = [[0] * count, [0] * (count - 1) + [1], [0] * (count + 1)]
        return [digest([*map(make, row)]) for make, row in itertools.product(MAKERS, rows)]

    first = digests()
    assert first == digests()
    assert len(set(first)) == len(first)


@pytest.mark.parametrize("count", [1, 20])
def test_a_copy_of_a_dtype_counts_as_numpys_own(count):
    """A kernel gives numpy's own in the run in which numba compiles it, and a copy in those that load it."""

    def of(dtype):
        return digest([np.zeros(3, dtype) for _ in range(count)])

    for dtype in map(np.dtype, "?iLfdD"):
        assert of(copy.deepcopy(dtype)) == of(dtype)
    others = ["<i4", ">i4", np.dtype("<i4", metadata={"unit": "m"}), ("<i4", [("low", "<i2"), ("high", "<i2")])]
    assert len({*map(of, others)}) == len(others)


@pytest.mark.parametrize("count", [3, 20])
def test_it_matters_which_objects_are_the_same(count):
    rings = [Ring(0) for _ in range(count)]
    found = [digest(rings), digest([rings[0]] * count), digest([*rings[1:], rings[1]])]
    for step in (1, 2):
        for at, ring in enumerate(rings):
            ring.next = rings[at - step]
        found.append(digest(rings))
        assert digest(copy.deepcopy(rings)) == found[-1]
    assert len(set(found)) == len(found)


def test_a_long_list_of_files_is_written_once(tmp_path):
    files = DataFiles(lambda uses, *_: [{state_of(*use)} for use in uses], "/", IgnoredFiles(), is_vouched_for=False)
    files.news.put(([Use("read", f"{tmp_path}/{number}", "") for number in range(10_000)], None))
    sealed, _ = files.lists((), ())
    (shot := tmp_path / "shot.sgy").touch()
    files.news.put(([Use("read", str(shot), state_of("read", str(shot)))], None))
    again, last = lists = files.lists((), ())
    assert again is sealed and len(last["read"]) == 1
    assert files.first_changed(lists) == ""
    shot.write_text("other traces")
    assert files.first_changed(lists) == f"the file {shot}"


@pytest.mark.parametrize(
    ("now", "is_changed"),
    [({"9 1 1", "9 2 2"}, False), ({"9 1 1", "9 2 2", ""}, False), ({"9 1 1", "9 3 3"}, True), ({"9 2 2"}, True)],
)
def test_a_file_that_only_the_nodes_have(now, is_changed):
    lists = [{"read": [["/local/model", times] for times in ("9 1 1", "9 2 2")], "unwatched": []}]
    files = DataFiles(lambda uses: [now for _ in uses], "/", IgnoredFiles(), is_vouched_for=False)
    assert files.first_changed(lists) == "the file /local/model" * is_changed


@pytest.mark.parametrize(
    ("now", "is_changed"),
    [({"9 1 1"}, False), ({"9 3 3"}, False), ({"9 1 1", "9 4 4"}, True), ({"9 5 5"}, True), ({""}, True)],
)
def test_nodes_own_copies_of_a_file_count_by_their_bytes(now, is_changed):
    def states_on_nodes(uses, most_nodes=None):
        return [now if how == "read" else {held.get(how[-5:], "")} for how, _ in uses]

    held = {"9 1 1": "old", "9 2 2": "old", "9 3 3": "old", "9 4 4": "new"}
    first = DataFiles(states_on_nodes, "/", IgnoredFiles(), is_vouched_for=False)
    first.news.put(([Use("read", "/local/model", times) for times in ("9 1 1", "9 2 2")], None))
    again = DataFiles(states_on_nodes, "/", IgnoredFiles(), is_vouched_for=False)
    assert again.first_changed(first.lists((), ())) == "the file /local/model" * is_changed


def test_a_save_has_no_node_read_a_terabyte():
    asked = []
    files = DataFiles(
        lambda uses, _: asked.extend(uses) or [{"digest"} for _ in uses], "/", IgnoredFiles(), is_vouched_for=False
    )
    files.news.put(([Use("read", "/survey", f"{10**12} 1 1"), Use("read", "/model", f"{10**9} 1 1")], None))
    files.lists((), ())
    assert [name for _, name in asked] == ["/model"]
