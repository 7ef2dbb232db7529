"""A module that only `fn` imports gives an old worker the values that it would give a new one."""

import importlib
import operator
import os
import time

import pytest

import treefold
from tests.memory.gauge import wait_until


@pytest.fixture
def alone():
    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        yield cluster


def look(name):
    return importlib.import_module(name).GAIN, os.getpid()


@pytest.mark.parametrize(
    "text",
    [
        "GAIN = os.environ['SURVEY_GAIN']",
        "GAIN = open(HERE / 'gain').read()",
        "GAIN = str(np.loadtxt(HERE / 'gain', int))",
        "GAIN = max(HERE.glob('*.shot')).stem",
        "from reads_the_variable import GAIN",
        "from reads_the_callers import GAIN",
    ],
)
def test_each_call_has_what_its_top_level_would_read_now(alone, write_module, tmp_path, monkeypatch, text):
    once = "import multiprocessing; multiprocessing.set_start_method('spawn')"
    write_module("solver.py", f"import os, pathlib, numpy as np\n{once}\nHERE = pathlib.Path(__file__).parent\n{text}")
    write_module("reads_the_variable.py", "import os\nGAIN = os.getenv('SURVEY_GAIN')")
    write_module("reads_the_callers.py", "from gains import GAIN")
    write_module("gains.py")
    gains = importlib.import_module("gains")
    for gains.GAIN in "123":
        monkeypatch.setenv("SURVEY_GAIN", gains.GAIN)
        (tmp_path / "gain").write_text(gains.GAIN)
        (tmp_path / f"{gains.GAIN}.shot").touch()
        assert alone.map_reduce(look, max, ["solver"])[0] == gains.GAIN


@pytest.mark.parametrize(
    "text",
    [
        "import scipy.linalg, plain, logging, dataclasses\nlog = logging.getLogger(__name__)",
        "import inspect\ndef f(): pass\ntext = inspect.getsource(f)",
        "open(__file__ + '.log', 'a').close()",
        "import os\ntexts = open(__file__).read(), os.getenv('SURVEY_GAIN')",
        "import gains",
    ],
)
def test_a_worker_is_kept_while_what_its_imports_have_read_is_unchanged(alone, write_module, text):
    write_module("solver.py", f"GAIN = 1\n{text}")
    write_module("plain.py")
    write_module("gains.py")
    importlib.import_module("gains")
    assert len({alone.map_reduce(look, max, ["solver"]) for _ in range(3)}) == 1


def test_on_error_replaces_no_item_for_a_second_import(alone, write_module):
    write_module("solver.py", "import multiprocessing; multiprocessing.set_start_method('spawn')\nfrom gains import *")
    write_module("gains.py", "GAIN = 1")
    importlib.import_module("gains")
    for _ in range(3):
        assert alone.map_reduce(look, max, ["solver"], on_error=lambda *_: (0, 0))[0] == 1


@pytest.mark.parametrize("name", ["plain", "field.waves", "takes_them_all"])
def test_a_job_is_not_blamed_for_what_anothers_import_does_to_them(alone, write_module, tmp_path, name):
    def fn(_):
        gain = importlib.import_module("field").GAIN
        (tmp_path / "begun").touch()
        time.sleep(0 if (tmp_path / "ended").exists() else 0.1)
        return gain

    for file in "plain.py", "field/__init__.py", "field/waves.py", "gains.py":
        write_module(file, "GAIN = 1")
    write_module("takes_them_all.py", "from gains import GAIN")
    write_module("earlier.py", "GAIN = 1")
    importlib.import_module("gains")
    alone.map_reduce(look, max, ["earlier"])
    job = alone.submit(fn, operator.add, range(1000))
    wait_until(lambda: (tmp_path / "begun").exists() or job.done())
    assert alone.map_reduce(look, max, [name])[0] == 1
    (tmp_path / "ended").touch()
    assert job.result() == 1000
