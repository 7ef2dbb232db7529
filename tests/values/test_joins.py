"""Merges that only gather are left to the caller. That changes no answer, and saves only copies."""

import contextlib
import dataclasses
import operator
import os
import signal
import time
from collections import defaultdict

import numpy as np
import pytest

import treefold
from treefold._driver import collector
from treefold._engine.core.form import Form
from treefold._engine.core.joining import join_siblings
from treefold._engine.wire.streams import pull_value
from treefold._launch import process
from treefold._ops.gathering import joinable
from treefold._ops.plan import OpPlan
from treefold._values.compare import digest

SIZE = 40_001
LEAF_BYTES = 4 * SIZE


def trace(item):
    return np.random.default_rng(item).standard_normal(SIZE, "f4")


def extend(left, right):
    left.extend(right)
    return left


def update(left, right):
    """As people write it."""
    left.update(right)
    return left


@dataclasses.dataclass
class Shots:
    misfit: float
    traces: dict


GATHERED = {
    "list": (lambda i: [trace(i)], operator.add),
    "list, in place": (lambda i: [trace(i), str(i)], operator.iadd),
    "list, extended": (lambda i: [trace(i)], extend),
    "list, unpacked": (lambda i: [trace(i)], lambda a, b: [*a, *b]),
    "mostly empty lists": (lambda i: [] if i % 3 else [trace(i)], operator.add),
    "numbers": (lambda i: list(range(i, i + SIZE)), operator.add),
    "tuple": (lambda i: (trace(i),), lambda a, b: a + b),
    "dict": (lambda i: {f"shot {-i}": trace(i)}, treefold.add),
    "dict, with a sum": (lambda i: {i: trace(i), "misfit": trace(i)[0]}, treefold.add),
    "dict, or None": (lambda i: None if i % 5 == 1 else {(i, "a"): trace(i)}, treefold.add),
    "defaultdict": (lambda i: defaultdict(float, {i: trace(i)}), treefold.add),
    "dict in a dataclass": (lambda i: Shots(0.1 * i, {i: trace(i)}), treefold.add),
    "dict of numbers": (lambda i: dict.fromkeys(range(i * 15000, i * 15000 + 15010), 0.1 * i), treefold.add),
    "dict in a dict": (lambda i: {"n": 1, "shots": {i: trace(i), "misfit": 0.1 * i}}, treefold.add),
    "Collect": (lambda i: treefold.Collect(trace(i)), treefold.add),
    "Collect, beside a sum": (lambda i: (trace(i)[:50], treefold.Collect(trace(i))), treefold.add),
    "Collect, by key": (lambda i: {i % 3: treefold.Collect(trace(i))}, treefold.add),
    "arrays, end to end": (trace, lambda a, b: np.concatenate([a, b])),
    "arrays, as rows": (trace, lambda a, b: np.vstack((a, b))),
    "arrays, as columns": (lambda i: trace(i)[:, None], lambda a, b: np.concatenate((a, b), axis=1)),
    "arrays of two types": (lambda i: trace(i).astype("f4" if i % 9 else "i4"), lambda a, b: np.hstack([a, b])),
    "dict, united": (lambda i: {i: trace(i), "last": i}, operator.or_),
    "dict, unpacked": (lambda i: {i: trace(i)}, lambda a, b: {**a, **b}),
    "dict, updated": (lambda i: {i: trace(i)}, update),
}
MERGED = {
    "keys that recur": (lambda i: {i % 8: trace(i)}, treefold.add),
    "one large sum": (lambda i: {"image": trace(i), **{(i, k): 1 for k in range(10)}}, treefold.add),
    "replaced values": (lambda i: {i % 4: {i: trace(i)}}, operator.or_),
    "reversed lists": (lambda i: [trace(i)], lambda a, b: b + a),
}


@pytest.fixture(scope="module", params=[1, 3], ids=["one node", "three nodes"])
def cluster(request):
    with treefold.Cluster.local(request.param, 2, "1GB") as cluster:
        yield cluster


def assert_right(cluster, fn, op, count):
    result, expected = cluster.map_reduce(fn, op, range(count)), treefold.serial_map_reduce(fn, op, range(count))
    assert type(result) is type(expected)
    if isinstance(expected, list | dict) and len(expected) > SIZE:  # plain numbers, whose digest would take a minute
        assert hash(repr(result)) == hash(repr(expected))
    else:
        assert digest(result) == digest(expected)
    assert not isinstance(result, dict) or list(result) == list(expected)
    return cluster.last_report


@pytest.mark.parametrize("name", GATHERED)
def test_a_gathered_byte_travels_once(cluster, name):
    report = assert_right(cluster, *GATHERED[name], 75)
    assert report.reduction in ("gathered", "none")
    assert sum(node.partial_bytes_received for node in report.nodes) == 0
    assert report.driver_partial_bytes_received <= report.result_bytes


@pytest.mark.parametrize("name", MERGED)
def test_a_result_that_does_not_grow_is_merged_on_the_nodes(cluster, name):
    report = assert_right(cluster, *MERGED[name], 75)
    assert report.result_bytes < (76 if name == "reversed lists" else 10) * LEAF_BYTES


def test_a_joined_value_can_meet_one_that_only_a_worker_can_merge(cluster):
    class Last:
        def __radd__(self, traces):
            return [len(traces), *traces]

    result = cluster.map_reduce(
        lambda i: [trace(i)] if i < 64 else Last(), operator.add, range(65), check_op=False, rebalance=False
    )
    assert result[0] == 64
    assert digest(result[1:]) == digest([trace(i) for i in range(64)])


def test_an_error_in_a_merge_that_was_left_undone_names_its_items(cluster):
    with pytest.raises(TypeError) as caught:
        cluster.map_reduce(lambda i: [trace(i)] if i < 16 else (trace(i),), operator.add, range(32))
    assert "[0, 16) and [16, 32)" in str(caught.value.__notes__)


def test_a_piece_that_is_lost_on_its_way_is_made_again(monkeypatch, usual_patience):
    def kill_a_node_first(*args):
        with contextlib.suppress(IndexError):
            os.kill(victims.pop(), signal.SIGKILL)
        return pull_value(*args)

    monkeypatch.setattr(collector, "pull_value", kill_a_node_first)
    earlier = set(process.started_here)
    with treefold.Cluster.local(3, 1, "1GB") as cluster:
        victims = [(set(process.started_here) - earlier).pop().pid]
        assert_right(cluster, lambda i: time.sleep(0.01) or [trace(i)], operator.add, 300)
    assert not victims


def test_a_node_gathers_more_than_its_memory_holds():
    with treefold.Cluster.local(1, 2, "300MB") as cluster:
        result = cluster.map_reduce(lambda i: [np.full(250_000, i, "f4")], operator.add, range(500), timeout=120)
        assert cluster.last_report.nodes[0].peak_memory_bytes < 300e6
    assert [(array.min(), array.max()) for array in result] == [(i, i) for i in range(500)]


@pytest.mark.parametrize("key", [int, "shot {}".format, lambda k: (k % 100, k // 100)])
@pytest.mark.parametrize(("overlap", "is_joined"), [(0, True), (0.6, False), (1, False)])
def test_a_sample_of_the_keys_shows_whether_a_merge_would_save_bytes(key, overlap, is_joined):
    def form(first):
        value = {key(k): 1.0 for k in range(first, first + 20_000)}
        return Form(300_000, joinable=joinable("leaf by leaf", value, 300_000))

    assert bool(join_siblings(form(0), form(int(20_000 * (1 - overlap))))) == is_joined


def test_only_plain_containers_under_known_ops_are_left_to_the_caller():
    class Reversing(list):
        def __add__(self, other):
            return list(other) + list(self)

    def insert(left, right):
        left.insert(right)
        return left

    assert [OpPlan(op).gathering for op in (np.add, insert, lambda a, b: b + a, lambda a, b: {**b, **a})] == [None] * 4
    for op in (
        lambda a, b: np.concatenate([b, a]),
        lambda a, b: np.concatenate([a, b])[-9:],
        lambda a, b: np.concatenate([a, b]) * 2,
        lambda a, b: np.concatenate([a, b], dtype="f4"),
        lambda a, b: np.concatenate([a, [0], b]),
        lambda a, b: np.sort(np.concatenate([a, b])),
        lambda a, b: a if a == b else np.concatenate([a, b]),
    ):
        assert OpPlan(op).gathering is None
    assert joinable("in order", Reversing(), 1 << 20) is None
    assert joinable("leaf by leaf", {object(): 1}, 1 << 20) is None
