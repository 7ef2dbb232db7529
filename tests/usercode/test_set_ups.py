"""A cached call or `setup` runs in each worker. It may not destroy what items write, by any library or program."""

import concurrent.futures
import contextlib
import fcntl
import functools
import gzip
import lzma
import operator
import os
import resource
import shutil
import sqlite3
import subprocess
import sys

import pytest

import treefold
from tests.answers.test_imap import wait_until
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


@pytest.mark.parametrize("wipe", WIPES)
def test_a_call_after_many_that_touch_no_file_may_not_wipe_an_earlier_calls_rows(one_worker, out, wipe):
    @functools.cache
    def prepare(step):
        if step == 100:
            wipe(out)

    def fn(shot):
        for step in range(101):
            prepare(step)
        add_a_row(out, shot)
        return shot

    one_worker.map_reduce(fn, max, range(2))
    with pytest.raises(treefold.ImpureFunction, match="output of an earlier call"):
        one_worker.map_reduce(fn, max, range(2, 4))
    assert (out / "table").read_text().endswith("0\n1\n")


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
        execute("insert into picks select 0 where not exists (select * from picks)")

    def fn(shot):
        meet(tmp_path), create(), execute(f"insert into picks values ({shot})")
        return shot

    for shots in (range(4), range(4, 8)):
        cluster.map_reduce(fn, operator.add, shots)
    assert execute("select sum(shot) from picks") == [(28,)]


def scan(count=20_000):
    """Gives how often the thread had to wait, as it does at each stop for a tracer."""
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    with open("/dev/zero", "rb", 0) as file:
        assert all(file.read(1 + each % 7) == bytes(1 + each % 7) for each in range(count))
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before


def scan_in_threads():
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        [*pool.map(scan, [3000] * 8)]
        return pool.submit(scan).result()


def scan_in_a_program():
    text = "import os, resource\nfor _ in range(20_000): os.getppid()\nprint(resource.getrusage(0).ru_nvcsw)"
    return int(subprocess.check_output([sys.executable, "-ISc", text]))


@pytest.mark.parametrize("read", [scan, scan_in_threads, scan_in_a_program])
def test_a_set_up_is_not_stopped_at_each_of_many_reads(read):
    load = functools.cache(lambda: read() < 10_000)
    with treefold.Cluster.local(workers=1) as cluster:
        assert [cluster.map_reduce(lambda _: load(), min, range(2)) for _ in range(2)] == [True, True]


@pytest.mark.parametrize("wipe", WIPES)
def test_and_is_still_followed_after_them(out, wipe):
    start = functools.cache(lambda: (scan(), wipe(out))[1])
    with treefold.Cluster.local(workers=1) as cluster:
        cluster.map_reduce(lambda shot: start() or add_a_row(out, shot) or shot, max, range(3))
        with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
            cluster.map_reduce(lambda shot: start() or shot, max, [3])
    assert sorted((out / "table").read_text().split())[:3] == [*"012"]


def take(path):
    value = int(path.read_text())
    path.unlink()
    return value


class Solution:
    def __init__(self, path):
        self.path = path

    @functools.cached_property
    def value(self):
        return take(self.path)


@pytest.mark.parametrize("is_a_property", [False, True])
def test_a_cached_reader_may_remove_its_own_items_file(cluster, out, is_a_property):
    read, solutions = functools.cache(lambda path: take(path)), [Solution(out / str(shot)) for shot in range(8)]

    def fn(shot):
        (out / str(shot)).write_text(str(shot))
        return solutions[shot].value if is_a_property else read(out / str(shot))

    assert [cluster.map_reduce(fn, operator.add, range(8)) for _ in range(2)] == [28, 28]


def test_a_cached_step_may_renew_its_own_file_beside_its_items(one_worker, out):
    @functools.cache
    def prepare(shot):
        (folder := out / str(shot)).mkdir(exist_ok=True)
        (folder / "times").write_text("1")
        subprocess.run(["gzip", "-f", folder / "times"], check=True)
        return folder

    for _ in range(2):
        one_worker.map_reduce(lambda shot: add_a_row(prepare(shot), shot) or shot, max, range(2))
    assert [(out / f"{shot}/table").read_text() for shot in range(2)] == ["0\n0\n", "1\n1\n"]


@pytest.mark.parametrize("calls_before", [0, 3000])
def test_but_a_sweep_is_refused_before_it_has_removed_its_own(out, calls_before):
    @functools.cache
    def start():
        scan(calls_before)
        (folder := out / "store").mkdir(exist_ok=True)
        for each in sorted(folder.iterdir()):
            each.unlink()
        (folder / "header").write_text("shot")
        return folder

    with treefold.Cluster.local(workers=1) as cluster:
        cluster.map_reduce(lambda shot: add_a_row(start(), shot), max, [0])
        with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
            cluster.map_reduce(lambda shot: add_a_row(start(), shot), max, [1])
    assert sorted(os.listdir(out / "store")) == ["header", "table"]


def test_but_two_workers_may_not_sweep_with_the_same_arguments(cluster, tmp_path, out):
    sweep = functools.cache(lambda folder: remove_its_files(folder))
    with pytest.raises(treefold.ImpureFunction, match=f"has removed {out}/table"):
        cluster.map_reduce(in_turns(lambda _, shot: sweep(out) or add_a_row(out, shot), tmp_path), max, range(4))


@pytest.mark.parametrize("maxsize", [None, 8])
def test_other_arguments_or_a_cleared_cache_renew_a_folder_as_in_a_loop(one_worker, out, maxsize):
    start = functools.lru_cache(maxsize)(lambda step: renew_the_folder(out))

    def run(step, shot):
        one_worker.map_reduce(lambda shot: start(step) or add_a_row(out, shot) or shot, max, [shot])
        return (out / "table").read_text()

    assert [run(0, 1), run(1, 2)] == ["1\n", "2\n"]
    start.cache_clear()
    assert run(1, 3) == "3\n"
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        run(1, 4)


def test_and_so_does_an_entry_that_its_cache_has_dropped(cluster, one_worker, out):
    @functools.lru_cache(1)
    def start(line):
        shutil.rmtree(folder := out / str(line), ignore_errors=True)
        folder.mkdir()

    def run(on, lines):
        on.map_reduce(lambda line: start(line) or add_a_row(out / str(line), line) or line, max, lines)

    for _ in range(3):
        run(cluster, range(20))
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        run(one_worker, [19, 20])
    assert all((out / f"{line}/table").read_text() == f"{line}\n" for line in range(20))


def test_a_process_may_renew_its_own_scratch_folder(one_worker, out):
    @functools.cache
    def work():
        shutil.rmtree(folder := out / str(os.getpid()), ignore_errors=True)
        folder.mkdir()
        return folder

    for _ in range(2):
        assert one_worker.map_reduce(lambda _: (work() / "deck").write_text("x"), max, range(2), scratch=[work]) == 1


def test_a_memoized_items_rows_count_as_output(cluster, tmp_path, out):
    @functools.cache
    def start():
        write_a_header(out)

    process = functools.cache(lambda _, shot: start() or add_a_row(out, shot))
    with pytest.raises(treefold.ImpureFunction, match=f"{out}/table in the cached `.*start`"):
        cluster.map_reduce(in_turns(process, tmp_path), operator.add, range(2))


@pytest.mark.parametrize("variable", ["XDG_CACHE_HOME", "HOME"])
@pytest.mark.parametrize("wipe", [write_a_header, renew_the_folder, replace_the_table])
def test_outputs_are_kept_in_a_folder_that_has_libraries_caches_too(tmp_path, monkeypatch, wipe, variable):
    monkeypatch.setenv(variable, str(tmp_path))
    (out := tmp_path / ".cache/out").mkdir(parents=True)
    start = functools.cache(lambda: wipe(out))
    with treefold.Cluster.local(workers=2) as cluster, pytest.raises(treefold.ImpureFunction, match=str(out)):
        cluster.map_reduce(in_turns(lambda _, shot: start() or add_a_row(out, shot), tmp_path), operator.add, range(4))


def test_set_ups_and_items_may_replace_one_entry_of_a_cache(tmp_path, out, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(out))
    (out := out / "huggingface").mkdir()
    start = functools.cache(lambda: replace_the_table(out))
    with treefold.Cluster.local(workers=2) as cluster:
        fn = in_turns(lambda *_: start() or replace_the_table(out), tmp_path)
        assert [cluster.map_reduce(fn, operator.add, range(4)) for _ in range(2)] == [6, 6]


def test_items_may_stage_an_hdf5_input_where_locks_are_off(tmp_path, out, monkeypatch):
    h5py = pytest.importorskip("h5py")
    with h5py.File(tmp_path / "archive", "w") as archive:
        archive["shots"] = range(4)

    def fn(shot):
        meet(tmp_path)
        os.replace(shutil.copy(tmp_path / "archive", out / str(shot)), out / "staged")
        with h5py.File(out / "staged") as file:
            return int(file["shots"][shot])

    monkeypatch.setenv("HDF5_USE_FILE_LOCKING", "FALSE")
    with treefold.Cluster.local(workers=2) as cluster:
        assert cluster.map_reduce(fn, operator.add, range(4)) == 6


def query(out, *statements):
    with contextlib.closing(sqlite3.connect(out / "db", timeout=60)) as database, database:
        return [database.execute(each).fetchall() for each in ("begin immediate", *statements)][-1]


def inserting(out, renewed):
    start = functools.cache(lambda: query(out, f"drop table if exists {renewed}", f"create table {renewed} (shot)"))
    return lambda _, shot: start() or query(out, f"insert into picks values ({shot})") or shot


def test_two_workers_may_not_renew_a_table_that_items_write(cluster, tmp_path, out):
    with pytest.raises(treefold.ImpureFunction, match=f"{out}/db.*Prepare the output"):
        cluster.map_reduce(in_turns(inserting(out, "picks"), tmp_path), max, range(4))


def test_nor_another_in_their_database_unless_that_is_ignored(one_worker, out):
    query(out, "create table picks (shot)")
    fn = functools.partial(inserting(out, "lines"), None)
    one_worker.map_reduce(fn, max, range(2))
    with pytest.raises(treefold.ImpureFunction, match=f"kept from overwriting {out}/db"):
        one_worker.map_reduce(fn, max, range(2, 4))
    one_worker.map_reduce(fn, max, range(2, 4), ignore_files=[out / "db"])
    assert sorted(query(out, "select shot from picks")) == [(0,), (1,), (2,), (3,)]


def test_an_earlier_calls_table_is_kept(one_worker, out):
    fn = functools.partial(inserting(out, "picks"), None)
    one_worker.map_reduce(fn, max, range(3))
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        one_worker.map_reduce(fn, max, [3], on_error=lambda *_: 0)
    assert sorted(query(out, "select shot from picks")) == [(0,), (1,), (2,)]


def test_and_so_are_its_rows(one_worker, out):
    start = functools.cache(lambda: query(out, "create table if not exists picks (shot)", "delete from picks"))
    one_worker.map_reduce(lambda shot: start() or query(out, f"insert into picks values ({shot})"), max, range(3))
    with pytest.raises(treefold.ImpureFunction, match="has the output of an earlier call"):
        one_worker.map_reduce(lambda _: start(), max, [3])
    assert sorted(query(out, "select shot from picks")) == [(0,), (1,), (2,)]


def by_a_uri(out, text):
    with contextlib.closing(sqlite3.connect(f"file:{out}/db", uri=True, timeout=60)) as database:
        database.executescript(text)


def after_many_calls(out, text):
    scan(3000)
    by_a_uri(out, text)


def by_a_program(out, text):
    program = "import sqlite3, sys; sqlite3.connect(sys.argv[1], timeout=60).executescript(sys.argv[2])"
    subprocess.run([sys.executable, "-ISc", program, out / "db", text], check=True)


@pytest.mark.parametrize("journal", ["delete", "wal"])
@pytest.mark.parametrize("execute", [by_a_uri, after_many_calls, by_a_program])
def test_a_later_worker_may_look_at_a_database_but_delete_none_of_items_rows(tmp_path, out, execute, journal):
    def run(text, folder):
        start = functools.cache(lambda: execute(out, text))

        def fn(shot):
            meet(folder)
            wait_until(lambda: not shot or (folder / "inserted").exists())
            start()
            query(out, f"insert into picks values ({shot})")
            (folder / "inserted").touch()

        folder.mkdir()
        cluster.map_reduce(fn, lambda *_: None, range(2))

    by_a_uri(out, f"pragma journal_mode={journal}; create table picks (shot)")
    with treefold.Cluster.local(workers=2) as cluster:
        run("create table if not exists lines (name); delete from picks where shot < 0", tmp_path / "sound")
        assert query(out, "select shot from picks") == [(0,), (1,)]
        with pytest.raises(treefold.ImpureFunction, match=f"kept from overwriting {out}/db"):
            run("delete from picks where shot >= 0", tmp_path / "wiping")
    assert query(out, "select shot from picks") == [(0,)]
