"""A cached call runs in each worker and call. It may open a volume, but not overwrite what items have filled."""

import contextlib
import functools
import os
import sqlite3
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import treefold
from tests.answers.test_imap import wait_until
from tests.usercode.test_rival_writers import meet
from tests.usercode.test_set_ups import by_a_uri, query, scan
from treefold._shipping.call import set_ups


@pytest.fixture
def volume(tmp_path):
    np.full((8, 10_000), 9.0).tofile(tmp_path / "volume")
    return tmp_path / "volume"


def mapped(volume):
    return np.memmap(volume, float, "r+", shape=(8, 10_000))


def by_a_write(volume):
    with open(volume, "r+b") as file:
        file.write(bytes(volume.stat().st_size))


def by_a_program(volume):
    text = "import mmap, sys; file = open(sys.argv[1], 'r+b'); mmap.mmap(file.fileno(), 0)[:8] = bytes(8)"
    subprocess.run([sys.executable, "-ISc", text, volume])


def by_a_pwritev(volume):
    with open(volume, "r+b") as file:
        os.pwritev(file.fileno(), [bytes(8)], 0)


def into_a_buffer(volume):
    (file := open(volume, "r+b")).write(bytes(8))  # noqa: SIM115
    return file


WIPES = {
    "zeros": lambda volume: mapped(volume).fill(0),
    "NaNs": lambda volume: mapped(volume).fill(np.nan),
    "a write": by_a_write,
    "another value": lambda volume: mapped(volume).fill(-1),
    "a model": lambda volume: np.copyto(mapped(volume), np.arange(10_000)),
    "a write after many calls": lambda volume: (scan(3000), by_a_write(volume))[1],
    "one cell": lambda volume: mapped(volume).__setitem__((1, 777), -1),
    "another value each time": lambda volume: mapped(volume).fill(time.time()),
    "a program's map": by_a_program,
    "a vector of buffers": by_a_pwritev,
    "a write that stays in a buffer": into_a_buffer,
}


def filling(volume, start, value):
    def fn(shot):
        start()
        mapped(volume)[shot] = value
        return shot

    return fn


@pytest.mark.parametrize("wipe", WIPES)
def test_it_may_blank_old_data_but_not_an_earlier_calls(one_worker, volume, wipe):
    start = functools.cache(lambda: WIPES[wipe](volume))
    assert is_refused_the_second_time(one_worker, filling(volume, start, 1), volume, scratch=[start])
    assert (mapped(volume)[:4] == 1).all()


def test_nor_those_in_shared_memory(one_worker):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        np.full((8, 10_000), 9.0).tofile(volume := Path(folder, "volume"))
        start = functools.cache(lambda: mapped(volume).fill(0))
        assert is_refused_the_second_time(one_worker, filling(volume, start, 1), volume)


@pytest.mark.parametrize("wipe", ["zeros", "a write"])
def test_unless_that_is_ignored(one_worker, volume, wipe):
    fn = filling(volume, functools.cache(lambda: WIPES[wipe](volume)), 1)
    for shots in (range(4), range(4, 8)):
        one_worker.map_reduce(fn, max, shots, ignore_files=[volume])
    assert mapped(volume)[:, 0].tolist() == [0] * 4 + [1] * 4


def test_one_that_has_raised_has_not_run(one_worker, volume, tmp_path):
    fn = filling(volume, functools.cache(lambda: mapped(volume).fill(int((tmp_path / "blank").read_text()))), 1)
    (tmp_path / "blank").write_text("none")
    with pytest.raises(ValueError, match="none"):
        one_worker.map_reduce(fn, max, [0])
    (tmp_path / "blank").write_text("0")
    one_worker.map_reduce(fn, max, [0])
    assert mapped(volume)[:, 0].tolist() == [1] + [0] * 7


def is_first_at(folder):
    with contextlib.suppress(FileExistsError):
        return not (folder / "first").mkdir()
    return False


def racing(volume, monkeypatch, slow, quick, prepare=lambda: None):
    """One worker's run ends with `slow`, once the caller has heard that the other has done `quick`."""
    end, folder = set_ups.SetUpRecord.end, volume.parent

    def noted(record, told):
        runs = end(record, told)
        (folder / ("waits" if runs.must_wait else "passes")).touch()
        return runs

    @functools.cache
    def start():
        if is_first := is_first_at(folder):
            prepare()
            (folder / "begun").mkdir()
        wait_until((folder / "begun").exists)
        if is_first:
            wait_until(lambda: {"waits", "written"} & {*os.listdir(folder)})
        (slow if is_first else quick)()

    def fn(shot):
        start()
        mapped(volume)[shot] = 1
        (folder / "written").touch()
        return shot

    monkeypatch.setattr(set_ups.SetUpRecord, "end", noted)
    return fn


@pytest.mark.parametrize("maker", ["the script", "the slow run", "the quick run"])
def test_items_wait_for_a_slow_run_that_began_before_any_had_returned(cluster, volume, monkeypatch, maker):
    def make():
        with open(volume, "xb") as file:
            file.write(bytes(640_000))

    def wipe():
        mapped(volume).fill(-1)

    if maker != "the script":
        volume.unlink()
    steps = {"the script": [wipe], "the slow run": [volume.exists, make], "the quick run": [make]}[maker]
    cluster.map_reduce(racing(volume, monkeypatch, wipe, *steps), max, range(2))
    assert mapped(volume)[:, 0].tolist() == [1, 1] + [-1] * 6


def test_if_they_have_given_up_on_it_the_job_fails(cluster, volume, monkeypatch):
    monkeypatch.setattr(set_ups, "_PATIENCE_S", -1000)
    fn = racing(volume, monkeypatch, lambda: mapped(volume).fill(-1), lambda: mapped(volume).fill(-1))
    with pytest.raises(treefold.ImpureFunction, match=f"has overwritten {volume}.*ignore_files="):
        cluster.map_reduce(fn, max, range(2))


def test_one_that_only_reads_waits_for_nobody(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(set_ups, "_PATIENCE_S", 1000)

    @functools.cache
    def load():
        if is_first_at(tmp_path):
            wait_until((tmp_path / "passed").exists)
        return os.path.getsize(sys.executable)

    def fn(_):
        return load() and (tmp_path / "passed").mkdir(exist_ok=True) is None

    assert cluster.map_reduce(fn, min, range(2))


def test_a_repeat_may_write_the_bytes_that_are_there_and_that_is_left_out(one_worker, volume):
    @functools.cache
    def start():
        with open(volume, "r+b", buffering=0) as file:
            return file.write(b"head"), file.write(b"er"), file.tell(), os.pwrite(file.fileno(), b"!", 9)

    assert one_worker.map_reduce(lambda _: start(), max, [0]) == (4, 2, 6, 1)
    os.utime(volume, (1, 1))
    assert one_worker.map_reduce(lambda _: start(), max, [0]) == (4, 2, 6, 1)
    assert volume.stat().st_mtime == 1


def test_its_maps_are_afterwards_what_it_asked_for(one_worker, volume):
    @functools.cache
    def maps():
        return np.memmap(volume, float, "c"), mapped(volume), np.memmap(volume, float, "c")

    def fn(shot):
        before, shared, after = maps()
        shared[shot], before[-1], after[-1] = 1, 2, 3
        return shot

    for shots in (range(4), range(4, 7)):
        one_worker.map_reduce(fn, max, shots, scratch=[maps])
    assert mapped(volume)[:, -1].tolist() == [1] * 7 + [9]


USES = {
    "open": lambda volume: mapped(volume).shape,
    "read": lambda volume: mapped(volume)[7].sum(),
    "blank a part of its own": lambda volume: mapped(volume)[7].fill(0),
}


@pytest.mark.parametrize("use", USES)
def test_it_may_use_a_volume_that_items_fill(one_worker, volume, use):
    start = functools.cache(lambda: USES[use](volume))
    for shots in (range(4), range(4, 7)):
        one_worker.map_reduce(filling(volume, start, 1), max, shots)
    assert (mapped(volume)[:7] == 1).all()


def test_what_another_workers_item_blanks_meanwhile_is_not_held_against_it(cluster, volume, tmp_path):
    @functools.cache
    def start():
        kept = mapped(volume)
        (tmp_path / "opened").touch()
        wait_until((tmp_path / "blanked").exists)
        return kept.shape

    def fn(shot):
        if shot:
            wait_until((tmp_path / "filled").exists)
            start()
        else:
            mapped(volume)[shot] = 1
            (tmp_path / "filled").touch()
            wait_until((tmp_path / "opened").exists)
            mapped(volume)[shot] = 0
            (tmp_path / "blanked").touch()
        return shot

    assert cluster.map_reduce(fn, max, range(2)) == 1


def is_refused_the_second_time(cluster, fn, path, **options):
    """And the file is as the first call left it."""
    cluster.map_reduce(fn, max, range(4), **options)
    before = path.read_bytes()
    with pytest.raises(treefold.ImpureFunction, match=f"kept from overwriting {path}. .*ignore_files="):
        cluster.map_reduce(fn, max, range(4, 8), **options)
    cluster.map_reduce(abs, max, [0])  # The worker has closed its files by now.
    return path.read_bytes() == before


def test_a_fill_is_refused_whatever_the_files_time(one_worker, tmp_path):
    np.save(path := tmp_path / "volume.npy", np.zeros(1 << 19))
    start = functools.cache(lambda: np.load(path, "r+").fill(-1))

    def fn(shot):
        start()
        np.load(path, "r+")[600 + shot] = 1
        os.utime(path, (1, 1))
        return shot

    assert is_refused_the_second_time(one_worker, fn, path)


@pytest.mark.parametrize("is_open", [False, True])
def test_so_is_one_through_a_map_that_another_cache_keeps(one_worker, volume, is_open):
    @functools.cache
    def kept():
        return mapped(volume)

    start = functools.cache(lambda: kept().fill(-1))
    fn = filling(volume, lambda: (is_open and kept(), start()), 1)
    assert is_refused_the_second_time(one_worker, fn, volume, scratch=[kept])


@pytest.mark.parametrize("library", ["h5py", "tables"])
def test_and_one_that_stays_in_the_cache_of_an_open_hdf5_file(one_worker, tmp_path, library):
    h5py, module, path = pytest.importorskip("h5py"), pytest.importorskip(library), str(tmp_path / "volume.h5")

    @functools.cache
    def image():
        kept = h5py.File(path, "a")["image"] if module is h5py else module.open_file(path, "a").root.image
        kept[:] = -1
        return kept

    def fn(shot):
        image()[shot] = 1
        return shot

    with h5py.File(path, "w", libver="latest" if module is h5py else None) as file:
        file.create_dataset("image", data=np.zeros((8, 100)), chunks=(1, 100))
    assert is_refused_the_second_time(one_worker, fn, tmp_path / "volume.h5", scratch=[image])


def test_a_thread_may_fill_a_cache_while_its_item_has_h5pys_lock(tmp_path):
    h5py, weight = pytest.importorskip("h5py"), functools.cache(lambda: 2)

    def fn(_):
        with h5py.File(tmp_path / "traces.h5") as file, ThreadPoolExecutor(1) as pool:
            return sum(pool.submit(weight).result() for _ in file.items())

    with h5py.File(tmp_path / "traces.h5", "w") as file:
        file["trace"] = [1]
    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(fn, max, [0]) == 2


def test_it_may_not_even_count_its_runs_in_the_file(one_worker, volume):
    start = functools.cache(lambda: np.add.at(mapped(volume), (7, 0), 1))
    assert is_refused_the_second_time(one_worker, filling(volume, start, 1), volume)


def test_it_may_fill_only_a_volume_that_it_finds_unfilled(one_worker, tmp_path):
    np.save(path := tmp_path / "volume.npy", np.zeros(1 << 19))
    start = functools.cache(lambda: None if np.load(path, "r+").sum() else np.load(path, "r+").fill(-1))

    def fn(shot):
        start()
        np.load(path, "r+")[600 + shot] = 1
        return shot

    assert [one_worker.map_reduce(fn, max, [shot]) for shot in range(2)] == [0, 1]


def test_a_bounded_cache_may_refill_its_workers_own_file(one_worker, tmp_path):
    @functools.lru_cache(1)
    def stage(line):
        mapped(tmp_path / f"stage{os.getpid()}").fill(line)

    def fn(shot):
        (tmp_path / f"stage{os.getpid()}").write_bytes(bytes(640_000))
        return stage(1) or stage(2) or shot

    assert [one_worker.map_reduce(fn, max, [3]) for _ in range(2)] == [3, 3]


def test_workers_may_all_fill_a_file_that_items_only_read(cluster, volume):
    start = functools.cache(lambda: mapped(volume).fill(2))
    for _ in range(2):
        assert cluster.map_reduce(lambda shot: start() or mapped(volume)[shot, 0], min, range(8)) == 2


SCHEMA = """
    create table picks (shot integer primary key, time); create table runs (count); insert into runs values (0);
    create table restarts (at); create trigger reset after insert on restarts begin update picks set time = null; end;
    insert into picks (shot) values (0), (1), (2), (3), (4), (5), (6), (7);
"""


def picking(folder, journal, text):
    by_a_uri(folder, f"pragma journal_mode={journal}; {SCHEMA}")
    start = functools.cache(lambda: by_a_uri(folder, text))
    return lambda shot: start() or query(folder, f"update picks set time = 1 where shot = {shot}") or shot


@pytest.mark.parametrize("journal", ["delete", "wal"])
@pytest.mark.parametrize(
    "text",
    [
        "update picks set time = null",
        "replace into picks select shot, -1 from picks",
        "insert into restarts values (random())",
        "delete from picks where shot = 1; insert into picks values (1, null)",
        "update runs set count = count + 1",
    ],
)
def test_it_may_change_no_row_again(one_worker, tmp_path, journal, text):
    assert is_refused_the_second_time(one_worker, picking(tmp_path, journal, text), tmp_path / "db")
    assert query(tmp_path, "select sum(time = 1) from picks") == [(4,)]


@pytest.mark.parametrize("journal", ["delete", "wal"])
def test_but_it_may_make_sure_of_tables_and_rows(one_worker, tmp_path, journal):
    fn = picking(tmp_path, journal, "create table if not exists t (x); insert or ignore into picks values (9, 0)")
    for shots in (range(4), range(4, 8)):
        one_worker.map_reduce(fn, max, shots)
    assert query(tmp_path, "select sum(time) from picks") == [(8,)]


def amid_many_reads(folder, text):
    with contextlib.closing(sqlite3.connect(folder / "db")) as database, database:
        database.execute(text)
        scan(3000)


@pytest.mark.parametrize(("execute", "first"), [(by_a_uri, 0), (query, 300_000), (amid_many_reads, 0)])
def test_nor_delete_them_from_a_large_database(tmp_path, execute, first):
    others = "with recursive n(i) as (select 1 union all select i + 1 from n where i < 60000) select 10 * i from n"
    query(tmp_path, "create table picks (shot integer primary key)", f"insert into picks {others}")
    by_a_uri(tmp_path, "pragma journal_mode=wal")
    start = functools.cache(lambda: execute(tmp_path, "delete from picks where shot % 10"))

    def fn(shot):
        meet(tmp_path)
        wait_until(lambda: shot == 1 or (tmp_path / "inserted").exists())
        start()
        query(tmp_path, f"insert into picks values ({first + shot})")
        (tmp_path / "inserted").touch()
        return shot

    with contextlib.closing(sqlite3.connect(tmp_path / "db")) as reader:  # The last to close would shrink the file.
        reader.execute("select max(shot) from picks").fetchall()
        os.truncate(tmp_path / "db", 300 << 20)
        with treefold.Cluster.local(1, 2) as cluster, pytest.raises(treefold.ImpureFunction, match="kept from"):
            cluster.map_reduce(fn, max, [1, 2])
        assert reader.execute("select shot from picks where shot % 10").fetchall() == [(first + 1,)]


def test_nor_blank_them_in_a_transaction_that_it_leaves_to_an_item(tmp_path):
    query(tmp_path, "create table picks (shot, time)", "insert into picks values (1, -1), (2, -1)")
    by_a_uri(tmp_path, "pragma journal_mode=wal")

    @functools.cache
    def database():
        (connection := sqlite3.connect(tmp_path / "db")).execute("update picks set time = null")
        return connection

    def fn(shot):
        meet(tmp_path)
        wait_until(lambda: shot == 1 or (tmp_path / "picked").exists())
        with database() as connection:
            connection.execute("update picks set time = 5 where shot = ?", (shot,))
        (tmp_path / "picked").touch()
        return shot

    with treefold.Cluster.local(1, 2) as cluster, pytest.raises(treefold.ImpureFunction, match="left open"):
        cluster.map_reduce(fn, max, [1, 2], scratch=[database])
    with contextlib.closing(sqlite3.connect(tmp_path / "db")) as reader:
        assert reader.execute("select time from picks where shot = 1").fetchall() == [(5,)]
