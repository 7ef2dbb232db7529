"""Jobs that press on memory, at any size. Each checks its own answer.

Each new worker imports this module, so it must not import pytest.
"""

import contextlib
import math
import operator
import os
import time

import numpy as np

import treefold
from tests.memory.kernel import own_growth_bytes
from tests.memory.pacing import STEP_BYTES, paced


def own_add(left, right):
    """The same as `+`, but not known to be, so workers merge it and partials travel whole."""
    return (left + right).ravel()


def distinct_model(nbytes, seed=0):
    """Whole numbers, so that sums are exact, and no two blocks alike, since a node would hold those once."""
    return np.arange(nbytes // 8, dtype=float) + seed / 2


def scaling(model, size):
    return lambda item: model[:size] * item


def filled(nbytes, due):
    """Ones, at the pace of the node that writes the file `due`, if there is one."""
    if due is None:
        return np.ones(nbytes // 8)
    array, step = np.empty(nbytes // 8), STEP_BYTES // 8
    for start in paced(range(0, len(array), step), due):
        array[start : start + step] = 1
    return array


def paced_add(due, left, right):
    return np.add(left, right, out=filled(left.nbytes, due) if due else None)


def dense_job(cluster, model, partial_bytes, items, op=operator.add, seconds=0.02, due=None):
    """Returns how much the driver grew during the call."""
    size = partial_bytes // 8

    def fn(item):
        time.sleep(seconds * (1 + item * 7 % 3))  # uneven, so that partials wait for their siblings
        return paced_add(due, model[item : item + size], model[item::512].max())

    growth, result = own_growth_bytes(lambda: cluster.map_reduce(fn, op, range(items)))
    offset = sum(item + model[item::512].max() for item in range(items))
    assert np.array_equal(result, items * model[:size] + offset)
    assert op is operator.add or cluster.last_report.reduction != "striped"
    return growth


def promised_peak(model_bytes, partial_bytes, workers, items):
    return model_bytes + (3 * workers + math.log2(items)) * partial_bytes


def streaming_job(cluster, item_bytes, count):
    """Returns how much the driver grew during the call."""
    items = [np.full(item_bytes // 8, float(index)) for index in range(count)]
    growth, result = own_growth_bytes(lambda: cluster.map_reduce(np.sum, operator.add, items))
    assert result == item_bytes // 8 * sum(range(count))
    return growth


def assorted_jobs(node, numbers):
    """Each has a new model. Some fail, crash or are cancelled, and some come from a new driver."""
    for number in numbers:
        with node.connect() if number % 10 == 9 else contextlib.nullcontext(node.cluster) as cluster:
            _one_job(cluster, number)


def _one_job(cluster, number):
    model = distinct_model(400_000, seed=number)
    if number % 10 == 3:
        cluster.submit(lambda item: time.sleep(model[-1]), operator.add, range(8)).cancel()
    elif number % 10 == 5:
        job = cluster.submit(lambda item: int(model[0]) // item, operator.add, range(8))
        assert isinstance(job.exception(), ZeroDivisionError)
    elif number % 100 == 7:
        job = cluster.submit(os._exit, operator.add, range(1, 2))
        assert isinstance(job.exception(), treefold.WorkerCrashed)
    else:
        result = cluster.map_reduce(lambda item: model * item[0], operator.add, [(i, bytes(5000)) for i in range(8)])
        assert np.array_equal(result, 28 * model)
