"""An `op` gives a loop's value or is refused, on every layout, and no associative one is refused for its rounding."""

import collections
import copy
import fractions
import functools
import math
import operator
import os
from pathlib import Path

import numpy as np
import pytest

import treefold

Bar = collections.namedtuple("Bar", "open energy")


def noise(item, size=100):
    return np.random.default_rng(item).normal(size=size)


def clipped(a, b):
    return np.maximum(a + b, 0)


def turns_negative(size):
    return lambda item: abs(noise(item, size)) if item < 20 else noise(item, size)


def mixed(first, rest):
    return lambda item: rest if item else first


def add_known_keys(total, part):
    return {key: total[key] + part.get(key, 0) for key in total}


def of_lengths(*lengths):
    return lambda item: np.full(lengths[item % len(lengths)], item + 1.0)


def add_energy(total, x):
    size = max(len(total), len(x))
    return np.pad(total, (0, size - len(total))) + np.pad(x * x, (0, size - len(x)))


def read(value):
    return float(Path(value).read_text()) if isinstance(value, str) else value


WRONG = {
    "squares of small doubles": (lambda i: 1e-6 * noise(i), lambda acc, x: acc + x * x, {"initial": 0}),
    "squares of small floats": (lambda i: np.float32(1e-6 * noise(i)), lambda acc, x: acc + x * x, {"initial": 0}),
    "squares with no initial": (lambda i: 1e-6 * noise(i), lambda acc, x: acc + x * x, {}),
    "a small time step": (float, lambda acc, x: acc + 1e-6 * x, {"initial": 0.0}),
    "a running mean of times": (lambda i: 1.7e9 + 60 * i, lambda a, b: (a + b) / 2, {}),
    "a running mean of whole times": (lambda i: 1_700_000_000 + 60 * i, lambda a, b: (a + b) / 2, {}),
    "later values of 8 KB": (turns_negative(1000), clipped, {}),
    "later values of 2 MB": (turns_negative(250_000), clipped, {}),
    "the second four of 800 KB": (lambda i: np.full(100_000, -1.0 if i in (4, 5) else 5.0), clipped, {}),
    "eight values of mixed sizes": (of_lengths(3000, 1500, 4000, 2500, 1000, 3500, 2800, 1200), add_energy, {}),
    "eight values with some too large to keep": (of_lengths(140_000, 3000, 3000, 3000), add_energy, {}),
    "a delay line": (lambda i: (i + 1.0) * (np.arange(900) == 10 * i), lambda a, b: np.roll(a, 1) + b, {}),
    "keys that only initial has": (
        lambda i: {"xyz"[i % 3]: np.ones(3)},
        add_known_keys,
        {"initial": {key: np.zeros(3) for key in "xyz"}},
    ),
    "keys that the left lacks": (lambda i: {"xyz"[i % 3]: np.ones(3)}, add_known_keys, {}),
    "a path in the value": (lambda i: (os.__file__, float(i)), lambda a, b: (a[0], a[1] + b[1] ** 2), {}),
    "a field called open": (lambda i: Bar(1.0, float(i)), lambda a, b: Bar(a.open, a.energy + b.energy**2), {}),
    "numpy's booleans and a number": (mixed(0, np.True_), operator.add, {}),
    "a late number among booleans": (lambda i: 0 if i == 150 else np.True_, operator.add, {}),
    "masks and a number in a dict": (mixed({"fold": 0}, {"fold": np.ones(3, bool)}), treefold.add, {}),
    "narrow integers and a float": (mixed(np.zeros(3), np.full(3, 20_000, np.int16)), operator.add, {}),
    "a product of int64 from a float": (lambda i: np.int64(i + 1), lambda a, b: a * b, {"initial": 1.0}),
    "huge float32 from a double": (lambda i: np.float32(1e37), lambda a, b: a + b + 0, {"initial": np.float64(0)}),
    "tiny float32 products": (lambda i: np.float32(0.05), lambda a, b: a * b, {"initial": np.float64(1)}),
    "int64 from Python's integers": (
        lambda i: np.full(2, 10**17),
        lambda a, b: a + b + 0,
        {"initial": np.zeros(2, object)},
    ),
    "int64 from a fraction": (lambda i: np.int64(10**17), lambda a, b: a + b + 0, {"initial": fractions.Fraction()}),
    "a product modulo a large prime": (
        lambda i: (i, np.full(2, 2 if i < 32 else 1)),
        lambda a, b: (a[0] + b[0], a[1] * b[1] % (2**61 - 1)),
        {"initial": (0, np.ones(2, object))},
    ),
    "narrow sums from a wide initial": (lambda i: np.ones(3, "u1"), lambda a, b: a + b + 0, {"initial": np.zeros(3)}),
}


@pytest.mark.parametrize("name", WRONG)
def test_an_op_whose_tree_is_not_its_loop_is_refused(anywhere, name):
    fn, op, options = WRONG[name]
    with pytest.raises(treefold.NotAssociative, match="grouped"):
        anywhere(
            fn, op, range(256 if "late number" in name else 8 if "second" in name or "eight" in name else 40), **options
        )


def merge_moments(a, b):
    count, step = a[0] + b[0], b[1] - a[1]
    return count, a[1] + step * b[0] / count, a[2] + b[2] + step**2 * a[0] * b[0] / count


def merge_means_of_squares(a, b):
    """It loses most digits of the variance, in any grouping."""
    count = a[0] + b[0]
    mean = (a[0] * a[1] + b[0] * b[1]) / count
    return count, mean, (a[0] * (a[2] + a[1] ** 2) + b[0] * (b[2] + b[1] ** 2)) / count - mean**2


SOUND = {
    "a sum that cancels": (lambda i: (-1) ** i * 1e6 + noise(i), lambda a, b: a + b + 0, {}),
    "moments of large integers": (lambda i: (1, 10**9 + i * i % 97, 0), merge_moments, {}),
    "an unstable variance": (lambda i: (1, 1e3 + noise(i)[0], 0.0), merge_means_of_squares, {}),
    "a sum in single precision": (lambda i: 5 + noise(i), lambda a, b: np.float64(np.float32(a + b)), {}),
    "a rounded sum": (lambda i: 100 + noise(i)[0], lambda a, b: round(a + b, 6), {}),
    "a sum of logarithms": (lambda i: 30 * noise(i), lambda a, b: np.logaddexp(a, b), {}),
    "a product of matrices": (lambda i: np.eye(10) + noise(i).reshape(10, 10) / 9, lambda a, b: a @ b, {}),
    "a norm": (lambda i: np.float32(abs(noise(i))), lambda a, b: np.sqrt(a * a + b * b), {}),
    "the largest, unordered": (noise, lambda a, b: np.partition(np.concatenate([a, b]), 100)[100:], {}),
    "a maximum of bytes": (lambda i: np.full(3, i, "u1"), lambda a, b: np.maximum(a, b), {"initial": np.zeros(3)}),
    "a range from infinities": (
        lambda i: (np.int32(i), np.int32(i)),
        lambda a, b: (np.minimum(a[0], b[0]), np.maximum(a[1], b[1])),
        {"initial": (math.inf, -math.inf)},
    ),
    "int64 counts from a float": (lambda i: np.full(3, i), lambda a, b: a + b + 0, {"initial": np.zeros(3)}),
    "int64 counts from Python's integers": (
        lambda i: np.full(3, i),
        lambda a, b: a + b + 0,
        {"initial": np.zeros(3, object)},
    ),
    "a product modulo a small prime": (
        lambda i: np.full(2, 10**8 + i),
        lambda a, b: a * b % (10**9 + 7),
        {"initial": np.ones(2, object)},
    ),
    "float32 images from doubles": (lambda i: np.float32(noise(i)), lambda a, b: a + b + 0, {"initial": np.zeros(100)}),
    "float32 rotations from doubles": (
        lambda i: np.float32(np.linalg.qr(noise(i)[:9].reshape(3, 3))[0]),
        np.matmul,
        {"initial": np.eye(3)},
    ),
    "complex64 phases from doubles": (
        lambda i: np.complex64(np.exp(1j * noise(i))),
        lambda a, b: a * b,
        {"initial": np.ones(100, complex)},
    ),
    "an or of masks": (lambda i: np.arange(3) == i, operator.or_, {"initial": 0}),
    "a count by np.add": (lambda i: i % 3 == 0, np.add, {"initial": 0}),
    "a product by np.multiply": (lambda i: i + 1, np.multiply, {"initial": 1.0}),
    "masked values into zeros": (
        lambda i: np.ma.masked_equal([1.0, float(i != 29)], 0.0),
        operator.iadd,
        {"initial": np.zeros(2)},
    ),
    "a long list of masks": (
        lambda i: [np.ones(10, bool)] * 100,
        treefold.add,
        {"initial": [*np.zeros((100, 10), int)]},
    ),
}


@pytest.mark.parametrize("name", SOUND)
def test_an_associative_op_gives_the_loops_value(anywhere, name):
    fn, op, options = SOUND[name]
    found = anywhere(fn, op, range(40), **options)
    expected = functools.reduce(op, map(fn, range(40)), *copy.deepcopy(options).values())
    arrange = np.sort if "unordered" in name else np.asarray
    if np.asarray(expected).dtype == object:
        assert [*found] == [*expected]
        return
    np.testing.assert_allclose(arrange(found), arrange(expected), rtol=1e-5, atol=1e-6)


def test_a_large_value_need_not_be_able_to_meet_itself(anywhere):
    def fn(item):
        """Each has no weight somewhere, but no two in one place."""
        fold = 1.0 * (np.arange(100_000) % 8 != item)
        return fold, fold * noise(item, 100_000)

    def stack(a, b):
        with np.errstate(invalid="ignore"):
            return a[0] + b[0], (a[0] * a[1] + b[0] * b[1]) / (a[0] + b[0])

    expected = functools.reduce(stack, map(fn, range(8)))
    np.testing.assert_allclose(anywhere(fn, stack, range(8)), expected, atol=1e-12)


def test_large_values_are_tried_only_in_their_order(anywhere):
    def join(a, b):
        """Each is a range of days, and the mean image over them."""
        share = (b[1] - b[0]) / (a[1] - a[0] + b[1] - b[0])
        return min(a[0], b[0]), max(a[1], b[1]), a[2] + (b[2] - a[2]) * share

    def fn(item):
        return item**2, (item + 1) ** 2, noise(item, 5000)

    expected = functools.reduce(join, map(fn, range(12)))
    np.testing.assert_allclose(anywhere(fn, join, range(12))[2], expected[2], atol=1e-12)


@pytest.mark.parametrize("kind", ["pandas boolean", "pandas bytes", "frame", "polars", "Dataset", "sparse"])
def test_a_librarys_values_take_the_type_that_initial_gives_them(kind):
    if kind == "polars":
        pl = pytest.importorskip("polars")
        value, initial, look = pl.Series([1], dtype=pl.UInt8), pl.Series([0]), lambda total: total[0]
    elif kind == "Dataset":
        xr = pytest.importorskip("xarray")
        value, initial = (xr.Dataset({"wet": ("x", each)}) for each in (np.ones(1, "u1"), np.zeros(1, int)))
        look = lambda total: total.wet[0]  # noqa: E731
    elif kind == "sparse":
        matrix = pytest.importorskip("scipy.sparse").csr_array(np.eye(2, dtype=bool))
        value, initial, look = matrix, 0, lambda total: total[0, 0]
    else:
        pd = pytest.importorskip("pandas")
        value, initial = (
            (pd.Series([1], dtype="UInt8"), pd.Series([0]))
            if "bytes" in kind
            else (pd.Series([True], dtype="boolean"), 0)
        )
        value, look = value.to_frame() if kind == "frame" else value, lambda total: np.ravel(total)[0]
    found = treefold.serial_map_reduce(lambda _: value, operator.add, range(300), initial=initial)
    assert int(look(found)) == int(look(functools.reduce(operator.add, [value] * 300, initial)))


@pytest.mark.parametrize("value", [np.full(2, 10**17), np.ones(2, "u1"), np.int64(10**17)], ids=repr)
def test_values_take_the_python_integers_of_initial(anywhere, value):
    found = anywhere(lambda _: value, operator.add, range(300), initial=np.zeros(2, object))
    assert [*found] == [300 * int(np.max(value))] * 2


def test_a_ufunc_does_not_narrow_python_integers_beside_those_of_initial(anywhere):
    assert [*anywhere(lambda _: 10**17, np.add, range(300), initial=np.zeros(2, object))] == [300 * 10**17] * 2


@pytest.mark.parametrize("size", [5000, 125_000])
def test_the_trial_of_large_values_sends_no_further_partials(size):
    def fn(shot):
        return noise(shot, size), [shot]

    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        _, shots = cluster.map_reduce(fn, lambda a, b: (a[0] + b[0], a[1] + b[1]), range(8), rebalance=False)
        sent = [node.partial_bytes_sent / (8 * size) for node in cluster.last_report.nodes]
    assert shots == [*range(8)] and 1.8 < sum(sent) < 2.5, sent


@pytest.mark.parametrize("kinds", [("Series", "array"), ("array", "Series"), ("DataFrame", "array")], ids=str)
def test_python_integers_of_initial_reach_across_numpy_and_pandas(kinds):
    pd = pytest.importorskip("pandas")
    makers = {"array": np.array, "Series": pd.Series, "DataFrame": lambda row: pd.DataFrame([row])}
    value, initial = makers[kinds[0]](np.full(2, 10**17)), makers[kinds[1]](np.zeros(2, object))
    found = treefold.serial_map_reduce(lambda _: value, operator.add, range(300), initial=initial)
    assert [*np.ravel(found)] == [300 * 10**17] * 2


def test_the_trial_leaves_a_librarys_indexes_alone(anywhere):
    pd = pytest.importorskip("pandas")

    def fn(shot):
        return np.full(2, shot, "u1"), pd.DataFrame({"peak": [shot], "kind": pd.Categorical(["P"])})

    def op(a, b):
        return np.maximum(a[0], b[0]), pd.concat([a[1], b[1]]).sort_values("peak").tail(1)

    largest, best = anywhere(fn, op, range(40), initial=(np.zeros(2), pd.DataFrame(columns=["peak", "kind"])))
    assert ([*largest], best.to_numpy().tolist()) == ([39, 39], [[39, "P"]])


@pytest.mark.parametrize(("number", "narrow", "wide"), [(1, "u1", "i8"), (10**17, "i8", "O"), (10**17, "i8", "f8")])
def test_a_frames_columns_do_not_overflow_under_its_own_op(anywhere, number, narrow, wide):
    pd = pytest.importorskip("pandas")
    value, initial = (
        pd.DataFrame({"fold": np.full(2, each, dtype), "rms": 0.5}) for each, dtype in ((number, narrow), (0, wide))
    )
    with pytest.raises(treefold.NotAssociative, match=r"result\['fold'\]"):
        anywhere(lambda _: value, lambda a, b: a.add(b, fill_value=0), range(300), initial=initial)
    largest = anywhere(lambda _: value, lambda a, b: np.maximum(a, b), range(300), initial=initial)
    assert [*largest.fold] == [number] * 2


@pytest.mark.parametrize("starts_from_a_frame", [False, True])
def test_frames_with_two_columns_of_one_name(anywhere, starts_from_a_frame):
    pd = pytest.importorskip("pandas")
    masks, zeros = (pd.DataFrame([row], columns=["Z", "Z"]) for row in ([True, False], [0, 0]))
    found = anywhere(lambda _: masks, operator.add, range(300), initial=zeros if starts_from_a_frame else 0)
    assert found.to_numpy().tolist() == [[300, 0]]


def test_python_numbers_widen_the_narrow_ones_beside_them(anywhere):
    run = functools.partial(anywhere, lambda i: np.float16(1) if i % 2 else 1e5, np.add, range(40), initial=0.0)
    with pytest.raises(treefold.NotAssociative, match="would widen"):
        run()
    assert run(check_op=False) == 2_000_020


@pytest.mark.parametrize(("kind", "dead"), [("float32", 5), ("int32", 6)])
def test_a_later_python_zero_does_not_widen_a_ufuncs_sum(anywhere, kind, dead):
    def fn(shot):
        return 0 if shot == dead else np.full(3, shot, kind)

    expected = functools.reduce(np.add, map(fn, range(16)), 0)
    np.testing.assert_array_equal(anywhere(fn, np.add, range(16), initial=0), expected, strict=True)


@pytest.fixture
def paths(tmp_path):
    for number in range(8):
        (tmp_path / f"{number}.txt").write_text(str(number))
    return [str(tmp_path / f"{number}.txt") for number in range(8)]


def test_an_op_that_only_reads_files_is_tried(anywhere, paths):
    assert anywhere(str, lambda a, b: read(a) + read(b), paths) == 28
    with pytest.raises(treefold.NotAssociative, match="a serial loop gives"):
        anywhere(str, lambda a, b: read(a) + read(b) ** 2, paths)


def test_a_kernel_beside_a_files_name_is_no_write(anywhere, paths):
    stack = pytest.importorskip("numba").njit(lambda a, b: a + b)
    assert anywhere(lambda path: (1, [path]), lambda a, b: (stack(a[0], b[0]), a[1] + b[1]), paths) == (8, paths)


def test_a_quantity_beside_a_files_name_is_no_write(anywhere, paths):
    units = pytest.importorskip("astropy.units")
    assert anywhere(lambda path: (1 * units.Jy, path), max, paths) == (1 * units.Jy, paths[-1])


def test_files_that_xarray_has_opened_are_no_write(tmp_path):
    xr, _ = pytest.importorskip("xarray"), pytest.importorskip("netCDF4")
    paths = [tmp_path / f"{day}.nc" for day in range(8)]
    for day, path in enumerate(paths):
        xr.Dataset({"rain": ("time", [day])}).to_netcdf(path)
    with treefold.Cluster.local(workers=1) as cluster:
        joined = cluster.map_reduce(xr.open_dataset, lambda a, b: xr.concat([a, b], "time"), paths)
    assert joined["rain"].values.tolist() == [*range(8)]


@pytest.mark.parametrize(("first", "later"), [(0, np.True_), (np.int64(0), np.uint8(200))])
def test_narrow_numbers_beside_large_arrays_are_checked_too(cluster, first, later):
    def fn(shot):
        return np.ones(300_000), {"count": later if shot >= 32 else first, "names": []}

    with pytest.raises(treefold.NotAssociative, match="grouped"):
        cluster.map_reduce(fn, treefold.add, range(64))
    assert cluster.map_reduce(fn, treefold.add, range(64), check_op=False)[0][0] == 64
