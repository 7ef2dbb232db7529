"""A model of many small arrays."""

import operator
import tracemalloc

import numpy as np
import pytest

from treefold._driver.naming import name_blocks
from treefold._ship.hashers import Hashers


def layers():
    rng = np.random.default_rng(0)
    return [rng.random(size).astype(kind) for size in rng.integers(1, 30_000, 150) for kind in ("f8", "f2", "M8[s]")]


def test_the_caller_makes_no_copy_of_it(packed):
    model = [np.ones(25_000) for _ in range(500)]
    tracemalloc.start()
    try:
        list(name_blocks("job", packed(model.__getitem__, max, range(1)).blocks, Hashers()))
        assert tracemalloc.get_traced_memory()[1] < 25e6
    finally:
        tracemalloc.stop()


def test_it_arrives_whole_and_as_it_was_at_the_call(cluster):
    model = layers()
    expected = b"".join(each.tobytes() for each in model)
    assert cluster.map_reduce(lambda k: model[k].tobytes(), operator.add, range(len(model))) == expected
    job = cluster.submit(lambda k: model[k].tobytes(), operator.add, range(len(model)))
    model[0][:] = 0
    assert job.result() == expected


@pytest.mark.parametrize("edit", [lambda model: model[99].fill(1), list.pop, list.reverse])
def test_a_change_to_it_is_noticed(one_worker, edit):
    model = layers()
    with pytest.warns(UserWarning, match="fn changed `model`"):
        one_worker.map_reduce(lambda item: edit(model) is None, max, range(1))
