"""Modules that only `fn` imports, which bind a worker to its call and must give one set of values."""

import contextlib
import functools
import importlib
import operator
import os
import time
from collections import Counter

import numpy as np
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


def test_each_call_has_a_new_worker_so_no_import_is_repeated_in_one(alone, write_module):
    write_module("solver.py", f"GAIN = 1\n{ONLY_ONCE}")
    gains, workers = zip(*(alone.map_reduce(look, max, ["solver"], retries=0) for _ in range(3)), strict=True)
    assert gains == (1, 1, 1) and len({*workers}) == 3


def look_or_do_without(name):
    with contextlib.suppress(Exception):
        return look(name)
    return 0, 0


@pytest.mark.parametrize("fn", [look, look_or_do_without])
@pytest.mark.parametrize("text", ["from gains import GAIN", "import os\nGAIN = int(os.environ['GAIN'])"])
def test_a_value_that_changes_between_calls_is_refused(alone, write_module, monkeypatch, text, fn):
    write_module("solver.py", text)
    write_module("gains.py", "GAIN = 1")
    gains = importlib.import_module("gains")
    monkeypatch.setenv("GAIN", "1")
    assert alone.map_reduce(fn, max, ["solver"])[0] == 1
    gains.GAIN = 2
    monkeypatch.setenv("GAIN", "2")
    with pytest.raises(treefold.InputChanged, match=r"`solver\.GAIN` differs .* Import it in your script"):
        alone.map_reduce(fn, max, ["solver"], on_error=lambda *_: (0, 0))
    importlib.import_module("solver")
    assert alone.map_reduce(fn, max, ["solver"])[0] == 2


UNSTEADY = {
    "START": "START = time.time_ns()",
    "DAY": "DAY = datetime.datetime.now()",
    "NOISE": "NOISE = {'near': np.random.default_rng().normal(size=9)}",
    "Run.name": "class Run: name = os.urandom(8)",
    "stamp": "def stamp(start=time.time_ns()): return start",
}


@pytest.mark.parametrize("name", UNSTEADY)
def test_so_is_one_that_differs_between_workers(cluster, write_module, tmp_path, name):
    def fn(item):
        (tmp_path / f"begun{item}").touch()
        wait_until((tmp_path / f"begun{1 - item}").exists)
        return look("solver")[0]

    write_module("solver.py", f"import datetime, os, time, numpy as np\nGAIN = 1\n{UNSTEADY[name]}")
    with pytest.raises(treefold.InputChanged, match=f"`solver.{name}` differs"):
        cluster.map_reduce(fn, max, range(2))


STEADY = """
import dataclasses, functools, logging, pathlib, re, threading, numpy as np
from gains import scaled
GAIN, PHASES, UNSET, HERE = 1, {"P", "S"}, object(), pathlib.Path(__file__).parent
log, lock, pattern, source = logging.getLogger(__name__), threading.Lock(), re.compile("a"), open(__file__)
@dataclasses.dataclass
class Grid:
    cells: np.ndarray
GRID = Grid(np.random.default_rng(0).normal(size=9))
@functools.cache
def taper(size): return scaled(np.hanning(size))
taper(3)
"""


def test_ordinary_globals_are_the_same_in_each_import(alone, write_module):
    write_module("solver.py", STEADY)
    write_module("gains.py", "GAIN = 1\ndef scaled(trace): return GAIN * trace")
    gains = importlib.import_module("gains")
    assert alone.map_reduce(look, max, ["solver"])[0] == 1
    assert alone.map_reduce(lambda name: gains.scaled(look(name)[0]), max, ["solver"]) == 1


@pytest.mark.parametrize("name", ["plain", "solver.waves"])
def test_a_job_is_not_blamed_for_anothers_import(alone, write_module, tmp_path, name):
    for file in "solver/__init__.py", "solver/waves.py", "plain.py", "earlier.py":
        write_module(file, "GAIN = 1")
    alone.map_reduce(look, max, ["earlier"])
    with counting_gains(alone, tmp_path) as job:
        assert alone.map_reduce(look, max, [name])[0] == 1
    assert job.result() == {1: 1000}


def test_a_running_job_never_mixes_two_imports_of_a_file_that_changes(alone, write_module, tmp_path):
    write_module("solver.py", "import pathlib\nGAIN = int(pathlib.Path(__file__).with_name('gain').read_text())")
    (tmp_path / "gain").write_text("1")
    with counting_gains(alone, tmp_path) as job:
        (tmp_path / "gain").write_text("22")
        assert alone.map_reduce(abs, operator.add, range(4)) == 6
    with contextlib.suppress(treefold.InputChanged):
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
    assert job.result() == {1: 1000}


def test_an_import_may_not_undo_what_the_script_has_set_since_the_first(alone, write_module, monkeypatch):
    write_module("solver.py", "import os\nos.environ['SOLVERS_GAIN'] = '2'\nGAIN = 1")
    write_module("printing.py", "import numpy\nnumpy.set_printoptions(precision=2)\nGAIN = 1")
    for name in "solver", "printing", "solver":
        assert alone.map_reduce(look, max, [name])[0] == 1
    monkeypatch.setenv("SOLVERS_GAIN", "5")
    with pytest.raises(treefold.InputChanged, match=r"SOLVERS_GAIN.*Import it in your script"):
        alone.map_reduce(look, max, ["solver"])
    with np.printoptions(precision=5), pytest.raises(treefold.InputChanged, match="a setting of numpy"):
        alone.map_reduce(look, max, ["printing"])


@pytest.mark.parametrize("value", ["5", "five"])
def test_nor_what_it_has_set_to_the_same_value_again(alone, write_module, monkeypatch, value):
    write_module("solver.py", "import os\nos.environ['SOLVERS_GAIN'] = '2'\nGAIN = 1")
    job = functools.partial(alone.map_reduce, lambda name: look(name) and os.environ["SOLVERS_GAIN"], max, ["solver"])
    monkeypatch.setenv("SOLVERS_GAIN", value)
    assert job() == job() == "2"
    monkeypatch.setenv("SOLVERS_GAIN", value)
    with pytest.raises(treefold.InputChanged, match=r"SOLVERS_GAIN.*Import it in your script"):
        job()
