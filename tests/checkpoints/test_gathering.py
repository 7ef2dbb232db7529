"""What a plain job leaves for its caller to put together is the caller's with a checkpoint too."""

import operator

import numpy as np
import pytest

import treefold


class Gather:
    def __init__(self, traces):
        self.traces = traces


def gather(shot):
    return Gather(np.full(500_000, float(shot)))


def extend(left, right):
    left += right
    return left


@pytest.fixture(scope="module")
def small_node():
    with treefold.Cluster.local(nodes=1, workers=2, memory="400MB") as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("fn", "op"),
    [(lambda shot: [gather(shot)], extend), (lambda shot: {shot: gather(shot)}, operator.or_)],
    ids=["list", "dict"],
)
def test_objects_that_exceed_a_nodes_memory_are_gathered(small_node, tmp_path, fn, op):
    gathers = small_node.map_reduce(fn, op, range(100), checkpoint=tmp_path)
    assert len(gathers) == 100 and all((gathers[shot].traces == shot).all() for shot in range(100))
