"""Writes that are safe in a loop only because one process makes them, and waits for them."""

import contextlib
import dbm.dumb
import fcntl
import functools
import importlib
import multiprocessing
import operator
import os
import shelve
import subprocess
import tempfile
import threading
import time
import zipfile

import numpy as np
import pytest

import treefold
from treefold._guards.tracing.opened_to_write import hdf5_digest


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


def add_to_a_shelf(path, shot):
    with shelve.Shelf(dbm.dumb.open(path)) as shelf:
        shelf[f"shot{shot}"] = shot


def add_to_netcdf(path, shot):
    with importlib.import_module("netCDF4").Dataset(path, "a", format="NETCDF3_CLASSIC") as file:
        file.setncattr(f"shot{shot}", shot)


def add_to_unlocked_hdf5(path, shot):
    with importlib.import_module("h5py").File(path, "a", locking=False) as file:
        file[f"shot{shot}"] = shot


def add_to_a_zip(path, shot):
    with zipfile.ZipFile(path, "a") as file:
        file.writestr(f"shot{shot}", "")


def add_to_hdf5(path, shot):
    with importlib.import_module("h5py").File(path, "a") as file:
        file[f"shot{shot}"] = shot


def fill_a_slot(path, shot):
    with open(path, "r+b") as file:
        file.seek(shot)
        file.write(b"1")


def in_turns(update, folder):
    def fn(shot):
        meet(folder)
        with open(folder / "lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            update(f"{folder}/picks", shot)
        return shot

    return fn


@pytest.mark.parametrize("update", [add_to_a_shelf, add_to_netcdf, add_to_unlocked_hdf5, add_to_a_zip])
def test_two_workers_may_update_one_file_only_if_it_is_listed(cluster, tmp_path, update):
    pytest.importorskip("netCDF4"), pytest.importorskip("h5py")
    update(f"{tmp_path}/picks", 9)
    with pytest.raises(treefold.ImpureFunction, match=f"items in two workers update {tmp_path}/picks"):
        cluster.map_reduce(in_turns(update, tmp_path), operator.add, range(4), on_error=lambda *_: 0)
    (listed := tmp_path / "listed").mkdir()
    assert cluster.map_reduce(in_turns(update, listed), operator.add, range(4), ignore_files=[listed]) == 6


@pytest.mark.parametrize("grow", [lambda rows: rows.append([1]), lambda rows: rows.resize((rows.shape[0] + 1,))])
def test_they_may_not_both_add_to_a_zarr_arrays_end(cluster, tmp_path, grow):
    zarr = pytest.importorskip("zarr", "3")
    zarr.create_array(tmp_path / "picks", shape=(0,), chunks=(1,), dtype="i8")
    with pytest.raises(treefold.ImpureFunction, match=f"items in two workers update {tmp_path}/picks"):
        cluster.map_reduce(in_turns(lambda path, _: grow(zarr.open_array(path)), tmp_path), operator.add, range(4))


@pytest.mark.parametrize("size", [4, [4], (4,)])
def test_they_may_resize_it_to_the_size_that_it_has(cluster, tmp_path, size):
    zarr = pytest.importorskip("zarr", "3")
    picks = zarr.create_array(tmp_path / "picks", shape=(4,), chunks=(1,), dtype="i8")

    def store(path, shot):
        (rows := zarr.open_array(path)).resize(size)
        rows[shot] = shot + 1

    cluster.map_reduce(in_turns(store, tmp_path), operator.add, range(4))
    assert picks[:].tolist() == [1, 2, 3, 4]


def test_they_may_read_a_shelf_that_they_open_for_updating(cluster, tmp_path):
    add_to_a_shelf(path := f"{tmp_path}/picks", 9)

    def look_up(_):
        meet(tmp_path)
        with shelve.Shelf(dbm.dumb.open(path)) as shelf:
            return shelf["shot9"]

    assert cluster.map_reduce(look_up, operator.add, range(4)) == 36


@pytest.mark.parametrize("writer", [None, 0, 3])
def test_and_an_unlocked_hdf5_file_while_none_changes_it(cluster, tmp_path, writer):
    h5py = pytest.importorskip("h5py")
    add_to_unlocked_hdf5(tmp_path / "picks", 9)

    def look_up(path, shot):
        with h5py.File(path, "r+", locking=False) as file:
            if file["shot9"][()] == 9 and shot == writer:
                file["shot9"][()] = 8

    refusal = pytest.raises(treefold.ImpureFunction, match="items in two workers update")
    with contextlib.nullcontext() if writer is None else refusal:
        assert cluster.map_reduce(in_turns(look_up, tmp_path), operator.add, range(4)) == 6


@pytest.mark.parametrize("userblock_size", [0, 512])
def test_that_another_has_such_a_file_open_is_no_change(tmp_path, userblock_size):
    h5py = pytest.importorskip("h5py")
    with h5py.File(path := tmp_path / "picks", "w", libver="latest", userblock_size=userblock_size) as file:
        file["shot"] = 9
    with open(path) as reader:
        closed = hdf5_digest(reader.fileno())
        with h5py.File(path, "r+") as file:
            assert hdf5_digest(reader.fileno()) == closed
            file["shot"][()] = 8
        assert hdf5_digest(reader.fileno()) != closed


def test_they_may_fill_slots_or_use_a_library_that_locks(cluster, tmp_path):
    (tmp_path / "picks").write_bytes(b"0000")
    cluster.map_reduce(in_turns(fill_a_slot, tmp_path), operator.add, range(4))
    assert (tmp_path / "picks").read_bytes() == b"1111"
    h5py = pytest.importorskip("h5py")
    (locked := tmp_path / "locked").mkdir()
    add_to_hdf5(locked / "picks", 9)
    cluster.map_reduce(in_turns(add_to_hdf5, locked), operator.add, range(4))
    with h5py.File(locked / "picks") as file:
        assert len(file) == 5


def test_a_task_lasts_until_its_programs_are_done(one_worker, tmp_path):
    def touch(name):
        return f"sleep 0.2; touch {tmp_path}/{name}"

    def shoot(shot):
        if shot == 0:
            os.system(f"({touch('orphan')}) &")
        elif shot == 1:
            subprocess.Popen(touch("session"), shell=True, start_new_session=True)
        else:
            multiprocessing.get_context("fork").Process(target=os.system, args=[touch("fork")]).start()
        return shot

    for shot, name in enumerate(["orphan", "session", "fork"]):
        one_worker.map_reduce(shoot, max, [shot])
        assert (tmp_path / name).exists()


def test_a_program_that_never_ends_must_wait_at_a_pipe_or_come_from_setup():
    def start(**options):
        return subprocess.Popen(["sleep", "600"], **options)

    @functools.cache
    def servants():
        return start(stdin=subprocess.PIPE, stdout=subprocess.PIPE), multiprocessing.get_context("fork").Pool(1)

    def impatient(_):
        vars(importlib.import_module("treefold._guards.checks.background_work"))["LONGEST_WAIT_S"] = 0
        return start().pid

    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(lambda _: len(servants()), max, range(3), setup=start, scratch=True) == 2
        with pytest.raises(treefold.JobError, match=r"fn left `.*` running.*setup="):
            cluster.map_reduce(impatient, max, [0], scratch=True)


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


@pytest.mark.parametrize("call", ["map_reduce", "imap", "persist"])
@pytest.mark.parametrize("again", ["w", "a"])
def test_a_result_may_not_empty_its_file_as_it_is_unpickled(one_worker, tmp_path, call, again):
    class Table:
        def __init__(self, path, mode):
            open(path, mode).close()
            self.path = path

        def __reduce__(self):
            return type(self), (self.path, again)

    def pick(shot):
        (table := Table(tmp_path / str(shot), "w")).path.write_text("pick")
        return [table]

    with pytest.raises(treefold.ImpureFunction, match="a result would") if again == "w" else contextlib.nullcontext():
        assert len([*getattr(one_worker, call)(pick, *[operator.add] * (call == "map_reduce"), range(2))]) == 2
    assert {each.read_text() for each in tmp_path.iterdir()} == {"pick"}


def test_but_it_may_use_up_a_file_or_go_through_a_temporary_one(one_worker, tmp_path):
    class Spilled:
        def __init__(self, path):
            self.path = path

        def __setstate__(self, state):
            try:
                with tempfile.NamedTemporaryFile() as draft, open(draft.name, "w") as file:
                    file.write(text := state["path"].read_text())
                self.text = text
            finally:
                state["path"].unlink()

    def pick(shot):
        (tmp_path / str(shot)).write_text("pick")
        return Spilled(tmp_path / str(shot))

    assert [each.text for each in one_worker.imap(pick, range(2))] == ["pick"] * 2


@pytest.mark.parametrize("is_an_item", [False, True])
def test_an_object_may_not_empty_its_file_as_it_is_unpickled(cluster, tmp_path, is_an_item):
    class Volume:
        def __init__(self, path):
            tempfile.TemporaryFile().close()  # That opens a folder with "w".
            open(path, "w").close()
            self.path = path

        def __reduce__(self):
            return type(self), (self.path,)

    (volume := Volume(tmp_path / "image")).path.write_text("rows")
    fn, items = (bool, [volume]) if is_an_item else (lambda _: bool(volume), [0])
    with pytest.raises(treefold.ImpureFunction, match="image as it is unpickled"):
        cluster.map_reduce(fn, max, items)
    assert volume.path.read_text() == "rows"
