"""A model that a library holds arrives as it was, and a node's workers share its memory."""

import os

import numpy as np
import pytest

from tests.usercode.test_inputs import is_shared

SIZES = pytest.mark.parametrize("size", [12, 360_000])


def check(cluster, model, look, size):
    """`look` gives some facts, and an array that is part of the model."""

    def described(model):
        facts, array = look(model)
        return type(model), facts, array.dtype, array.shape, array.tobytes()

    expected = described(model)
    assert cluster.map_reduce(lambda i: (described(model), is_shared(look(model)[1])), max, [0]) == (
        expected,
        size > 99,
    )
    assert cluster.map_reduce(described, max, [model]) == expected
    assert described(cluster.map_reduce(lambda i: model, max, [0])) == expected


@SIZES
def test_jax(one_worker, size):
    jnp = pytest.importorskip("jax.numpy")
    for model in (jnp.arange(size).reshape(2, -1), jnp.full(size, 2.0), jnp.arange(size, dtype="bfloat16")):
        check(one_worker, model, lambda model: (model.weak_type, np.asarray(model)), size)


@SIZES
def test_polars(one_worker, size):
    pl = pytest.importorskip("polars")
    count = np.arange(size)
    columns = {"": count / 7, "pair": np.c_[count, count], "when": count.astype("M8[ms]"), "name": count.astype(str)}
    frame = pl.DataFrame(columns).with_columns(
        pl.col("when").dt.replace_time_zone("Asia/Tokyo"), gap=pl.col("").shift()
    )

    def look(frame):
        facts = dict(frame.schema), frame.n_chunks("all")[:3], frame[""].flags, frame.head(3).rows(), frame[""].sum()
        return facts, frame[""].get_chunks()[0].to_numpy()

    for model in (frame, frame.sort("", descending=True), pl.concat([frame, frame[:5]], rechunk=False)):
        check(one_worker, model, look, size)
    assert one_worker.map_reduce(lambda i: frame.clear(), max, [0]).equals(frame.clear())


@SIZES
def test_devito(one_worker, size):
    devito = pytest.importorskip("devito")
    grid = devito.Grid((size // 4, 4))
    for model in (devito.Function(name="vp", grid=grid, space_order=4), devito.TimeFunction(name="u", grid=grid)):
        model.data_with_halo[:] = np.random.default_rng(0).random(model.shape_with_halo)
        check(one_worker, model, lambda model: (model.name, np.asarray(model.data_with_halo)), size)
        view = model.data[1:]
        assert one_worker.map_reduce(lambda i, model=model, view=view: np.shares_memory(model.data, view), max, [0])


def test_a_worker_outlives_an_operator_that_has_used_a_shared_function(one_worker):
    devito = pytest.importorskip("devito")
    model = devito.Function(name="vp", grid=devito.Grid((400, 400)), space_order=2)

    def fn(i):
        image = devito.Function(name="image", grid=model.grid)
        devito.Operator(devito.Eq(image, model + model.dx)).apply()
        return image.data[5, 5], os.getpid()

    found = []
    for model.data[:] in (1, 2, 3):
        found.append(one_worker.map_reduce(fn, max, [0]))
    assert found == [(value, found[0][1]) for value in (1, 2, 3)]


@SIZES
def test_astropy(one_worker, size):
    units = pytest.importorskip("astropy.units")
    check(one_worker, np.arange(size) * units.km, lambda model: (model.unit, model.value), size)
