"""Libraries rewrite a whole block or chunk to change a part of it."""

import os
import shutil
import subprocess
import sys

import numpy as np
import pytest
from test_every_target import SHAPE, ones, store

from treefold._stores.out import in_file

OTHER_SCRIPT = f"""
import sys, time, types, netCDF4, numpy, treefold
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
