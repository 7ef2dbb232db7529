"""A model of many small arrays."""

import operator
import tracemalloc

import numpy as np
import pytest

import treefold
from treefold._driver.naming import name_blocks
from treefold._shipping.call.hashers import Hashers
from treefold._shipping.pack.code import InputPickler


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
    with pytest.raises(treefold.ImpureFunction, match="changes `model`"):
        one_worker.map_reduce(lambda item: edit(model) is None, max, range(1))


@pytest.mark.parametrize("kind", [list, tuple, lambda arrays: dict(enumerate(arrays))])
@pytest.mark.parametrize("layer_first", [False, True])
def test_a_layer_that_is_also_held_elsewhere_stays_one_array(cluster, kind, layer_first):
    whole = np.arange(600.0).reshape(20, 30)
    model = kind([*whole, whole.T, whole[::-2, ::3], np.array(5), np.ones(3, ">i2"), np.ones((1, 1), bool)])
    held = [model[3], model, model] if layer_first else [model, model, model[3]]

    def look(item):
        layer, model, again = held if layer_first else held[::-1]
        arrays = [model[k] for k in range(len(model))]
        facts = [(each.dtype, each.shape, each.flags.forc, each.tolist()) for each in arrays]
        return [(type(model), layer is model[3], model is again, np.shares_memory(layer, model[20]), facts)]

    assert cluster.map_reduce(look, operator.add, range(1)) == look(0)


def test_its_layers_are_not_pickled_one_by_one(packed, monkeypatch):
    reduce_array, pickled = InputPickler.reduce_array, []
    monkeypatch.setattr(InputPickler, "reduce_array", lambda *args: pickled.append(args) or reduce_array(*args))
    for layers, one_by_one in (99, 0), (3, 3):  # too few are not worth a bundle
        model = {f"layer {k}": np.ones(k + 1) for k in range(layers)}
        packed(model.get, max, range(1))
        assert len(pickled) == one_by_one


RESIZED = {
    "a sum": (lambda shot: np.full(1000, 1.0), operator.add, lambda total: total),
    "mostly zeros": (lambda shot: 1.0 * (np.arange(500_000) == 0), operator.add, lambda total: total),
    "in a dict": (lambda shot: {"trace": np.ones(1000)}, treefold.add, lambda total: total["trace"]),
    "the last of many": (lambda shot: [np.full(5, 8.0) for _ in range(9)], operator.add, lambda total: total[-1]),
}


@pytest.mark.parametrize("name", RESIZED)
def test_a_results_arrays_can_be_resized(anywhere, name):
    fn, op, pick = RESIZED[name]
    trace = pick(anywhere(fn, op, range(8)))
    trace.resize(600_000, refcheck=False)
    assert (trace[0], trace[-1]) == (8, 0)
