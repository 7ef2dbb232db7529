"""Zarr arrays that are reached through a zip, a URL or obstore, and a map on a disk that reserves nothing."""

import contextlib
import errno
import os
import shutil
import subprocess
import sys
import threading
import zipfile

import numpy as np
import pytest
from test_every_target import CHUNKS, ones, opened, store
from test_failed_calls import MARK

from tests.checkpoints.disks import loop_disk
from treefold._libraries import zip_directory
from treefold._stores.out.zarr_store import ZarrStore


def after_each_write(monkeypatch, look):
    write = ZarrStore._write
    monkeypatch.setattr(ZarrStore, "_write", lambda self, unit, numbers: (write(self, unit, numbers), look(unit)))


@pytest.mark.filterwarnings("ignore:Duplicate name")
@pytest.mark.parametrize("mode", "aw")
def test_a_kill_leaves_a_zips_other_arrays(zarr, tmp_path, monkeypatch, mode):
    def as_after_a_kill(name):
        with zipped._lock:
            copies.append(shutil.copy(path, tmp_path / f"{name}.zip"))

    path, copies, noise = tmp_path / "a.zip", [], np.random.default_rng(0).random((200, 200))
    with zarr.storage.ZipStore(path, mode=mode) as zipped:
        first, second = (zarr.create_array(zipped, name=name, data=noise, chunks=(100, 200)) for name in "ab")
        store(noise + 1, first)
        after_each_write(monkeypatch, lambda unit: as_after_a_kill(unit.start))
        store(noise + 2, second)
        zarr.create_array(zipped, name="later", data=noise)
    for copy in [*copies, path]:
        with zarr.storage.ZipStore(copy) as zipped:
            group = zarr.open_group(zipped, mode="r")
            assert np.array_equal(group["a"], noise + 1) and (MARK in group["b"].attrs) == (copy in copies)
            assert copy in copies or (np.array_equal(group["b"], noise + 2) and np.array_equal(group["later"], noise))
    assert len(copies) == 2


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_an_array_that_is_opened_by_its_url_is_marked_in_its_group(zarr, tmp_path, monkeypatch, zarr_format):
    pytest.importorskip("fsspec")
    group, marks = zarr.open_group(tmp_path, zarr_format=zarr_format), []
    group.create_group("line").create_array("image", data=7 * ones(0), chunks=CHUNKS)
    zarr.consolidate_metadata(tmp_path)
    after_each_write(monkeypatch, lambda _: marks.append(MARK in zarr.open_group(tmp_path)["line/image"].attrs))
    store(ones(0), zarr.open_array(f"file://{tmp_path}/line/image", mode="r+"))
    image = zarr.open_group(tmp_path)["line/image"]
    assert marks == [True, True] and MARK not in image.attrs and (image[...] == 1).all()


def test_obstores_folder_is_synced_and_locked(zarr, tmp_path, monkeypatch):
    local, synced = pytest.importorskip("obstore.store").LocalStore, set()
    plain = zarr.create_array(tmp_path, data=7 * ones(0), chunks=CHUNKS)
    array = zarr.open_array(zarr.storage.ObjectStore(local(tmp_path)))
    with opened(plain), pytest.raises(ValueError, match="another call"):
        store(ones(0), array)
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.readlink(f"/proc/self/fd/{descriptor}")))
    monkeypatch.setattr(os.path, "isdir", lambda path: False)  # as after any error of the disk
    store(ones(0), array)
    assert synced >= {*map(str, tmp_path.rglob("*"))} and (plain[...] == 1).all()


ON_A_FULL_DISK = """
import numpy, treefold, types
from treefold._system import mapped_writes
libc = mapped_writes._libc  # btrfs reserves nothing for a block that a copy shares.
mapped_writes._libc = types.SimpleNamespace(fallocate=lambda *_: 0, madvise=libc.madvise, msync=libc.msync)
image = numpy.lib.format.open_memmap("image.npy", "w+", "f4", (5000, 5000))
try:
    treefold.map_reduce(lambda _: treefold.Window(numpy.ones((1, 1), "f4"), (0, 0), (5000, 5000)), treefold.add, [0],
                        out=image)
except OSError as error:
    print(error.errno, error.filename)
"""


def test_a_full_disk_that_reserves_nothing_gives_an_error_and_no_sigbus(tmp_path):
    if tuple(map(int, os.uname().release.split(".")[:2])) < (5, 14):
        pytest.skip("needs Linux 5.14")
    with loop_disk(tmp_path / "disk") as disk:
        printed = subprocess.check_output([*disk.enter, sys.executable, "-c", ON_A_FULL_DISK], text=True)
    assert printed == f"{errno.ENOSPC} {disk.path}/image.npy\n"


@pytest.mark.parametrize("way", ["./line/image", "line/../line/image", "/line/image/"])
def test_a_url_may_have_dots(zarr, tmp_path, way):
    pytest.importorskip("fsspec")
    image = zarr.open_group(tmp_path).create_group("line").create_array("image", data=7 * ones(0))
    store(ones(0), zarr.open_array(f"file://{tmp_path}/{way}", mode="r+"))
    assert (image[...] == 1).all()


@pytest.mark.parametrize("has_a_namesake", [False, True])
def test_obstores_folder_may_be_relative_to_an_earlier_one(zarr, tmp_path, monkeypatch, has_a_namesake):
    local, synced = pytest.importorskip("obstore.store").LocalStore, set()
    plain = zarr.create_array(folder := tmp_path / "image.zarr", data=7 * ones(0))
    with contextlib.chdir(tmp_path):
        array = zarr.open_array(zarr.storage.ObjectStore(local("image.zarr")))
    (tmp_path / "later" / ("image.zarr" * has_a_namesake)).mkdir(parents=True)
    monkeypatch.chdir(tmp_path / "later")
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.readlink(f"/proc/self/fd/{descriptor}")))
    store(ones(0), array)
    assert synced >= {*map(str, folder.rglob("*"))} and (plain[...] == 1).all()


@pytest.mark.parametrize("kind", ["zip", "sec2", "stdio"])
def test_another_file_under_the_targets_name_is_an_error(zarr, tmp_path, kind):
    path, h5py = tmp_path / "a", pytest.importorskip("h5py")
    with zarr.storage.ZipStore(path, mode="w") if kind == "zip" else h5py.File(path, "w", driver=kind) as file:
        array = zarr.create_array(file, data=ones(0)) if kind == "zip" else file.create_dataset("a", data=ones(0))
        with opened(array) as call, pytest.raises(ValueError, match="removed or replaced"):
            shutil.copy(path.rename(tmp_path / "backup"), path)
            call.finish(2 * ones(0))


def test_calls_take_turns_at_a_zip(tmp_path):
    """One that ended would cut off the directory that the other's writes rely on."""

    def later():
        with zip_directory.kept_readable(archive, lock, 0):
            order.append("later")

    order, lock = [], threading.RLock()
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        with zip_directory.kept_readable(archive, lock, 0):
            (thread := threading.Thread(target=later)).start()
            thread.join(0.5)
            order.append("first")
        thread.join()
    assert order == ["first", "later"]
