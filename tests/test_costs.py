"""Costs, given or remembered, change the schedule and never the result."""

import functools
import json
import math
import operator
import os
import time
from typing import NamedTuple

import numpy as np
import pytest

import treefold
from treefold._driver.known_costs import kind_of_call


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=2, workers=2) as cluster:
        yield cluster


def rounded(item):
    return (item % 7 - 3.1) * 10.0 ** (item % 5)


class Start(NamedTuple):
    at: float
    worker: int
    node: int


def began_at(called_at, item):
    """The last item is as long as a worker's share of all the others. If a busy machine stretches those, it grows."""
    now = time.monotonic()
    time.sleep(max(0.8, (now - called_at) / 2) if item == 63 else 0.05)
    return [Start(now, os.getpid(), os.getppid())]


def items_begun_before_the_last(starts, place):
    """On its own node or worker, since another may begin late."""
    last = starts[-1]
    return sum(each.at < last.at for each in starts if getattr(each, place) == getattr(last, place))


@pytest.mark.parametrize(
    "costs",
    [np.arange(1000), np.arange(1000)[::-1] ** 4, [0] * 1000, [0] * 999 + [1e308], iter(range(1000))],
    ids=["rising", "falling", "zeros", "one_huge", "iterator"],
)
def test_any_hint_gives_the_trees_bits(cluster, costs):
    expected = treefold.serial_map_reduce(rounded, operator.add, range(1000))
    assert cluster.map_reduce(rounded, operator.add, range(1000), costs=costs) == expected


@pytest.mark.parametrize(
    ("costs", "error", "text"),
    [
        ([1, 2], ValueError, "2 numbers, for 3 items"),
        ([1, -2, 3], ValueError, "at least 0"),
        ([1, float("nan"), 3], ValueError, "finite"),
        (np.ones((3, 1)), ValueError, "for each item"),
        (["a", "b", "c"], TypeError, "a number for each item"),
        (len, TypeError, "a number for each item"),
    ],
)
def test_bad_costs_are_refused(cluster, costs, error, text):
    with pytest.raises(error, match=text):
        cluster.map_reduce(abs, operator.add, range(3), costs=costs)


def test_a_long_item_begins_early_once_its_cost_is_known(cluster, tmp_path):
    def new_fn():
        return functools.partial(began_at, time.monotonic())

    unknown = treefold.map_reduce(new_fn(), operator.add, range(64), cluster=cluster)
    assert items_begun_before_the_last(unknown, "node") > 16
    treefold.last_report().save(tmp_path / "job.json")
    saved = json.loads((tmp_path / "job.json").read_text())["item_costs"]
    assert len(saved) == 64 and min(saved) >= 0.05 and saved[63] >= 0.8
    assert items_begun_before_the_last(cluster.map_reduce(new_fn(), operator.add, range(64)), "worker") < 8
    given = cluster.map_reduce(lambda item: began_at(math.inf, item), operator.add, range(64), costs=saved)
    assert items_begun_before_the_last(given, "worker") < 8


def closure(model):
    return lambda item: model * item


@pytest.mark.parametrize(
    ("one", "other", "is_same"),
    [
        ((closure(1), range(9)), (closure(2), range(9)), True),
        ((functools.partial(rounded), [(1, np.ones(3))]), (functools.partial(rounded), [(1, np.zeros(3))]), True),
        ((rounded, ["a.sgy", "b.sgy"]), (rounded, ["a.sgy", "b.sgy"]), True),
        ((rounded, ["a.sgy", "b.sgy"]), (rounded, ["a.sgy", "c.sgy"]), False),
        ((rounded, np.eye(3)), (rounded, np.ones((3, 3))), False),
        ((rounded, range(9)), (rounded, range(1, 10)), False),
        ((rounded, range(9)), (began_at, range(9)), False),
    ],
)
def test_calls_are_alike_by_code_and_items(one, other, is_same):
    assert (kind_of_call(*one, len(one[1])) == kind_of_call(*other, len(other[1]))) == is_same
