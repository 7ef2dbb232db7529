"""Sparse matrices, data frames and xarray's arrays in a save."""

import operator

import numpy as np
import pandas as pd
import pytest
from scipy import sparse

import treefold
from treefold._stores.checkpoint import files
from treefold._stores.checkpoint.durable import Encoded, decode, loaded_class
from treefold._stores.checkpoint.folder_entry import FolderEntry

GRID = np.arange(12.0).reshape(3, 4) % 5
DAYS = pd.date_range("2020-01-01", periods=3, tz="Europe/Oslo")


def through_a_file(value, folder, **how):
    encoded = Encoded(value, loaded_class)
    files.Content(encoded.tree, encoded.arrays, encoded.version).write(folder / "a.value")
    loaded = FolderEntry(folder)._read("a.value")
    return decode(loaded.data, loaded.arrays, loaded_class, stand_ins=False, **how)


@pytest.mark.parametrize("form", ["csr", "csc", "coo", "bsr", "dia", "lil", "dok"])
@pytest.mark.parametrize("kind", [sparse.csr_array, sparse.csr_matrix])
def test_a_sparse_matrix_comes_back(kind, form, tmp_path):
    back = through_a_file(matrix := kind(GRID.astype("f4")).asformat(form), tmp_path)
    assert (type(back), back.dtype, vars(back).keys()) == (type(matrix), matrix.dtype, vars(matrix).keys())
    assert np.array_equal((back + back).toarray(), 2 * GRID)


def test_duplicates_keep_their_order(tmp_path):
    back = through_a_file(sparse.coo_array(([1e16, 1.0, -1e16], ([0, 0, 0], [1, 1, 1]))), tmp_path)
    assert back.data.tolist() == [1e16, 1.0, -1e16]


def test_a_frame_comes_back_with_all_its_kinds_of_column(tmp_path):
    columns = {
        "float": GRID[:, 0],
        "text": ["a", None, "c"],
        "any": pd.array([1, "b", (2.5, pd.NaT, DAYS[0])], dtype=object),
        "masked": pd.array([1, None, 3], dtype="Int32"),
        "string": pd.array(["a", None, "c"], dtype="string"),
        "category": pd.Categorical(["x", "y", "x"], ordered=True),
        "time": DAYS,
        "lag": DAYS - DAYS[0],
        "month": pd.period_range("2020-01", periods=3, freq="M"),
        "bin": pd.cut([1, 5, 9], 2),
    }
    frame = pd.DataFrame(columns)
    frame.attrs["dt"] = 0.25
    for each in (
        frame,
        frame.set_index(["category", "float"]),
        frame.set_axis(DAYS),
        frame.set_index("bin"),
        frame[:0],
    ):
        pd.testing.assert_frame_equal(back := through_a_file(each, tmp_path), each, check_exact=True)
        assert back.attrs == {"dt": 0.25}
    pd.testing.assert_series_equal(through_a_file(frame["time"], tmp_path), frame["time"])


def test_frames_that_share_memory_still_copy_before_a_write(tmp_path):
    frame = pd.DataFrame(GRID)
    written, other = through_a_file((frame, frame[:]), tmp_path)
    written.iloc[0, 0] = 9
    assert (written.iloc[0, 0], other.iloc[0, 0]) == (9, 0)


def test_polars_frames_come_back(tmp_path):
    pl = pytest.importorskip("polars")
    frame = pl.DataFrame({"a": [1.5, 2], "b": ["x", None], "c": DAYS[:2].to_pydatetime().tolist(), "d": [[1], [2, 3]]})
    back = through_a_file(frame, tmp_path)
    assert back.equals(frame) and back.schema == frame.schema


def test_xarrays_arrays_come_back_unless_they_are_still_in_a_file(tmp_path):
    xr = pytest.importorskip("xarray")
    array = xr.DataArray(GRID, {"t": DAYS.tz_localize(None), "x": [*"abcd"]}, ("t", "x"), "v", {"unit": "m"})
    for each in (array, array.stack(z=("t", "x")), array.to_dataset().assign(w=array * 2), array.variable):
        xr.testing.assert_identical(through_a_file(each, tmp_path), each)
    array.to_netcdf(tmp_path / "v.nc")
    with xr.open_dataarray(tmp_path / "v.nc") as lazy, pytest.raises(treefold.NotSerializable):
        Encoded(lazy, loaded_class)
    xr.testing.assert_identical(through_a_file(xr.load_dataarray(tmp_path / "v.nc") + 0, tmp_path), array)


def test_what_a_frame_cannot_save_is_named():
    with pytest.raises(treefold.NotSerializable, match=r"value\['a'\] has a part that is a function"):
        Encoded({"a": pd.Series([lambda: 1])}, loaded_class)


@pytest.mark.parametrize("name", ["os:system", "builtins:eval", "pandas:read_pickle", "pandas:HDFStore", "numpy:load"])
def test_a_file_can_name_nothing_else(name):
    with pytest.raises(ValueError, match="which no save does"):
        decode(["made", ["named", name], [], None], memoryview(b""), loaded_class, stand_ins=True)


def test_another_accounts_file_calls_no_library(tmp_path):
    with pytest.raises(ValueError, match="another account"):
        through_a_file(pd.Series([1]), tmp_path, is_trusted=False)


def test_a_job_of_them_resumes_to_the_serial_bits(cluster, tmp_path):
    def shot(index):
        image = np.random.default_rng(index).normal(size=(3, 4))
        return sparse.csr_array(image * (image > 0)), pd.DataFrame(image, columns=[*"abcd"])

    def add(left, right):
        return tuple(map(operator.add, left, right))

    cluster.map_reduce(shot, add, range(8), checkpoint=tmp_path)
    job = cluster.submit(shot, add, range(13), checkpoint=tmp_path)
    (matrix, frame), (serial_matrix, serial_frame) = job.result(), treefold.serial_map_reduce(shot, add, range(13))
    assert job.report.items_resumed == 8
    assert matrix.toarray().tobytes() == serial_matrix.toarray().tobytes() and frame.equals(serial_frame)
