"""A target's data reach the disk wherever they lie, through passing faults, or the call is refused before its job."""

import errno
import io
import itertools
import os
import shutil
import stat

import numpy as np
import pytest
from test_every_target import SHAPE, made, ones, opened, store
from test_failed_calls import MARK

from treefold._stores.out import file_marks, target
from treefold._system import mapped_writes


@pytest.fixture(autouse=True)
def _no_pauses(monkeypatch):
    monkeypatch.setattr(target, "PAUSES_S", (0, 0))


@pytest.fixture
def h5py():
    return pytest.importorskip("h5py")


def assert_refused(array, words, error=ValueError):
    with pytest.raises(error, match=words), opened(array):
        pass


def virtual(h5py, path, source):
    layout = h5py.VirtualLayout(SHAPE, "f4")
    layout[...] = h5py.VirtualSource(source, "a", SHAPE)
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("a", layout)


@pytest.mark.parametrize("kind", ["virtual", "nested", "external", "file object", "family", "split"])
def test_every_file_of_a_dataset_is_synced(h5py, tmp_path, monkeypatch, kind):
    def sync(descriptor):
        if os.path.isfile(path := os.readlink(f"/proc/self/fd/{descriptor}")):
            shutil.copy(path, disk)

    (cache := tmp_path / "cache").mkdir()
    monkeypatch.chdir(cache)
    name = "image%d" if kind == "family" else "image"
    options = {"family": {"driver": kind, "memb_size": 1024}, "split": {"driver": kind}}.get(kind, {})
    with h5py.File(name, "w", **options) as file:
        file.create_dataset("a", data=7 * ones(0), external="raw" if kind == "external" else None)
    for _ in range({"virtual": 1, "nested": 2}.get(kind, 0)):
        virtual(h5py, f"over-{name}", name)
        name = f"over-{name}"
    disk = shutil.copytree(cache, tmp_path / "disk")
    monkeypatch.setattr(os, "fsync", sync)
    with (
        open(name if kind == "file object" else os.devnull, "r+b") as plain,
        h5py.File(plain if kind == "file object" else name, "r+", **options) as file,
    ):
        store(ones(0), file["a"])
    monkeypatch.chdir(disk)
    with h5py.File(name, **options) as file:
        assert (file["a"][...] == 1).all() and MARK not in file["a"].attrs


def test_a_dataset_that_cannot_be_synced_is_refused(h5py, tmp_path):
    virtual(h5py, tmp_path / "image", "absent")
    with h5py.File(tmp_path / "image", "r+") as file:
        assert_refused(file["a"], "absent of the virtual dataset /a is missing")
    with h5py.File(io.BufferedRandom(io.BytesIO()), "w") as file:
        assert_refused(file.create_dataset("a", SHAPE, "f4"), "nothing can sync it")


def test_a_map_that_can_be_neither_locked_nor_marked_is_refused(h5py, tmp_path, monkeypatch):
    def forbid(*_):
        raise PermissionError(errno.EACCES, "not even for root")

    (array, _), (dataset, read) = made("map", tmp_path / "a"), made("h5py", tmp_path / "b")
    with monkeypatch.context() as patch:
        with opened(array) as call:
            patch.setattr(os, "access", lambda *_, **__: False)
            patch.setattr(os, "setxattr", forbid)
            patch.setattr(file_marks._Beside, "write", forbid)
            with pytest.raises(ValueError, match="neither locked nor marked"):
                call.finish(ones(0))
        assert_refused(array, "neither locked nor marked")
        store(ones(0), dataset)
    assert (array == 7).all() and (read() == 1).all()


@pytest.mark.parametrize("kind", ["zarr", "wrapped zarr"])
def test_a_second_sync_does_not_make_good_a_folders_first(tmp_path, monkeypatch, kind):
    def sync(descriptor):
        is_a_folder = stat.S_ISDIR(os.fstat(descriptor).st_mode)
        if is_a_folder and os.readlink(f"/proc/self/fd/{descriptor}").endswith("/c/0") and not next(syncs):
            raise OSError(errno.EIO, "injected")

    (array, _), syncs = made(kind, tmp_path / "a"), itertools.count()
    monkeypatch.setattr(os, "fsync", sync)
    with pytest.raises(OSError, match=r"injected.*/c/0"):
        store(ones(0), array)
    assert MARK in (tmp_path / "a/a.npy/zarr.json").read_text()


def test_each_write_has_its_own_retries(tmp_path, monkeypatch):
    class Flaky(np.memmap):
        def __setitem__(self, box, numbers):
            if next(writes) % 4 == 3:
                super().__setitem__(written[-1], 7)
                raise OSError(errno.EIO, "the last box was dropped")
            written.append(box)
            super().__setitem__(box, numbers)

    writes, written = itertools.count(), []
    monkeypatch.setattr(target, "LEAST_BOX_BYTES", 800)
    assert (store(np.ones((60, 100)), Flaky(tmp_path / "a", "f8", "w+", shape=(60, 100))) == 1).all()
    assert len(written) > 80


def test_all_of_a_map_is_written_again_after_a_failed_sync(tmp_path, monkeypatch):
    class Noted(np.memmap):
        def __setitem__(self, box, numbers):
            steps.append("write")
            super().__setitem__(box, numbers)

    def sync(*_):
        steps.append("sync")
        if len(steps) == 2:
            raise OSError(errno.EIO, "injected")

    steps = []
    monkeypatch.setattr(mapped_writes, "sync", sync)
    store(ones(0), made("map", tmp_path / "a")[0].view(Noted))
    assert steps == ["write", "sync"] * 2


@pytest.mark.filterwarnings("ignore")
def test_a_look_at_a_stored_xarray_does_not_make_it_a_target(tmp_path):
    xarray = pytest.importorskip("xarray")
    xarray.Dataset({"image": ("x", np.zeros(9))}).to_netcdf(tmp_path / "a.nc")
    with xarray.open_dataset(tmp_path / "a.nc") as stored:
        assert not stored.image.values.any()
        assert_refused(stored.image, "would not reach its store")
        assert_refused(stored.image[:4], "would not reach its store")


def test_any_librarys_dataset_that_was_opened_to_read_is_refused(tmp_path):
    tables, h5netcdf = pytest.importorskip("tables"), pytest.importorskip("h5netcdf")
    with tables.open_file(tmp_path / "a", "w") as file, h5netcdf.File(tmp_path / "b", "w") as other:
        file.create_array("/", "a", np.ones(3))
        other.dimensions = {"x": 3}
        other.create_variable("a", ("x",), "f8")
    with tables.open_file(tmp_path / "a") as file, h5netcdf.File(tmp_path / "b", "r") as other:
        assert_refused(file.root.a, "read-only")
        assert_refused(other["a"], "read-only")


def test_so_is_a_store_that_takes_no_writes(zarr):
    class Forbidding(zarr.storage.WrapperStore):
        async def set(self, key, value):
            raise PermissionError(f"no right to {key}")

    zarr.create_array(memory := zarr.storage.MemoryStore(), data=ones(0))
    assert_refused(zarr.open_array(Forbidding(memory), mode="r+"), "no right", PermissionError)


def test_a_mark_that_a_kill_left_empty_is_removed(tmp_path):
    array, _ = made("map", tmp_path / "a")
    (tmp_path / f"a/a.npy.{MARK}-{16 * '0'}").touch()
    store(ones(0), array)
    assert os.listdir(tmp_path / "a") == ["a.npy"]


@pytest.mark.parametrize("kind", ["map", "h5py", "netCDF4", "tables"])
def test_a_file_that_was_replaced_meanwhile_is_an_error(tmp_path, kind):
    array, read = made(kind, tmp_path / "a")
    store(ones(0), array)
    with opened(array) as call, pytest.raises(ValueError, match="removed or replaced"):
        os.replace(shutil.copy(tmp_path / "a/a.npy", tmp_path / "copy"), tmp_path / "a/a.npy")
        call.finish(2 * ones(0))
    assert (read() == 1).all()


@pytest.mark.parametrize("layout", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_a_diskless_copy_of_a_netcdf_file_is_refused(tmp_path, layout):
    def filled(**options):
        file = netcdf.Dataset(tmp_path / "a.nc", "w", format=layout, **options)
        store(ones(0), file.createVariable("a", "f4", [*map(file.createDimension, "xz", SHAPE)]))
        return file

    netcdf = pytest.importorskip("netCDF4")
    with filled(diskless=True) as file:
        assert (file["a"][:] == 1).all()
    filled().close()
    with netcdf.Dataset(tmp_path / "a.nc", "r+", diskless=True, persist=True) as file:
        assert_refused(file["a"], "diskless")


@pytest.mark.parametrize("step", [1, -1])
def test_a_virtual_dataset_overlaps_its_source(h5py, tmp_path, step):
    source, _ = made("h5py", tmp_path / "a")
    virtual(h5py, tmp_path / "view", source.file.filename)
    with h5py.File(tmp_path / "view", "r+") as file:
        assert_refused((file["a"], source)[::step], "overlap")


def test_ctrl_c_leaves_no_mark_on_an_untouched_map(tmp_path, monkeypatch):
    def interrupt(_):
        raise KeyboardInterrupt

    array, _ = made("map", tmp_path / "a")
    monkeypatch.setattr(os, "fsync", interrupt)
    with pytest.raises(KeyboardInterrupt):
        store(ones(0), array)
    assert os.listdir(tmp_path / "a") == ["a.npy"]


def test_a_new_netcdf3_file_that_is_written_only_as_it_closes_is_refused(tmp_path):
    netcdf = pytest.importorskip("netCDF4")
    with netcdf.Dataset(tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC", diskless=True, persist=True) as file:
        assert_refused(file.createVariable("a", "f4", [*map(file.createDimension, "xz", SHAPE)]), "diskless")


@pytest.mark.parametrize("is_backed", [False, True])
@pytest.mark.parametrize("kind", ["h5py", "tables"])
def test_an_hdf5_file_in_memory_is_refused_unless_a_flush_writes_it(h5py, tmp_path, kind, is_backed):
    library, path = pytest.importorskip(kind), tmp_path / "a"
    with h5py.File(path, "w") as file:
        file["a"] = 7 * ones(0)
    with (
        h5py.File(path, "r+", driver="core", backing_store=is_backed)
        if kind == "h5py"
        else library.open_file(path, "r+", driver="H5FD_CORE", driver_core_backing_store=is_backed)
    ) as file:
        array = file["a"] if kind == "h5py" else file.root.a
        store(ones(0), array) if is_backed else assert_refused(array, "backing_store")
        shutil.copy(path, tmp_path / "copy")
    with h5py.File(tmp_path / "copy") as file:
        assert (file["a"][...] == (1 if is_backed else 7)).all() and not file["a"].attrs
