"""One task merges many plain numbers, in the tree's grouping."""

import operator
import time

import numpy as np
import pytest

import treefold
from tests.core.test_sharing_a_node import Node
from treefold._engine.core.form import Form


@pytest.mark.parametrize(("count", "operands"), [(8, [8]), (13, [13]), (64, [32, 32, 2])])
def test_numbers_wait_for_one_merge(count, operands):
    node, merged = Node(64), []
    node.submit("job", "user", count=count)
    node.decide()
    while node.runs:
        run = node.runs.pop(0)
        merged += [len(run.task.operands)] * (run.task.kind == "merge")
        node.scheduler.task_done(run.task, run.worker, Form(8, is_a_number=True), 1.0, node.now)
        node.decide()
    assert merged == operands
    assert [span for span, _ in node.statuses["job"].pieces] == [(0, count)]


VALUES = {
    "floats": lambda i: (-1) ** i * 1.1 ** (i * 37 % 200),
    "mixed kinds": lambda i: (float, np.float32, int)[i % 3](1.1 ** (i * 37 % 200)),
    "some too large to wait": lambda i: 3**10_000 if i % 7 == 5 else i,
}


@pytest.mark.parametrize("value", VALUES.values(), ids=VALUES)
def test_the_bits_are_the_trees(value):
    def fn(i):
        time.sleep(0.06)  # so that each item is a task
        return value(i)

    with treefold.Cluster.local(1, 6) as cluster:
        total = cluster.map_reduce(fn, operator.add, range(45))
    expected = treefold.serial_map_reduce(value, operator.add, range(45))
    assert (type(total), total) == (type(expected), expected)
