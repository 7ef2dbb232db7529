"""Plain data beside the arrays leaves them striped. Whatever else is there goes to workers, whole."""

import collections
import dataclasses

import numpy as np
import pytest

import treefold
from tests.values.samples import assert_same, fold, store
from treefold import Collect, Window, add, elementwise
from treefold._engine.partials.fused import FusedValue, stored_flat
from treefold._ops import joins
from treefold._shipping.pack.identity import Originals


@pytest.fixture(scope="module")
def nodes():
    with treefold.Cluster.local(nodes=3, workers=1) as cluster:
        yield cluster


@dataclasses.dataclass
class Shots:
    image: np.ndarray
    seen: set

    def merge(self, other):
        self.image += other.image
        self.seen |= other.seen
        return self


class Checked(Shots):
    def __setstate__(self, state):
        assert state["image"].size
        vars(self).update(state)


class Tally:
    def __init__(self, count):
        self.count = count

    def __add__(self, other):
        return Tally(self.count + other.count)

    def __eq__(self, other):
        return self.count == other.count


def image(i):
    return np.random.default_rng(i).random(300_000, np.float32)


def pairwise(a, b):
    return tuple(x + y for x, y in zip(a, b, strict=True))


STRIPED = {
    "a lambda": (lambda i: (i / 3, image(i)), pairwise),
    "a ufunc in chunks": (lambda i: [np.float64(i / 3), image(i)], elementwise(np.hypot)),
    "a key for each item": (lambda i: {"image": image(i), "misfit": i / 3, "rms": {i: i / 7}}, add),
    "keys beside the array": (lambda i: {f"shot {i}": 1, "image": image(i)}, add),
    "a rare key": (lambda i: {"image": image(i)} | ({"warning": "dead"} if i == 17 else {}), add),
    "a collected array for each item": (lambda i: {"image": image(i), "traces": Collect(image(i)[:50_000])}, add),
    "a small array for each item": (lambda i: {"image": image(i), "traces": {i: image(i)[:500]}}, add),
    "more than the image": (lambda i: (image(i), Collect(image(-i % 5))), add),
    "text, counts or None": (lambda i: (image(i), f"{i},", collections.Counter([i % 3]), "x" if i > 9 else None), add),
    "Windows": (lambda i: {"image": Window(image(i)[:99], 999 * i, 300_000), "ids": Collect(i)}, add),
    "a record": (lambda i: Shots(image(i), Collect(i)), add),
}
WHOLE = {
    "a list that may be empty": (lambda i: (image(i), [i] * (i == 5), i / 3), pairwise),
    "a set": (lambda i: Shots(image(i), {i}), Shots.merge),
    "a dict": (lambda i: (image(i), {i: 1}), lambda a, b: (np.maximum(a[0], b[0]), {**a[1], **b[1]})),
    "a growing array": (lambda i: (image(i), np.full(3000, i)), lambda a, b: (a[0] + b[0], np.append(a[1], b[1]))),
    "the user's own +": (lambda i: {"image": image(i), "count": Tally(1)}, add),
    "the same under keys that seldom recur": (lambda i: {i % 42: image(i), "count": Tally(1)}, add),
    "the user's own op in chunks": (lambda i: (image(i), Tally(1)), elementwise(lambda a, b: a + b)),
    "a pickling hook": (lambda i: Checked(image(i), Collect(i)), add),
    "an array for each item": (lambda i: {"image": image(i), "traces": {i: image(i)[:50_000]}}, add),
    "much to sum": (lambda i: (image(i), collections.Counter(range(20_000))), add),
}


@pytest.mark.parametrize("name", WHOLE)
def test_the_caller_runs_no_user_code_and_gets_no_flood(nodes, name):
    fn, op = WHOLE[name]
    assert_same(nodes.map_reduce(fn, op, range(43)), treefold.serial_map_reduce(fn, op, range(43)))
    assert nodes.last_report.reduction == "whole"


def test_a_python_float_under_a_ufunc_is_as_in_the_serial_call(nodes):
    """Its first merge makes it numpy's, so the partials travel whole if a lone leaf is among them."""
    call = (lambda i: [i / 3, image(i)], elementwise(np.hypot), range(43))
    assert_same(nodes.map_reduce(*call), treefold.serial_map_reduce(*call))


@pytest.mark.parametrize("name", STRIPED)
def test_the_arrays_are_striped_and_all_is_as_in_the_serial_call(nodes, name):
    fn, op = STRIPED[name]
    # The two leaves that op is tried on are stored whole, and a slow start can leave them on different nodes.
    assert_same(nodes.map_reduce(fn, op, range(43), check_op=False), treefold.serial_map_reduce(fn, op, range(43)))
    assert nodes.last_report.reduction == "striped", nodes.last_report.reduction_reason


def test_images_under_keys_that_recur_reach_the_caller_once(nodes):
    def fn(i):
        return {"stack": image(i), "offsets": {i % 3: image(i + 1)}}

    assert_same(nodes.map_reduce(fn, add, range(48), rebalance=False), treefold.serial_map_reduce(fn, add, range(48)))
    assert nodes.last_report.driver_partial_bytes_received < 5 * image(0).nbytes


@pytest.mark.parametrize("count", [1, 2, 21])
def test_one_node_and_initial(remotely, count):
    def fn(i):
        return {"image": image(i), "ids": Collect(i)}

    initial = {"ids": [-1], "image": 0.0}
    expected = treefold.serial_map_reduce(fn, add, range(count), initial=initial)
    assert_same(remotely(fn, add, range(count), initial=initial), expected)


def test_an_error_in_the_side_is_raised(nodes):
    with pytest.raises(TypeError, match="unsupported operand"):
        nodes.map_reduce(lambda i: {"image": image(i), "name": i if i < 8 else "text"}, add, range(12))


def test_op_is_still_tried_on_the_side(anywhere):
    with pytest.raises(treefold.NotAssociative):
        anywhere(lambda i: (image(i), i + 1.0), lambda a, b: (a[0] + b[0], a[1] + b[1] * b[1]), range(12))


def test_a_node_sums_sides_that_are_alike_and_lines_up_the_others():
    def added(fn):
        stored = [store(fn(i), add, (i, i + 1)) for i in range(4)]
        spans = [(i, i + 1) for i in range(4)]
        total = FusedValue([stored_flat(data) for _, data in stored], spans, stored[0][0].signature)
        total.write_into(out := np.empty(total.form.nbytes, np.uint8).data)
        assert_same(joins.load([out], (0, 4), Originals(), add), treefold.serial_map_reduce(fn, add, range(4)))
        return [side.span for side in stored_flat(out).sides]

    assert added(lambda i: {"image": image(i), "misfit": i / 3}) == [(0, 4)]
    assert added(lambda i: {"image": image(i), i: "text"}) == [(0, 1), (1, 2), (2, 3), (3, 4)]


def test_sides_that_op_shrinks_do_not_pile_up(cluster):
    def fn(i):
        return {"image": image(i), "words": collections.Counter(f"word {k}" for k in range(20_000))}

    assert cluster.map_reduce(fn, add, range(64))["words"]["word 7"] == 64
    assert cluster.last_report.result_bytes < image(0).nbytes + (2 << 20)


def weighted(a, b):
    if a.size:
        a *= 3
        a += b
    return a


@pytest.mark.parametrize("op", [weighted, elementwise(weighted)])
def test_large_partials_under_an_unproved_op_in_place(cluster, op):
    def fn(i):
        return np.full(1 << 21, i, np.uint32)

    total = cluster.map_reduce(fn, op, range(27), check_op=False)
    assert (total == fold(lambda a, b: 3 * a + b, range(27))).all()
