"""After its first items, a fold of numbers has a loop of its own. That makes the same checks."""

import operator
import os
import random

import pytest

import treefold

LATE = 70_001


def seeds_the_next(item):
    if item == LATE:
        random.seed(item)
    return random.random() if item == LATE + 1 else 0


def sets_a_variable_for_the_next(item):
    if item == LATE:
        os.environ["LEFT_GAIN"] = "1"
    return int(os.environ.pop("LEFT_GAIN", 0)) if item == LATE + 1 else 0


@pytest.mark.parametrize("fn", [seeds_the_next, sets_a_variable_for_the_next])
def test_a_late_item_leaves_nothing_for_the_next(one_worker, fn):
    with pytest.raises(treefold.ImpureFunction):
        one_worker.map_reduce(fn, operator.add, range(100_000))
