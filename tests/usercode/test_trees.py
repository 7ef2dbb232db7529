"""Items and values that share nothing skip the checks. Any others must not pass for such."""

import collections
import dataclasses
import importlib
import math
import operator
import weakref

import numpy as np
import pytest

import treefold
from treefold._shipping.pack.packet import from_message
from treefold._values.trees import TreeProver

COUNT = 10_000
HELD, PAIR, WEAKLY_HELD = [0], ([],), weakref.WeakValueDictionary()


@dataclasses.dataclass
class Record:
    part: object


def weakly_held(value):
    return WEAKLY_HELD.setdefault(0, value)


def nested(depth):
    return [nested(depth - 1)] if depth else []


TREES = {
    "containers": lambda: {"a": [1.5], (1, "b"): ({2}, bytearray(3), np.float32(1), Record)},
    "objects": lambda: Record(collections.Counter("ab")),
    "array": lambda: np.ones(3),
}
OTHERS = {
    "held elsewhere": lambda: Record(HELD),
    "in a held tuple": lambda: PAIR,
    "held twice": lambda: [[]] * 2,
    "held weakly": lambda: weakly_held(Record(1)),
    "array held weakly": lambda: weakly_held(np.ones(3)),
    "view": lambda: np.ones(9)[:2],
    "array of objects": lambda: np.array([None, HELD], object),
    "closure": lambda: lambda: HELD,
    "NaN as a key": lambda: {(math.inf - math.inf,): 1},
    "object in a set": lambda: {object()},
    "extension": lambda: np.random.default_rng(0),
    "too deep": lambda: nested(100),
}


@pytest.mark.parametrize("name", TREES | OTHERS)
def test_only_a_tree_is_proved_to_be_one(name):
    value = [(TREES | OTHERS)[name]()]
    assert TreeProver().proves(value) is (name in TREES)


def headers():
    return [{"shot": shot, "picks": []} for shot in range(COUNT)]


def pick(header):
    header["picks"].append(1)
    return len(header["picks"])


@pytest.mark.parametrize("given", [list, tuple, lambda items: ({**each, "picks": []} for each in items)])
def test_items_that_share_nothing_are_not_watched_and_may_be_changed(packed, cluster, given):
    job = packed(pick, max, given(headers()))
    assert from_message(memoryview(b"".join(job.page(0))))[0].is_unshared
    assert cluster.map_reduce(pick, operator.add, given(headers())) == COUNT


@pytest.mark.parametrize("given", [list, tuple])
@pytest.mark.parametrize("shared", ["item", "part", "captured part", "captured list"])
def test_a_change_to_what_is_shared_is_still_refused(cluster, given, shared):
    items = headers()
    if shared == "item":
        items[7001] = items[301]
    elif shared == "part":
        items[7001]["picks"] = items[301]["picks"]
    items = given(items)
    padding = [[] for _ in range(300)]  # A page refers to the objects nearest to fn, and holds no copies of them.
    captured = [*padding, {"captured part": items[7001]["picks"], "captured list": items}.get(shared)]
    with pytest.raises(treefold.ImpureFunction, match="other items share, or that fn holds too"):
        cluster.map_reduce(lambda header: pick(header) + len(captured), operator.add, items)


@pytest.mark.parametrize("is_changed", [False, True])
def test_the_list_of_items_may_be_fetched_in_the_task_that_changes_one(one_worker, write_module, is_changed):
    def fn(header):
        if header["shot"] != 7001:
            return 0
        header["picks"] += [1] * is_changed
        return len(getattr(survey, "sredaeh"[::-1])[7001]["picks"])

    write_module("survey.py")
    survey = importlib.import_module("survey")
    survey.headers = headers()
    if is_changed:
        with pytest.raises(treefold.ImpureFunction, match="that fn holds too"):
            one_worker.map_reduce(fn, operator.add, survey.headers)
    else:
        assert one_worker.map_reduce(fn, operator.add, survey.headers) == 0


class Station:
    def __init__(self, number):
        self.number, self.gain = number, math.nan


@dataclasses.dataclass(frozen=True)
class Frozen:
    number: int


class Restored(Station):
    def __setstate__(self, state):
        self.number = -state["number"]


@pytest.mark.parametrize("kinds", [[Station], [Frozen], [Station, Frozen]])
def test_many_objects_come_back_as_the_same_keys(cluster, kinds):
    items = [kinds[number % len(kinds)](number) for number in range(COUNT)]
    dead = {items[7001]}
    found = cluster.map_reduce(lambda item: {item: (item.number, item in dead)}, operator.or_, items)
    assert found == {item: (item.number, item in dead) for item in items}


def test_many_objects_find_themselves_in_the_list_that_their_method_reads(cluster, write_module):
    write_module("line.py", "class Shot:\n    def is_listed(self): return SHOTS[self.number] is self")
    line = importlib.import_module("line")
    line.SHOTS = [line.Shot() for _ in range(COUNT)]
    for number in range(COUNT):
        line.SHOTS[number].number = number
    assert cluster.map_reduce(operator.methodcaller("is_listed"), operator.add, line.SHOTS) == COUNT


def test_many_objects_are_loaded_by_their_own_method(cluster):
    items = [*map(Restored, range(COUNT))]
    assert cluster.map_reduce(operator.attrgetter("number"), operator.add, items) == -sum(range(COUNT))


def test_many_arrays_keep_their_layouts(cluster):
    grid = np.arange(6.0 * COUNT).reshape(COUNT, 2, 3)
    items = [each.T if index % 3 else each.astype("i4") for index, each in enumerate(grid)]

    def describe(array):
        return [(array.tolist(), array.dtype, array.strides)]

    assert cluster.map_reduce(describe, operator.add, items) == [describe(each)[0] for each in items]


@pytest.mark.parametrize("place", ["numbers", "cell", "attrs"])
def test_a_frame_is_copied_whatever_it_holds(place):
    pd = pytest.importorskip("pandas")
    buffer, marker = np.zeros(1), object()

    def fn(shot):
        buffer[:] = shot
        frame = pd.DataFrame({"x": buffer, "kind": [marker if place == "cell" else 0]}, copy=False)
        frame.attrs |= {"kind": marker} if place == "attrs" else {}
        return [frame]

    frames = treefold.serial_map_reduce(fn, operator.add, range(3))
    assert [each.x[0] for each in frames] == [0, 1, 2]
    assert place == "numbers" or frames[0].attrs.get("kind", frames[0].kind[0]) is marker
