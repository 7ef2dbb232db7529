"""Modules that only `fn` imports, in a worker that serves several jobs."""

import contextlib
import importlib
import operator
import os
import time
from collections import Counter

import pytest

import treefold
from tests.memory.gauge import wait_until

ONLY_ONCE = "import multiprocessing; multiprocessing.set_start_method('spawn')"


@pytest.fixture
def alone():
    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        yield cluster


def look(name):
    return importlib.import_module(name).GAIN, os.getpid()


@contextlib.contextmanager
def counting_gains(cluster, folder, imports_late=False):
    """A job that is slow until the block ends. It imports `solver` at once, or only then."""

    def fn(_):
        gain = 1 if imports_late and not (folder / "ended").exists() else importlib.import_module("solver").GAIN
        (folder / "begun").touch()
        time.sleep(0 if (folder / "ended").exists() else 0.1)
        return Counter([gain])

    job = cluster.submit(fn, operator.add, range(1000))
    wait_until(lambda: (folder / "begun").exists() or job.done())
    yield job
    (folder / "ended").touch()


@pytest.mark.parametrize("options", [{}, {"on_error": lambda *_: (0, 0)}], ids=["raised", "caught"])
def test_a_new_worker_takes_the_task_if_a_second_import_fails(alone, write_module, options):
    write_module("solver.py", f"{ONLY_ONCE}\nfrom reads_the_callers import GAIN")
    write_module("reads_the_callers.py", "from gains import GAIN")
    write_module("gains.py")
    gains = importlib.import_module("gains")
    for gains.GAIN in 1, 2, 3:
        assert alone.map_reduce(look, max, ["solver"], **options)[0] == gains.GAIN


@pytest.mark.parametrize("text", [ONLY_ONCE, "import gains"])
def test_a_worker_is_kept_while_no_import_fails(alone, write_module, text):
    write_module("solver.py", f"GAIN = 1\n{text}")
    write_module("gains.py")
    importlib.import_module("gains")
    assert len({alone.map_reduce(look, max, ["solver"]) for _ in range(3)}) == 1


@pytest.mark.parametrize("name", ["plain", "solver.waves"])
def test_a_job_is_not_blamed_for_anothers_import(alone, write_module, tmp_path, name):
    for file in "solver/__init__.py", "solver/waves.py", "plain.py", "earlier.py":
        write_module(file, "GAIN = 1")
    alone.map_reduce(look, max, ["earlier"])
    with counting_gains(alone, tmp_path) as job:
        assert alone.map_reduce(look, max, [name])[0] == 1
    assert job.result() == {1: 1000}


def test_a_running_job_keeps_its_import_when_the_file_changes(alone, write_module, tmp_path):
    write_module("solver.py", "import pathlib\nGAIN = int(pathlib.Path(__file__).with_name('gain').read_text())")
    (tmp_path / "gain").write_text("1")
    with counting_gains(alone, tmp_path) as job:
        (tmp_path / "gain").write_text("22")
        assert alone.map_reduce(abs, operator.add, range(4)) == 6
    assert job.result() == {1: 1000}


@pytest.mark.parametrize("imports_late", [False, True])
@pytest.mark.parametrize("scratch", [False, True])
def test_a_running_job_never_takes_anothers_write(alone, write_module, tmp_path, scratch, imports_late):
    def trial(gain):
        importlib.import_module("solver").GAIN = gain
        if not scratch:
            raise ValueError("unstable")
        return 0

    write_module("solver.py", "GAIN = 1")
    with counting_gains(alone, tmp_path, imports_late) as job, contextlib.suppress(ValueError):
        alone.map_reduce(trial, max, [2], **({"scratch": True} if scratch else {}))
    with contextlib.suppress(treefold.ImpureFunction):
        assert job.result() == {1: 1000}
