"""A cached call or `setup` runs in each worker. It may not destroy what items write, by any library or program."""

import contextlib
import fcntl
import functools
import gzip
import lzma
import operator
import os
import shutil
import sqlite3
import subprocess

import pytest

import treefold
from tests.usercode.test_rival_writers import in_turns, meet


def write_a_header(out):
    (out / "table").write_text("shot\n")


def replace_the_table(out):
    (draft := out / f"draft{os.getpid()}").write_text("shot\n")
    draft.replace(out / "table")


def empty_it_in_a_program(out):
    subprocess.run(f": > {out}/table", shell=True, check=True)


def renew_the_folder(out):
    shutil.rmtree(out)
    out.mkdir()


def remove_its_files(out):
    for each in out.iterdir():
        each.unlink()


def add_a_row(out, shot):
    with open(out / "table", "a") as file:
        file.write(f"{shot}\n")


WIPES = [write_a_header, replace_the_table, empty_it_in_a_program, renew_the_folder]


@pytest.fixture
def out(tmp_path):
    (tmp_path / "out").mkdir()
    return tmp_path / "out"


@pytest.mark.parametrize("wipe", [*WIPES, remove_its_files])
def test_two_workers_may_not_both_start_an_output(cluster, tmp_path, out, wipe):
    start = functools.cache(lambda: wipe(out))
    with pytest.raises(treefold.ImpureFunction, match=f"{out}.*Prepare the output before the job"):
        cluster.map_reduce(in_turns(lambda _, shot: start() or add_a_row(out, shot), tmp_path), operator.add, range(4))


@pytest.mark.parametrize("wipe", WIPES)
def test_an_earlier_calls_output_is_kept(one_worker, out, wipe):
    start = functools.cache(lambda: wipe(out))

    def fn(shot):
        return start() or add_a_row(out, shot) or shot

    assert one_worker.map_reduce(fn, operator.add, range(3)) == 3
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        one_worker.map_reduce(fn, operator.add, [3], on_error=lambda *_: 0)
    assert sorted((out / "table").read_text().split())[:3] == ["0", "1", "2"]
    (out / "table").unlink()
    assert one_worker.map_reduce(fn, operator.add, [4]) == 4


def test_and_so_is_a_zarr_array(one_worker, out):
    zarr = pytest.importorskip("zarr", "3")
    rows = functools.cache(lambda: zarr.open(out / "rows", mode="w", shape=(4, 2), chunks=(1, 2), dtype="f8"))

    def fn(shot):
        rows()[shot] = shot + 1
        return shot

    one_worker.map_reduce(fn, operator.add, range(2))
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        one_worker.map_reduce(fn, operator.add, range(2, 4))
    assert zarr.open(out / "rows", mode="r")[:, 0].tolist() == [1, 2, 0, 0]


def test_a_set_up_may_make_the_folder_and_write_what_items_only_read(cluster, tmp_path):
    @functools.cache
    def folder():
        (out := tmp_path / "new").mkdir(exist_ok=True)
        replace_the_table(out)
        return out

    def fn(shot):
        meet(tmp_path)
        return (folder() / str(shot)).write_text((folder() / "table").read_text())

    for shots in (range(4), range(4, 8)):
        assert cluster.map_reduce(fn, operator.add, shots) == 20
    assert {*os.listdir(tmp_path / "new")} == {*"01234567", "table"}


@pytest.mark.parametrize("library", [gzip, lzma])
def test_two_workers_may_not_keep_one_compressed_file_open(cluster, tmp_path, out, library):
    def log_to(name):
        log = functools.cache(lambda: library.open(out / name(), "at"))
        return cluster.map_reduce(lambda shot: meet(tmp_path) or log().write(f"{shot}\n"), operator.add, range(4))

    assert log_to(lambda: str(os.getpid())) == 8
    assert sorted(b"".join(library.decompress(each.read_bytes()) for each in out.iterdir()).decode().split()) == [
        *"0123"
    ]
    with pytest.raises(treefold.ImpureFunction, match=f"two workers write to {out}/shared"):
        log_to(lambda: "shared")


def test_any_librarys_hdf5_file_is_refused_where_locks_are_off(tmp_path, monkeypatch):
    tables = pytest.importorskip("tables")

    def add(path, shot):
        with tables.open_file(path, "a") as file:
            file.create_array("/", f"shot{shot}", [shot])

    (tmp_path / "again").mkdir()
    monkeypatch.setenv("HDF5_USE_FILE_LOCKING", "FALSE")
    with treefold.Cluster.local(workers=2) as cluster:
        apart = in_turns(lambda path, shot: add(f"{path}{shot}", shot), tmp_path)
        assert cluster.map_reduce(apart, operator.add, range(4)) == 6
        with pytest.raises(treefold.ImpureFunction, match=f"items in two workers update {tmp_path}/again/picks"):
            cluster.map_reduce(in_turns(add, tmp_path / "again"), operator.add, range(4))


def test_nor_may_setup(cluster, tmp_path, out):
    fn = in_turns(lambda _, shot: add_a_row(out, shot), tmp_path)
    with pytest.raises(treefold.ImpureFunction, match=f"{out}/table in setup"):
        cluster.map_reduce(fn, operator.add, range(4), setup=lambda: write_a_header(out))


def test_a_set_up_that_only_removes_spares_an_earlier_calls_output(one_worker, out):
    @functools.cache
    def clear():
        (out / "table").unlink(missing_ok=True)

    one_worker.map_reduce(lambda shot: clear() or add_a_row(out, shot) or shot, max, range(3))
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        one_worker.map_reduce(lambda shot: clear() or shot, max, [3])
    assert sorted((out / "table").read_text().split()) == [*"012"]


def test_one_that_first_found_nothing_to_remove_fails_the_later_call(one_worker, out):
    @functools.cache
    def sweep():
        remove_its_files(out)

    one_worker.map_reduce(lambda shot: sweep() or add_a_row(out, shot) or shot, max, range(3))
    with pytest.raises(treefold.ImpureFunction, match=f"has removed {out}/table"):
        one_worker.map_reduce(lambda shot: sweep() or shot, max, [3])


@pytest.mark.parametrize("journal", ["delete", "truncate", "wal"])
def test_a_set_up_may_share_a_database_and_a_locks_file_with_items(cluster, tmp_path, out, journal):
    def execute(statement):
        with open(out / "mutex", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            with contextlib.closing(sqlite3.connect(out / "picks.db", isolation_level=None)) as database:
                database.execute(f"pragma journal_mode={journal}")
                return database.execute(statement).fetchall()

    @functools.cache
    def create():
        execute("create table if not exists picks (shot)")
        execute("insert into picks values (0)")

    def fn(shot):
        meet(tmp_path), create(), execute(f"insert into picks values ({shot})")
        return shot

    for shots in (range(4), range(4, 8)):
        cluster.map_reduce(fn, operator.add, shots)
    assert execute("select sum(shot) from picks") == [(28,)]
