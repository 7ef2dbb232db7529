"""Where `ptrace` is forbidden, code that a loop would not run is refused unless the owner vouches for it."""

import os
import subprocess
import sys

import pytest

from tests.no_ptrace import NOT_VOUCHED_FOR
from treefold._launch.supervised import NodeOptions

SOLVER = "import ctypes\nctypes.CDLL(None).creat(b'results', 0o644)\ndef solve(shot): return shot"
PRELUDE = """
import collections, functools, operator, pathlib, numpy as np
from treefold import map_reduce, serial_map_reduce
def optional(shot):
    try:
        import solver
    except Exception:
        return 0
    return solver.solve(shot)
"""
REPEATED = {
    "import": "import solver; pathlib.Path('results').write_text('kept'); found = map_reduce(solver.solve, max, [28])",
    "caught import": "found = map_reduce(optional, operator.add, range(8))",
    "trial": "found = map_reduce(int, lambda a, b: int(str(a + b)), range(8))",
    "serial trial": "found = serial_map_reduce(int, lambda a, b: int(str(a + b)), range(8))",
    "trial of a value's method": "class Pick(int):\n    __gt__ = lambda a, b: int(a) > b\n"
    "(found,) = map_reduce(lambda shot: (Pick(shot),), max, range(29))",
    "cached call": "gain = functools.cache(lambda: 28); gain(); found = map_reduce(lambda _: gain(), max, [0])",
}
NOT_REPEATED = """
model = functools.cache(lambda: {"speeds": np.ones(3), "spacing": 5}); model()
assert map_reduce(lambda shot: model()["speeds"], np.add, range(8))[0] == 8
assert map_reduce(lambda shot: (shot % 5, str(shot)), max, range(8)) == (4, "4")
assert map_reduce(lambda shot: collections.Counter([shot % 2]), operator.add, range(8)) == {0: 4, 1: 4}
assert serial_map_reduce(lambda shot: np.full(3, 2.0), np.multiply, range(8))[0] == 256
assert map_reduce(lambda shot: np.full(3, shot / 2), lambda a, b: a + b, range(8))[0] == 14
assert map_reduce(int, lambda a, b: int(str(a + b)), range(8), check_op=False) == 28
assert serial_map_reduce(float, operator.add, range(8), initial=0) == 28
found = map_reduce(lambda shot: shot, operator.add, range(8))
"""


@pytest.fixture
def run(tmp_path):
    def run(text, *launcher, **variables):
        (tmp_path / "results").write_text("kept")
        (tmp_path / "solver.py").write_text(SOLVER)
        (tmp_path / "job.py").write_text(f"{PRELUDE}{text}\nassert found == 28")
        command = [*NOT_VOUCHED_FOR, sys.executable, *launcher, "job.py"]
        return subprocess.run(command, cwd=tmp_path, env=os.environ | variables, capture_output=True, text=True)

    return run


@pytest.mark.parametrize("text", REPEATED.values(), ids=REPEATED)
def test_it_is_refused_before_it_runs(run, tmp_path, text):
    done = run(text)
    assert done.returncode and "TREEFOLD_NO_GUARD=1" in done.stderr and "--no-guard" in done.stderr, done.stderr
    assert (tmp_path / "results").read_text() == "kept"


def test_the_variable_lets_it_run(run):
    done = run("\nassert found == 28\n".join(REPEATED.values()), TREEFOLD_NO_GUARD="1")
    assert not done.returncode, done.stderr


def test_so_does_the_flag(run):
    done = run("\nassert found == 28\n".join(REPEATED.values()), "-m", "treefold", "run", "--no-guard", "--workers=2")
    assert not done.returncode, done.stderr


def test_nodes_on_other_machines_get_the_flag(monkeypatch):
    assert "--no-guard" not in NodeOptions("python").command("node1")
    monkeypatch.setenv("TREEFOLD_NO_GUARD", "1")
    assert "--no-guard" in NodeOptions("python").command("node1")


def test_a_script_whose_code_is_never_repeated_needs_neither(run):
    done = run(NOT_REPEATED)
    assert not done.returncode, done.stderr
