"""Libraries rewrite a whole block or chunk to change a part of it."""

import errno
import fcntl
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
import types

import numpy as np
import pytest
from test_every_target import SHAPE, ones, opened, skip_without_attributes, store
from test_failed_calls import MARK, UNTOUCHED

import treefold
from treefold._libraries import hdf5_index
from treefold._libraries.datasets import dataset_of
from treefold._stores.out import file_marks, in_file, out

OTHER_SCRIPT = f"""
import sys, time, types, netCDF4, numpy, treefold
from treefold._libraries.datasets import dataset_of
from treefold._stores.out import file_marks
file_marks.time = types.SimpleNamespace(sleep=lambda seconds: (print("waiting", flush=True), time.sleep(seconds)))
with netCDF4.Dataset(sys.argv[1], "r+") as file, treefold.Cluster.local(workers=1) as cluster:
    cluster.map_reduce(lambda _: numpy.ones({SHAPE}, "f4"), treefold.add, range(2), out=file["v"])
"""


def test_two_scripts_keep_their_variables_of_one_netcdf3_file(cluster, tmp_path, monkeypatch):
    def assign_and_let_the_other_come(self, check):
        assign(self, check)  # Its last block is still in the library's cache.
        others.append(subprocess.Popen([sys.executable, "-c", OTHER_SCRIPT, path], stdout=subprocess.PIPE))
        others[0].stdout.readline()

    netcdf, assign, path, others = pytest.importorskip("netCDF4"), in_file.InDataset._assign, tmp_path / "a.nc", []
    with netcdf.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        axes = file.createDimension("t", None), file.createDimension("x", SHAPE[1])
        for variable in [file.createVariable(name, "f4", axes) for name in "uv"]:
            variable[:] = 7 * ones(0)
    monkeypatch.setattr(in_file.InDataset, "_assign", assign_and_let_the_other_come)
    with netcdf.Dataset(path, "r+") as file:
        cluster.map_reduce(ones, np.add, range(3), out=file["u"])
    others[0].communicate()
    assert others[0].returncode == 0 and os.listdir(tmp_path) == ["a.nc"]
    with netcdf.Dataset(path) as file:
        assert (file["u"][:] == 3).all() and (file["v"][:] == 2).all()


@pytest.mark.parametrize("kind", ["netCDF4", "tables"])
def test_a_chunk_that_a_kill_has_spoiled_is_replaced_unread(tmp_path, kind):
    library, h5py, path = pytest.importorskip(kind), pytest.importorskip("h5py"), tmp_path / "a"
    old, chunk = np.full((1024, 1024), 7, "f4"), (512, 64)
    open_file = library.Dataset if kind == "netCDF4" else library.open_file
    with open_file(path, "w") as file:
        if kind == "netCDF4":
            axes = [*map(file.createDimension, "xz", old.shape)]
            file.createVariable("a", "f4", axes, zlib=True, chunksizes=chunk)[:] = old
        else:
            file.create_carray("/", "a", obj=old, filters=library.Filters(1), chunkshape=chunk)
    with h5py.File(path) as file:
        first = file["a"].id.get_chunk_info(0)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(first.size), first.byte_offset)
    with open_file(path, "r+") as file:
        store(old + 1, file["a"] if kind == "netCDF4" else file.root.a)
    with h5py.File(path) as file:
        assert (file["a"][...] == 8).all()


@pytest.mark.parametrize("kind", ["h5py", "netCDF4", "tables"])
def test_a_kill_leaves_no_index_that_points_past_the_files_end(tmp_path, monkeypatch, kind):
    """A later dataset would be put there, and the rerun would write over it."""

    def sync(self, dataset, *, is_written):
        if is_written and not killed.exists():
            shutil.copy(path, killed)
        real(self, dataset, is_written=is_written)

    def places(path):
        with h5py.File(path) as file:
            found = []
            file["a"].id.chunk_iter(lambda chunk: found.append(chunk.byte_offset))
            return found

    library, h5py, real = pytest.importorskip(kind), pytest.importorskip("h5py"), in_file.InDataset._sync
    path, killed, shape = tmp_path / "a", tmp_path / "killed", (1,) * 20 + (160, 160, 4)  # A long key for each chunk
    with pytest.importorskip("netCDF4").Dataset(path, "w") as file:
        axes = [file.createDimension(f"x{axis}", edge) for axis, edge in enumerate(shape)]
        file.createVariable("a", "f4", axes, zlib=True, chunksizes=(1,) * 22 + (4,))[:] = np.zeros(shape, "f4")
    before = places(path)
    monkeypatch.setattr(in_file.InDataset, "_sync", sync)
    value = np.random.default_rng(0).random(shape, "f4")
    with getattr(library, {"h5py": "File", "netCDF4": "Dataset", "tables": "open_file"}[kind])(path, "r+") as file:
        store(value, file.root.a if kind == "tables" else file["a"])
    with h5py.File(path) as file:
        assert np.array_equal(places(killed), before) and np.array_equal(file["a"], value)


LOOKS_AT_WRITES = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void look(const void *data, size_t size);
ssize_t write(int file, const void *data, size_t size) {
    return look(data, size), syscall(SYS_write, file, data, size);
}
ssize_t pwrite(int file, const void *data, size_t size, off_t offset) {
    return look(data, size), syscall(SYS_pwrite64, file, data, size, offset);
}
ssize_t pwrite64(int, const void *, size_t, off_t) __attribute__((alias("pwrite")));
"""
# It strikes once the index of chunks is written, and before the superblock that has the file's new end.
KILLED_IN_THE_FLUSH = r"""
static void look(const void *data, size_t size) {
    static int has_an_index;
    if (has_an_index && size > 4 && !memcmp(data, "\211HDF", 4)) raise(SIGKILL);
    has_an_index |= memmem(data, size, "TREE\1", 5) != 0;
}
"""
KILLED_CALLER = """
import sys, numpy
from treefold._stores.out.out import Out
kind, path = sys.argv[1:]
file = getattr(__import__(kind), {"h5py": "File", "netCDF4": "Dataset", "tables": "open_file"}[kind])(path, "r+")
call = Out(file.root.a if kind == "tables" else file["a"])
call.open(is_submitted=False, is_in_an_item=False)
call.finish(numpy.random.default_rng(0).random((256, 256), "f4"))
"""


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("h5py", {"userblock_size": 1024}),
        ("h5py", {"libver": "v108"}),
        ("h5py", {"fs_strategy": "page"}),
        ("netCDF4", {}),
        ("tables", {}),
    ],
)
def test_after_a_kill_in_hdf5s_flush_the_rerun_spares_a_later_dataset(tmp_path, kind, options):
    pytest.importorskip(kind)
    h5py, path, noise = pytest.importorskip("h5py"), tmp_path / "a", np.random.default_rng(0).random((256, 256), "f4")
    with h5py.File(path, "w", track_order=True, **options) as file:  # or netCDF would not write to it
        file.create_dataset("a", data=0 * noise, chunks=(8, 8), compression=1, track_order=True)
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "kill.so"]
    subprocess.run(command, input=LOOKS_AT_WRITES + KILLED_IN_THE_FLUSH, text=True, check=True)
    variables = os.environ | {"LD_PRELOAD": str(tmp_path / "kill.so")}
    assert subprocess.call([sys.executable, "-c", KILLED_CALLER, kind, path], env=variables) == -signal.SIGKILL
    with h5py.File(path, "r+") as file:
        file["later"] = -noise  # The user's own write, in which treefold has no part.
    with h5py.File(path, "r+") as file:
        store(noise, file["a"])
    with h5py.File(path) as file:
        assert np.array_equal(file["later"], -noise) and np.array_equal(file["a"], noise)
    assert "fs_strategy" not in options or path.stat().st_size % 4096 == 0


# It strikes before each write in turn of an index, a header or the superblock, in a fork.
KILLED_AT_EACH_WRITE = r"""
int left;
static void look(const void *data, size_t size) {
    int has_a_sign = memmem(data, size, "TREE", 4) || memmem(data, size, "OHDR", 4) || memmem(data, size, "HDF\r", 4);
    has_a_sign |= memmem(data, size, "OCHK", 4) || memmem(data, size, "FHDB", 4) || memmem(data, size, "BTLF", 4);
    if (left && has_a_sign && !--left) raise(SIGKILL);
}
"""
KILLS_AND_RERUNS = """
import ctypes, itertools, os, sys, tempfile, h5py, numpy
from treefold._stores.out.out import Out
library, filled, value = __import__(sys.argv[1]), int(sys.argv[2]), numpy.random.default_rng(0).random((400, 50), "f4")

def store():
    name = {"h5py": "File", "netCDF4": "Dataset", "tables": "open_file"}[library.__name__]
    with getattr(library, name)("a.h5", "r+") as file:
        call = Out(file.root.a if name == "open_file" else file["a"])
        call.open(is_submitted=False, is_in_an_item=False)
        call.finish(value)
        call.close()

for kill in itertools.count(1):
    os.chdir(tempfile.mkdtemp(dir=sys.argv[3]))
    notes = {f"note {each}": "metres" for each in range(int(sys.argv[4]))}
    if library.__name__ == "netCDF4" and "foreign" not in sys.argv:
        with library.Dataset("a.h5", "w") as file:
            file.createDimension("x", 400), file.createDimension("y", 50)
            file.createVariable("a", "f4", ("x", "y"), "zlib", chunksizes=(2, 50))[:filled] = 1
            file["a"].setncatts(notes)
    else:
        with h5py.File("a.h5", "w", track_order=True) as file:
            file.create_dataset("a", value.shape, "f4", chunks=(2, 50), compression=1, track_order=True)[:filled] = 1
            file["a"].attrs.update(notes)
    if not (child := os.fork()):
        ctypes.c_int.in_dll(ctypes.CDLL(None), "left").value = kill
        store()
        os._exit(0)
    if not os.WIFSIGNALED(os.waitpid(child, 0)[1]):
        sys.exit(kill < (6 if notes else 10))
    store()
    with h5py.File("a.h5") as file:
        assert numpy.array_equal(file["a"], value), kill
"""


@pytest.mark.parametrize(
    ("kind", "filled", "notes"),
    [*itertools.product(["h5py", "tables", "netCDF4"], [0, 100], [0]), ("h5py", 100, 8), ("netCDF4", 100, 6)],
)
def test_a_rerun_mends_a_dataset_after_a_kill_at_any_write(tmp_path, kind, filled, notes):
    pytest.importorskip(kind), pytest.importorskip("h5py")
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "kill.so"]
    subprocess.run(command, input=LOOKS_AT_WRITES + KILLED_AT_EACH_WRITE, text=True, check=True)
    command = [sys.executable, "-c", KILLS_AND_RERUNS, kind, str(filled), tmp_path, str(notes)]
    subprocess.run(command, env=os.environ | {"LD_PRELOAD": str(tmp_path / "kill.so")}, check=True)


@pytest.mark.parametrize("prefix", [0, 512], ids=["plain", "behind a block that was put there later"])
@pytest.mark.parametrize("width", [4, 8])
@pytest.mark.parametrize("form", ["earliest", "v18", "paged"])
def test_the_end_that_is_recorded_ahead_is_the_one_that_hdf5_records(tmp_path, form, width, prefix):
    h5py, path, killed = pytest.importorskip("h5py"), tmp_path / "a", tmp_path / "killed"
    creation, access = h5py.h5p.create(h5py.h5p.FILE_CREATE), h5py.h5p.create(h5py.h5p.FILE_ACCESS)
    creation.set_sizes(width, width)
    access.set_libver_bounds(h5py.h5f.LIBVER_V18 if form == "v18" else h5py.h5f.LIBVER_EARLIEST, h5py.h5f.LIBVER_LATEST)
    if form == "paged":
        creation.set_file_space_strategy(h5py.h5f.FSPACE_STRATEGY_PAGE, False, 1)
    with h5py.File(h5py.h5f.create(bytes(path), fcpl=creation, fapl=access)) as file:
        file["kept"] = [7]
        file.create_dataset("a", (64, 64), "f4", chunks=(8, 8))
    path.write_bytes(b"u" * prefix + path.read_bytes())  # as by h5jam
    with h5py.File(path, "r+") as file:
        (array := file["a"])[...] = 1
        hdf5_index.record_the_end(*dataset_of(array, None).hdf5_file())
        shutil.copy(path, killed)
    end = killed.stat().st_size
    assert path.stat().st_size == end and (form != "paged" or end % 4096 == 0)
    with h5py.File(killed) as file, h5py.File(path) as closed:
        assert file["kept"][0] == 7 and (closed["a"][...] == 1).all()
    os.truncate(killed, end - 1)
    with pytest.raises(OSError, match="truncated file"):
        h5py.File(killed)


@pytest.fixture
def netcdf3(tmp_path):
    with pytest.importorskip("netCDF4").Dataset(tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as file:
        axes = [*map(file.createDimension, "xz", SHAPE)]
        for variable in [file.createVariable(name, "f4", axes) for name in "uv"]:
            variable[:] = 7 * ones(0)
        yield file


def test_timeout_ends_the_wait_for_a_netcdf3_file_and_leaves_no_mark(cluster, tmp_path, netcdf3, monkeypatch):
    def pause(self):
        monkeypatch.setattr(out, "time", types.SimpleNamespace(monotonic=lambda: time.monotonic() + 600))

    monkeypatch.setattr(file_marks.Turn, "pause", pause)
    paused = file_marks.Turn(str(tmp_path / "a.nc"), "another call's")
    assert paused.take()
    with pytest.raises(treefold.JobTimeout, match="waited for another call") as raised:
        cluster.map_reduce(ones, np.add, range(3), out=netcdf3["v"], timeout=600)
    paused.end()
    assert UNTOUCHED in raised.value.__notes__ and (netcdf3["v"][:] == 7).all() and os.listdir(tmp_path) == ["a.nc"]


def test_one_call_stores_two_variables_of_a_netcdf3_file(netcdf3):
    store((ones(0), 2 * ones(0)), (netcdf3["u"], netcdf3["v"]))
    assert (netcdf3["u"][:] == 1).all() and (netcdf3["v"][:] == 2).all()


@pytest.mark.parametrize("lack", ["rights", "locks"])
def test_a_netcdf3_file_that_can_get_no_lock_is_refused(tmp_path, netcdf3, monkeypatch, lack):
    def fail(*_):
        raise OSError(errno.EACCES if lack == "rights" else errno.ENOLCK, "not even for root")

    skip_without_attributes(tmp_path / "a.nc")
    monkeypatch.setattr(*((file_marks.Lock, "take") if lack == "rights" else (fcntl, "flock")), fail)
    with pytest.raises(ValueError, match="takes a lock"), opened(netcdf3["u"]):
        pass
    assert os.listdir(tmp_path) == ["a.nc"] and not any(MARK in name for name in os.listxattr(tmp_path / "a.nc"))
