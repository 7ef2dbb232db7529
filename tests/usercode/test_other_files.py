"""A node whose folder of the caller's name is not the caller's gives the loop's answer, or sits out."""

import configparser
import contextlib
import ctypes
import glob
import math
import multiprocessing
import operator
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import treefold
from tests.no_ptrace import NO_PTRACE
from tests.usercode.test_kinds_of_nodes import nodes
from treefold._stores.checkpoint.script import script


@pytest.fixture
def folder(tmp_path, monkeypatch):
    (folder := tmp_path / "disk" / "line7" / "statics").mkdir(parents=True)
    monkeypatch.chdir(folder.parent)
    Path("statics/0.txt").write_text("100")
    Path("survey.ini").write_text("[survey]\ngain = 100\n")
    shutil.copytree(tmp_path / "disk", tmp_path / "copy")
    if subprocess.call(["unshare", "-r", "--mount", "true"]):
        pytest.skip("it needs mount namespaces")
    return folder.parent


def seeing(other, folder):
    return ["unshare", "-r", "--mount", "sh", "-c", f'mount --bind "{other}" "{folder}" && exec "$@"', "sh"]


def with_the_copy(folder):
    return seeing(folder.parents[1] / "copy", folder.parent), folder.parents[1] / "copy" / folder.name


def from_settings():
    settings = configparser.ConfigParser()
    settings.read("survey.ini")
    return settings.getint("survey", "gain", fallback=0)


def swallowing():
    with contextlib.suppress(BaseException):
        return int(np.loadtxt("statics/0.txt"))
    return 0


def looks_at(folder):
    return [
        lambda: os.path.exists("statics/0.txt"),
        lambda: (folder / "statics" / "0.txt").exists(),
        lambda: len(glob.glob("statics/*.txt")),
        lambda: int(Path("statics/0.txt").read_text()),
        from_settings,
        swallowing,
    ]


@pytest.mark.parametrize("how", ["empty", "missing", "not mounted"])
def test_no_look_gives_what_the_caller_would_not_find(folder, how):
    wrapper, copy = with_the_copy(folder)
    shutil.rmtree(copy)
    if how != "missing":
        copy.mkdir()
    with nodes(seeing(copy, folder / "statics") if how == "not mounted" else wrapper) as (cluster, _):
        assert cluster.map_reduce(abs, operator.add, range(4)) == 6
        for look in looks_at(folder):
            if not (how == "not mounted" and look is from_settings):
                with pytest.raises((treefold.EnvironmentMismatch, OSError), match="line7"):
                    cluster.map_reduce(lambda _, look=look: look(), max, range(2), on_error=lambda *_: 0)
        assert cluster.map_reduce(lambda _: os.path.exists("nowhere.txt"), max, range(2)) is False


def test_a_true_copy_runs_the_job_and_a_stale_one_does_not(folder):
    def fn(shot):
        os.makedirs("work", exist_ok=True)
        Path(f"work/{shot}").write_text("1")
        return sum(look() for look in looks_at(folder)) + len(glob.glob(f"work/{shot}")) + len(os.listdir(".")) // 3

    wrapper, copy = with_the_copy(folder)
    with nodes(wrapper) as (cluster, _):
        assert cluster.map_reduce(fn, operator.add, range(4)) == 4 * 305
        assert cluster.map_reduce(lambda _: os.makedirs("work", exist_ok=True) or os.path.isdir("work"), min, range(4))
        (copy / "statics/0.txt").write_text("999")
        with pytest.raises(treefold.EnvironmentMismatch, match=r"0\.txt.*other contents"):
            cluster.map_reduce(lambda _: swallowing(), max, range(2))


def test_a_copy_need_not_have_what_the_job_does_not_look_for(folder):
    def fn(shot):
        shutil.copy("survey.ini", f"{shot}.work")
        return len(glob.glob("*.ini")) + len([*Path().glob("*.ini")]) + len(Path(f"{shot}.work").read_text()[:1])

    Path("run.log").touch()
    with nodes(with_the_copy(folder)[0]) as (cluster, _):
        assert [cluster.map_reduce(fn, operator.add, range(4)) for _ in range(5)] == [12] * 5
        for look in (lambda _: glob.glob("*.log"), lambda _: [*Path().glob("*.log")]):
            with pytest.raises(treefold.EnvironmentMismatch, match=r"run\.log"):
                cluster.map_reduce(look, max, range(1))


def test_a_stale_copy_is_seen_by_any_way_of_reading_it(folder):
    def in_a_thread(_):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(Path(".gain").read_text).result()

    wrapper, copy = with_the_copy(folder)
    for place, gain in ((folder, "5"), (copy, "1")):
        (place / ".gain").write_text(gain)
        (place / "current").symlink_to(gain)
    with nodes(wrapper) as (cluster, _):
        for look in (in_a_thread, lambda _: np.loadtxt(".gain"), lambda _: os.readlink("current")):
            with pytest.raises(treefold.EnvironmentMismatch, match="other contents"):
                cluster.map_reduce(look, max, range(1))


def in_a_pool(kind, function, *arguments):
    with multiprocessing.get_context(kind).Pool(1) as pool:
        return pool.apply(function, arguments)


def in_c(path):
    libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(9)
    libc.read(file := libc.open(path, 0), buffer, 8)
    libc.close(file)
    return int(buffer.value or 0)


def by_shell(command):
    return int(subprocess.check_output(command, shell=True))


def through_a_link(read, parent):
    with tempfile.TemporaryDirectory(dir=parent) as work:
        os.symlink(os.path.abspath("statics/0.txt"), f"{work}/input")
        os.symlink("output", f"{work}/latest")
        Path(work, "latest").write_text(str(int(read(f"{work}/input"))))
        return int(read(f"{work}/latest"))


@pytest.mark.parametrize("parent", [".", None])
def test_what_a_link_of_fns_leads_to_is_checked(folder, parent):
    readers = [np.loadtxt, lambda path: by_shell(f"cat {path}")]
    fns = [lambda _, read=read: through_a_link(read, parent) for read in readers]
    wrapper, copy = with_the_copy(folder)
    with nodes(wrapper) as (cluster, _):
        assert [cluster.map_reduce(fn, operator.add, range(4)) for fn in fns] == [400, 400]
        (copy / "statics/0.txt").write_text("999")
        for fn in fns:
            with pytest.raises(treefold.EnvironmentMismatch, match="other contents"):
                cluster.map_reduce(fn, max, range(1))


def test_a_link_of_fns_is_its_own_however_late_the_caller_tells_the_jobs_age(folder):
    def fn(_):
        with mock.patch("treefold._guards.checks.looks.Looks._began_at", math.inf):
            return through_a_link(np.loadtxt, ".")

    with nodes(with_the_copy(folder)[0]) as (cluster, _):
        assert cluster.map_reduce(fn, operator.add, range(4)) == 400


def test_a_link_that_cannot_be_made_does_not_make_a_stale_file_the_jobs(folder):
    def fn(_):
        with contextlib.suppress(FileExistsError):
            os.symlink("default", "statics/0.txt")
        return int(Path("statics/0.txt").read_text())

    wrapper, copy = with_the_copy(folder)
    (copy / "statics/0.txt").write_text("999")
    with nodes(wrapper) as (cluster, _), pytest.raises(treefold.EnvironmentMismatch, match="other contents"):
        cluster.map_reduce(fn, max, range(1))


UNSEEN_BY_PYTHON = [
    lambda: int(in_a_pool("fork", Path("statics/0.txt").read_text)),
    lambda: 100 * len(in_a_pool("fork", glob.glob, "*.ini")),
    lambda: int(in_a_pool("spawn", Path("statics/0.txt").read_text)),
    lambda: by_shell("cat statics/0.txt"),
    lambda: by_shell("cd statics; cat 0.txt"),
    lambda: by_shell("test -e survey.ini && echo 100 || echo 1"),
    lambda: 100 * by_shell("ls statics | wc -l"),
    lambda: by_shell(f"{sys.executable} solver.py"),
    lambda: in_c(b"statics/0.txt"),
    lambda: in_c(os.path.abspath(b"statics/0.txt")),
    lambda: 97 + min(each.stat().st_size for each in os.scandir("sizes")),
]


@pytest.mark.parametrize("is_saved", [False, True])
def test_what_python_does_not_see_is_checked_too(folder, tmp_path, is_saved):
    def with_work_files(shot):
        gain = by_shell(f"mkdir -p out; cp statics/0.txt out/{shot}; cat out/{shot} >{shot}; cat {shot}; rm {shot}")
        return gain + sum(look() for look in UNSEEN_BY_PYTHON)

    wrapper, copy = with_the_copy(folder)
    for place in (folder, copy):
        (place / "sizes").mkdir()
        (place / "sizes/0").write_text("xxx")
        (place / "solver.py").write_text("import colorsys; print(100)")
    Path("run.log").touch()
    options = {"checkpoint": tmp_path / "saved"} if is_saved else {}
    with nodes(wrapper) as (cluster, _):
        for _ in range(2):
            assert cluster.map_reduce(with_work_files, operator.add, range(2), **options) == 2 * 1200
        for name, text in {"statics/0.txt": "999", "statics/1.txt": "", "sizes/0": "", "solver.py": "print(1)"}.items():
            (copy / name).write_text(text)
        (copy / "survey.ini").unlink()
        for look in UNSEEN_BY_PYTHON:
            with pytest.raises(treefold.EnvironmentMismatch, match="line7"):
                cluster.map_reduce(lambda _, look=look: look(), max, range(1), on_error=lambda *_: 0, **options)


def test_without_ptrace_a_job_runs_only_in_a_true_copy(folder):
    looks = [*UNSEEN_BY_PYTHON[:7], *UNSEEN_BY_PYTHON[8:10], lambda: through_a_link(np.loadtxt, None)]
    wrapper, copy = with_the_copy(folder)
    with nodes([*NO_PTRACE, *wrapper]) as (cluster, _):
        assert cluster.map_reduce(lambda _: sum(look() for look in looks), operator.add, range(2)) == 2 * 1000
        (copy / "statics/0.txt").write_text("999")
        for look in looks:
            with pytest.raises(treefold.EnvironmentMismatch, match=r"forbids ptrace.*0\.txt"):
                cluster.map_reduce(lambda _, look=look: look(), max, range(1), on_error=lambda *_: 0)


def test_a_node_with_a_namesake_sits_out_and_another_finishes(folder):
    def fn(shot):
        Path(begun, str(os.stat("/proc/self/ns/mnt").st_ino)).touch()
        while len(os.listdir(begun)) < 2:
            time.sleep(0.01)
        return 100 if os.path.exists("statics/0.txt") else 1

    wrapper, copy = with_the_copy(folder)
    (copy / "statics/0.txt").unlink()
    (begun := folder.parents[1] / "begun").mkdir()
    with nodes(wrapper, []) as (cluster, _):
        assert cluster.map_reduce(fn, operator.add, range(16), timeout=120) == 1600
        assert sorted(node.outcome for node in cluster.last_report.nodes) == ["ok", "sat out"]


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs another user's files")
def test_a_refusal_that_the_caller_would_not_meet_is_not_swallowed(folder):
    os.chown("statics", 54321, 54321)
    os.chmod("statics", 0o750)
    with nodes(["setpriv", "--bounding-set=-all", "--inh-caps=-all"]) as (cluster, _):
        assert cluster.map_reduce(lambda _: from_settings(), max, range(2)) == 100
        for look in looks_at(folder):
            if look is not from_settings:
                with pytest.raises(treefold.EnvironmentMismatch, match="no permission"):
                    cluster.map_reduce(lambda _, look=look: look(), max, range(2), on_error=lambda *_: 0)
        os.chmod("statics", 0o755)
        with pytest.raises(treefold.EnvironmentMismatch, match=r"to write .*statics.* under the node's account, root"):
            cluster.map_reduce(lambda item: Path(f"statics/{item}.out").write_text("1"), max, range(2))


def with_a_checkpoint(cluster, folder):
    script.finished.clear()  # as in a new process
    options = {"checkpoint": folder.parents[1] / "saved"}
    value = cluster.map_reduce(lambda _: int(Path("statics/0.txt").read_text()), operator.add, range(8), **options)
    return value, cluster.last_report.items_resumed


def test_a_checkpoint_goes_by_the_callers_file_and_not_by_a_nodes_copy(folder):
    with nodes(with_the_copy(folder)[0]) as (cluster, _):
        assert [with_a_checkpoint(cluster, folder) for _ in range(2)] == [(800, 0), (800, 8)]
        Path("statics/0.txt").write_text("100")
        assert with_a_checkpoint(cluster, folder) == (800, 8)
        Path("statics/0.txt").write_text("700")
        with pytest.raises(treefold.EnvironmentMismatch):
            with_a_checkpoint(cluster, folder)


def test_a_node_that_sits_out_stops_no_resume(folder):
    wrapper, copy = with_the_copy(folder)
    (copy / "statics/0.txt").write_text("7")
    with nodes([], wrapper) as (cluster, _):
        assert [with_a_checkpoint(cluster, folder) for _ in range(2)] == [(800, 0), (800, 8)]
