"""Libraries' objects that change as they are used: cached ones, and ufuncs that compile as they go."""

import datetime
import functools
import threading

import numpy as np
import pytest
from pytest import importorskip

import treefold
from tests.usercode.test_cached_calls import on_both, two_nodes  # noqa: F401

POINTS = np.random.default_rng(0).random((60, 2))
X = np.linspace(0, 16, 60)


def dataset(how):
    def make(folder):
        xarray, _ = importorskip("xarray"), importorskip("netCDF4")
        xarray.Dataset({"vp": (("x", "z"), POINTS)}, {"x": X}).to_netcdf(path := folder / "model.nc")
        return lambda: getattr(xarray, how)(path)

    return make, lambda model: float(model["vp"].max() + model["vp"].sel(x=0)[0])


def built(module, name, *arguments):
    return lambda _: functools.partial(getattr(importorskip(module), name), *arguments)


LOADERS = {
    "load_dataset": dataset("load_dataset"),
    "open_dataset": dataset("open_dataset"),
    "load": (dataset("open_dataset")[0], lambda model: float(model.load()["vp"][1, 1])),
    "spline": (built("scipy.interpolate", "UnivariateSpline", X, np.sin(X) + X), lambda it: float(it(3))),
    "triangles": (built("scipy.interpolate", "LinearNDInterpolator", POINTS, X), lambda it: float(it(0.5, 0.5))),
    "tree": (built("sklearn.neighbors", "BallTree", POINTS), lambda it: int(it.query([[0, 0]])[1][0, 0])),
}


@pytest.mark.parametrize("is_used_first", [False, True])
@pytest.mark.parametrize("name", LOADERS)
def test_a_cached_loader_gives_the_loops_answer(on_both, tmp_path, name, is_used_first):  # noqa: F811
    prepare, read = LOADERS[name]
    load = prepare(tmp_path)
    model = functools.cache(lambda: load())
    expected = read(model() if is_used_first else load())
    assert on_both(lambda _: read(model())) == [expected] * 2


def test_what_the_caller_wrote_to_a_cached_dataset_is_not_lost(on_both, tmp_path):  # noqa: F811
    model = functools.cache(dataset("open_dataset")[0](tmp_path))
    model()["vp"][0, 0] = 7
    try:
        assert on_both(lambda _: float(model()["vp"][0, 0])) == [7, 7]
    except treefold.ImpureFunction as refusal:
        assert "in your process" in str(refusal)


WRITES = {
    "element": lambda model: model["vp"].values.fill(7),
    "data": lambda model: setattr(model["vp"].variable, "data", POINTS + 1),
    "attrs": lambda model: model["vp"].attrs.update(unit="km"),
}


@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_a_write_to_a_dataset_that_fn_has_loaded_is_refused(on_both, tmp_path, write):  # noqa: F811
    model = functools.cache(dataset("open_dataset")[0](tmp_path))
    with pytest.raises(treefold.ImpureFunction, match="has cached"):
        on_both(lambda _: write(model().load()))


def test_a_ufunc_must_meet_types_in_one_order(on_both):  # noqa: F811
    square = importorskip("numba").vectorize(lambda x: x * x)
    both = [np.array([2.5]), np.array([2**40])]
    with pytest.raises(treefold.ImpureFunction, match="List its signatures"):
        on_both(lambda at: square(both[at]))
    assert on_both(lambda _: [square(each)[0] for each in both]) == [[6.25, 2.0**80]] * 2


def test_unless_nothing_would_be_cast(on_both):  # noqa: F811
    square = importorskip("numba").vectorize(lambda x: x * x)
    assert repr(on_both(lambda at: square([3, 2.5][at]).item())) == "[9, 6.25]"
    with pytest.raises(treefold.ImpureFunction, match="List its signatures"):
        on_both(lambda at: [*map(square, [[3], [2.5, 2**40]][at])])


@pytest.mark.parametrize(("kind", "field"), [("frame", "rank"), ("tree", "scalar"), ("tree", "_scalar")])
def test_a_used_value_keeps_what_the_loader_set_or_is_refused(on_both, tmp_path, kind, field):  # noqa: F811
    prepare, read = LOADERS["load_dataset"]
    make = importorskip("pandas").DataFrame if kind == "frame" else importorskip("sklearn.neighbors").BallTree
    load = prepare(tmp_path)

    @functools.cache
    def survey():
        setattr(shots := make(POINTS), field, 100)
        return load(), shots

    read(survey()[0])
    if field.startswith("_"):  # It may be the library's own, so it does not travel.
        with pytest.raises(treefold.ImpureFunction, match="cache_clear"):
            on_both(lambda _: getattr(survey()[1], field, 1))
        survey.cache_clear()
    assert on_both(lambda _: getattr(survey()[1], field, 1)) == [100, 100]


def test_a_frame_keeps_its_plain_attributes(on_both, tmp_path):  # noqa: F811
    prepare, read = LOADERS["load_dataset"]
    load, pandas = prepare(tmp_path), importorskip("pandas")

    @functools.cache
    def survey():
        (shots := pandas.DataFrame(POINTS)).scalar = 100
        return load(), shots

    read(survey()[0])
    assert on_both(lambda _: getattr(survey()[1], "scalar", 1)) == [100, 100]
    depths = pandas.Series(X)
    depths.scalar, depths.lock = 3, threading.Lock()
    assert on_both(lambda _: getattr(depths, "scalar", 1)) == [3, 3]
    survey()[1].scalar = 200
    with pytest.raises(treefold.ImpureFunction, match="cache_clear"):
        on_both(lambda _: survey()[1].scalar)


def test_a_frame_keeps_any_attribute_that_has_a_pickle(on_both, tmp_path):  # noqa: F811
    picks = importorskip("pandas").DataFrame(POINTS)
    given = {"delay": datetime.timedelta(seconds=3), "source": tmp_path, "dead": {3}, "_gain": 2}
    with open(__file__) as file:
        vars(picks).update(given, whole=picks, file=file, locks=[threading.Lock()])
        assert on_both(lambda _: {name: getattr(picks.whole, name, None) for name in given}) == [given] * 2
