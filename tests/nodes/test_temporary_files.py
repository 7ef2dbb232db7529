"""What counted items leave in $TMPDIR stays. What an unfinished task is known to have made does not."""

import multiprocessing
import operator
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from tests.memory.gauge import WatchedNode, wait_until


@pytest.fixture
def top(monkeypatch):
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        monkeypatch.setenv("TMPDIR", folder)
        yield Path(folder)


def spill(name):
    shared = Path(tempfile.gettempdir(), "spill")
    shared.mkdir(exist_ok=True)
    paths = [shared / name, Path(tempfile.mkdtemp(), name)]
    [path.touch() for path in paths]
    return paths


def named(top, name):
    return [Path(folder, name) for folder, _, names in os.walk(top) if name in names]


def test_later_tasks_that_make_no_file_write_nothing_to_a_disk_that_may_hang(top):
    def fn(item):
        def note(event, arguments):
            if event in ("os.mkdir", "os.remove") and str(arguments[0]).startswith(str(top)):
                os.write(log, f"{event}\n".encode())

        if not item:
            log = os.open(top / "writes", os.O_WRONLY | os.O_CREAT)
            sys.addaudithook(note)
        time.sleep(0.02)
        return item

    with WatchedNode(workers=1) as node:
        assert node.cluster.map_reduce(fn, operator.add, range(20)) == 190
        assert (top / "writes").read_text().split() in ([], ["os.remove"])  # that of the first task's record


@pytest.mark.parametrize("size", [1, 100_000])
def test_files_of_counted_items_outlive_the_node(top, size):
    with WatchedNode(workers=2) as node:
        node.cluster.map_reduce(lambda item: spill("kept") and np.ones(size), operator.add, range(8))
    assert len([path for path in named(top, "kept") if path.parent.name != "spill"]) == 8


@pytest.mark.parametrize("is_first_task", [True, False], ids=["new worker", "used worker"])
@pytest.mark.parametrize("ending", ["crash", "raise", "cancel", "node killed", "zygote killed"])
def test_files_of_abandoned_attempts_go_and_no_others(top, tmp_path, ending, is_first_task):
    def fn(item):
        if not (tmp_path / "begun").exists():
            Path(tempfile.mkdtemp(), "abandoned").touch()
            os.close(tempfile.mkstemp("abandoned")[0])
            if is_first_task:
                spill("abandoned")
            (tmp_path / "begun").touch()
            while not (tmp_path / "go").exists():
                time.sleep(0.01)
            {"crash": lambda: os._exit(1), "raise": lambda: 1 / 0}.get(ending, lambda: time.sleep(60))()

    with WatchedNode(workers=1) as node:
        kept = [] if is_first_task else node.cluster.map_reduce(lambda item: spill("kept"), operator.add, range(3))
        job = node.cluster.submit(fn, max, range(1))
        wait_until((tmp_path / "begun").exists)
        for path in kept[:2]:  # as the caller or another worker may, while the task runs
            kept += [Path(tempfile.mkdtemp(dir=folder), "kept") for folder in path.parents[:2]]
            kept.append(path.parents[1] / "kept")
        [path.touch() for path in kept]
        (tmp_path / "go").touch()
        if ending == "cancel":
            job.cancel()
        elif ending.endswith("killed"):
            os.kill(node.processes()[ending == "zygote killed"], signal.SIGKILL)
        wait_until(lambda: not any(name.endswith("abandoned") for *_, names in os.walk(top) for name in names))
    assert set(named(top, "kept")) == set(kept)


@pytest.mark.parametrize("planted", ["nothing", "link", "open folder", "another's folder"])
def test_a_folder_that_has_taken_the_name_of_the_nodes_is_neither_used_nor_swept(top, tmp_path, planted):
    if planted == "another's folder" and os.geteuid():
        pytest.skip("needs root")
    with WatchedNode(workers=1) as node:
        first = Path(node.cluster.map_reduce(lambda item: tempfile.gettempdir(), max, range(1)))
        shutil.rmtree(own := first.parent)
        if planted == "link":
            own.symlink_to(tmp_path)
        elif planted != "nothing":
            own.mkdir()
            own.chmod(0o777 if planted == "open folder" else 0o700)
            os.chown(own, 54321 if planted == "another's folder" else -1, -1)
        if planted != "nothing":
            (own / "99").mkdir()
            (own / "99" / "survey").touch()
            (own / "99.made").write_text("*\n")
        written = node.cluster.map_reduce(lambda item: spill("kept"), operator.add, range(2))
    for path in written:
        status = (parent := path.parents[2]).lstat()
        assert path.exists() and (status.st_uid, status.st_mode & 0o777) == (os.geteuid(), 0o700)
        assert (parent == own) == (planted == "nothing")
    assert planted == "nothing" or (own / "99" / "survey").exists()


@pytest.mark.parametrize("length", [64, 70, 75])
def test_a_socket_fits_under_a_long_tmpdir_and_no_folder_is_left(top, monkeypatch, length):
    def fn(item):
        with multiprocessing.get_context("fork").Manager() as manager:  # its socket's path is 32 longer than $TMPDIR
            return len(manager.list([item]))

    (long := top / ("x" * (length - 1 - len(str(top))))).mkdir()
    monkeypatch.setenv("TMPDIR", str(long))
    with WatchedNode(workers=2) as node:
        assert node.cluster.map_reduce(fn, operator.add, range(4)) == 4
        for worker in psutil.Process(node.pid).children()[0].children():
            worker.kill()
        wait_until(lambda: not list(long.glob("*/*")))
    assert not os.listdir(long)


@pytest.mark.parametrize("is_used", [False, True])
def test_a_library_keeps_no_path_that_another_account_has_taken(top, tmp_path, monkeypatch, is_used):
    """It picks its folder when it is imported, which a new worker does while a large model is on its way."""
    (site := tmp_path / "site-packages").mkdir()
    (site / "kernel_cache.py").write_text(
        "import os, tempfile\nFOLDER = tempfile.gettempdir()\ndef is_private():\n"
        "    return not os.stat(os.path.dirname(FOLDER)).st_mode & 0o077"
    )
    (info := site / "kernel_cache-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: kernel_cache\nVersion: 1\n")
    (info / "RECORD").write_text("kernel_cache.py,,\n")
    monkeypatch.setenv("PYTHONPATH", str(site))
    script = f"""
import glob, os, shutil, numpy, kernel_cache, treefold
model = numpy.random.default_rng(0).random({1 if is_used else 20_000_000})
with treefold.Cluster.local(workers=1) as cluster:
    for _ in range({int(is_used)}):
        cluster.map_reduce(lambda _: kernel_cache.is_private(), min, range(2))
    (own,) = glob.glob(os.environ["TMPDIR"] + "/tf*")
    shutil.rmtree(own)
    os.mkdir(own)
    os.chmod(own, 0o777)
    assert cluster.map_reduce(lambda i: model[0] >= 0 and kernel_cache.is_private(), min, range(2))
"""
    subprocess.run([sys.executable, "-c", script], check=True)
