"""The trial of `op` changes no file, and is refused where nothing can keep it from that."""

import contextlib
import ctypes
import logging
import os
import sqlite3
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import treefold
from treefold._guards.tracing.write_guard import without_writes


@pytest.fixture
def paths(tmp_path):
    for number in range(8):
        (tmp_path / f"{number}.txt").write_text(str(number))
    return [str(tmp_path / f"{number}.txt") for number in range(8)]


def append(a, b):
    with contextlib.suppress(Exception), open(a, "a") as file:
        file.write(Path(b).read_text())
    return a


def append_by_a_program(a, b):
    subprocess.run(["sh", "-c", 'cat "$1" >> "$0"', a, b], check=True)
    return a


def append_by_compiled_code(a, b):
    libc, text = ctypes.CDLL(None), Path(b).read_bytes()
    libc.lseek(fd := libc["open"](a.encode(), os.O_RDWR), 0, os.SEEK_END)
    libc.write(fd, text, len(text))
    libc.close(fd)
    return a


@pytest.mark.parametrize("op", [append, append_by_a_program, append_by_compiled_code])
def test_an_op_that_writes_files_is_refused_and_not_run_on_trial(anywhere, paths, op):
    with pytest.raises(treefold.NotAssociative, match=r"op writes files .*\.txt.* check_op=False"):
        anywhere(str, op, paths)
    assert all(len(text) == len({*text}) for text in (Path(path).read_text() for path in paths))
    for number, path in enumerate(paths):
        Path(path).write_text(str(number))
    assert Path(anywhere(str, op, paths, check_op=False)).read_text() == "01234567"


def test_a_write_that_never_runs_is_no_reason_to_refuse(anywhere, paths):
    assert anywhere(str, lambda a, b: max(a, b) if a else append_by_compiled_code(a, b), paths) == paths[-1]


def test_numbas_cache_is_no_write_of_ops(tmp_path):
    pytest.importorskip("numba")
    (tmp_path / "job.py").write_text(
        "import numba, numpy as np, treefold\n"
        "@numba.njit(cache=True)\n"
        "def brighter(a, b):\n"
        "    return np.maximum(a, b)\n"
        "image = np.zeros(400_000)\n"
        "assert treefold.serial_map_reduce(lambda i: image + i, brighter, range(8), initial=image)[0] == 7\n"
    )
    cache = {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    subprocess.run([sys.executable, "job.py"], cwd=tmp_path, env=os.environ | cache, check=True)


class Refused(Exception):
    pass


def guarded():
    return without_writes("it is repeated", Refused)


def write_through_a_map(path):
    np.memmap(path, mode="r+")[0] = 0


CHANGES = {
    "new file": lambda path: path.with_name("new").touch(),
    "new folder": lambda path: path.with_name("new").mkdir(),
    "link": lambda path: path.with_name("new").symlink_to(path),
    "removal": Path.unlink,
    "truncation": lambda path: os.truncate(path, 0),
    "renaming into the temporary folder": lambda path: path.rename(tempfile.mktemp()),
    "map": write_through_a_map,
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_no_change_happens_and_none_can_be_hushed_up(tmp_path, change):
    (path := tmp_path / "data").write_text("kept")
    with pytest.raises(Refused, match=str(tmp_path)), guarded(), contextlib.suppress(PermissionError):
        change(path)
    assert {each.name: each.read_text() for each in tmp_path.iterdir()} == {"data": "kept"}
    change(path)


def test_the_outer_guard_holds_after_an_inner_one(tmp_path):
    with pytest.raises(Refused), guarded():
        with guarded():
            pass
        (tmp_path / "new").touch()
    assert not os.listdir(tmp_path)


def test_temporary_files_are_allowed_only_if_they_are_removed(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with guarded(), tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile(buffering=0) as file:
        assert Path(folder, "part").write_text("1") == file.write(b"1") == 1
    with pytest.raises(Refused, match="left"), guarded():
        (tmp_path / "left").write_text("1")
    with pytest.raises(Refused, match="left"), guarded():
        (tmp_path / "left").unlink()


def test_reading_a_database_and_logging_are_allowed(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "db", isolation_level=None)) as database:
        database.execute("create table weights as select 3")
    logger = logging.Logger("merges")
    logger.addHandler(handler := logging.FileHandler(tmp_path / "log", delay=True))
    with guarded(), contextlib.closing(sqlite3.connect(tmp_path / "db")) as database, contextlib.closing(handler):
        logger.warning("%s", *database.execute("select * from weights").fetchone())
    assert (tmp_path / "log").read_text() == "3\n"


def test_a_write_that_is_left_to_an_older_thread_is_stopped(tmp_path):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        with pytest.raises(Refused), guarded():
            pool.submit((tmp_path / "new").touch).result()
        assert not os.listdir(tmp_path)
        pool.submit((tmp_path / "new").touch).result()


def test_another_threads_own_write_only_waits(tmp_path):
    has_begun, is_writing = threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        written = pool.submit(lambda: [has_begun.wait(), is_writing.set(), (tmp_path / "own").write_text("1")])
        with guarded():
            has_begun.set()
            is_writing.wait()
            assert not any(os.listdir(tmp_path) for _ in range(20))
        assert written.result()[-1] == 1
