"""Writes that are safe in a loop only because one process makes them, and waits for them."""

import functools
import importlib
import operator
import os
import threading
import time

import numpy as np
import pytest

import treefold


def meet(folder):
    """Returns once two workers have come."""
    (folder / f"met{os.getpid()}").touch()
    while len([*folder.glob("met*")]) < 2:
        time.sleep(0.01)


def rows_to(path, mode):
    @functools.cache
    def output():
        return open(path, mode)

    return lambda shot: output().write(f"{shot}\n")


def test_a_later_call_does_not_empty_what_an_earlier_one_kept_open(one_worker, tmp_path):
    write = rows_to(path := tmp_path / "rows", "w")
    one_worker.map_reduce(write, operator.add, range(3))
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        one_worker.map_reduce(write, operator.add, range(3, 6), on_error=lambda *_: 0)
    assert sorted(path.read_text().split()) == ["0", "1", "2"]
    path.unlink()
    one_worker.map_reduce(write, operator.add, [7])
    one_worker.map_reduce(write, operator.add, [8], ignore_files=[path])
    assert path.read_text() == "8\n"


def test_two_workers_may_keep_one_file_open_only_to_append(cluster, tmp_path):
    append, overwrite = rows_to(tmp_path / "added", "a"), rows_to(tmp_path / "emptied", "w")
    with pytest.raises(treefold.ImpureFunction, match="two workers have emptied"):
        cluster.map_reduce(lambda shot: meet(tmp_path) or overwrite(shot), operator.add, range(4))
    cluster.map_reduce(append, operator.add, range(4))
    assert sorted((tmp_path / "added").read_text().split()) == ["0", "1", "2", "3"]


def test_a_cached_hdf5_file_is_not_emptied_by_the_next_call(one_worker, tmp_path):
    h5py = pytest.importorskip("h5py")

    @functools.cache
    def output():
        return h5py.File(tmp_path / "shots.h5", "w")

    def write(shot):
        output()[str(shot)] = np.ones(3)

    one_worker.map_reduce(write, operator.add, [0], scratch=[output])
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        one_worker.map_reduce(write, operator.add, [1], scratch=[output])
    with h5py.File(tmp_path / "shots.h5") as file:
        assert [*file] == ["0"]


@pytest.mark.parametrize("shards", [None, (4, 8)])
def test_items_may_not_share_a_zarr_chunk(cluster, tmp_path, shards):
    zarr = pytest.importorskip("zarr", "3")

    def fill(rows):
        def write(shot):
            meet(tmp_path)
            rows[shot, :4] = rows[shot, 4:] = shot + 1
            return shot

        cluster.map_reduce(write, operator.add, range(4))
        return rows[:].sum()

    create = functools.partial(zarr.create_array, shape=(4, 8), dtype="f8")
    with pytest.raises(treefold.ImpureFunction, match="two items write to parts of the Zarr chunk"):
        fill(create(tmp_path / "shared", chunks=(1, 8) if shards else (4, 8), shards=shards))
    assert fill(create(tmp_path / "own", chunks=(1, 8))) == 80


def test_a_task_lasts_until_its_threads_are_done(cluster, write_module, tmp_path):
    write_module("savers.py", "import concurrent.futures\nPOOL = concurrent.futures.ThreadPoolExecutor(1)")
    module = importlib.import_module("savers")

    def save(name):
        time.sleep(0.1)
        (tmp_path / name).touch()

    def shoot(shot):
        module.POOL.submit(save, f"out{shot}a")
        module.POOL.submit(save, f"out{shot}b")
        threading.Thread(target=save, args=[f"out{shot}c"]).start()
        return shot

    assert cluster.map_reduce(shoot, operator.add, range(4)) == 6
    assert len([*tmp_path.glob("out*")]) == 12


def test_a_cached_handle_must_be_to_the_callers_file(one_worker, tmp_path):
    paths = [tmp_path / "old.npz", tmp_path / "new.npz"]
    for gain, path in enumerate(paths):
        np.savez(path, gain=gain)

    @functools.cache
    def archive():
        return np.load(paths[0])

    with archive():
        assert one_worker.map_reduce(lambda _: archive()["gain"], operator.add, [0]) == 0
        paths.reverse()
        with pytest.raises(treefold.ImpureFunction, match="cache_clear"):
            one_worker.map_reduce(lambda _: archive()["gain"], operator.add, [0])
