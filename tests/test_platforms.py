"""Where nodes cannot run. Each system is imitated in a new process, on a copy of the package with no C module."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import treefold

ROOT = Path(__file__).parent.parent
# These choose their Linux parts as they load.
PRELUDE = """
import asyncio, ctypes, mmap, os, platform, sys, sysconfig, uuid, numpy, msgspec, threadpoolctl
sysconfig.get_config_vars()
threadpoolctl.ThreadpoolController._load_libraries = lambda self: None
def fail(*arguments, **options):
    raise OSError(22, "Invalid argument")
ctypes.CDLL = ctypes.PyDLL = fail
"""
SYSTEMS = {
    "Linux, and this is macOS": "sys.platform, platform.system = 'darwin', lambda: 'Darwin'; del os.sched_getaffinity",
    "Linux, and this is Windows": """
sys.platform, platform.system = "win32", lambda: "Windows"
del os.environb, os.confstr, os.fork, os.register_at_fork, os.sched_getaffinity, os.getuid, mmap.MAP_PRIVATE
del sys.abiflags
sys.modules.update(fcntl=None, resource=None, pwd=None)
""",
    "such as musl": "os.confstr = fail",
    "this has glibc 2.17": "os.confstr = lambda name: 'glibc 2.17'",
    "64-bit big-endian": "sys.byteorder = 'big'",
}
SERIAL = """
import hashlib, operator, pickle
import numpy as np
from treefold import *

def patch(i):
    data = np.random.default_rng(i).normal(size=(200, 100)).astype(["f4", "c16"][dtype])
    data[0, :3] = -0.0, np.nan if i == 3 else 0, 1e-40
    return Window(data, (i, 3 * i), (300, 200))

def annotated(cluster: Cluster | None, job: Job[int]) -> Report: ...

for dtype in range(2):
    print(hashlib.sha256(serial_map_reduce(patch, operator.add, range(9)).tobytes()).hexdigest())
print(serial_map_reduce(lambda i: Window(np.array([i % 2 == 0]), (i,), (3,)), operator.add, range(3)))
print(serial_map_reduce(lambda i: 1 / (i + 1), lambda a, b: a + b, range(1000), initial=0.5))
print(serial_map_reduce(lambda i: {"image": np.full(9**6, i / 3), "shots": Collect(i)}, add, range(5)))
larger = elementwise(lambda a, b: np.where(a > b, a, b))
print(serial_map_reduce(lambda i: np.full(9**6, i / 3), larger, range(5), check_op=False))
"""
REFUSED = """
import operator, runpy, treefold
for call in [
    lambda: treefold.map_reduce(abs, operator.add, range(4)),
    lambda: treefold.accumulate(print, range(4), shape=3),
    lambda: treefold.Cluster("node1:7420"),
    lambda: treefold.Cluster.local(),
    lambda: treefold.read_checkpoint("saved"),
    lambda: runpy.run_module("treefold", run_name="__main__"),
]:
    try:
        call()
    except (OSError, SystemExit) as error:
        print(error)
"""


def run(*arguments, cwd=None, **variables):
    command = [sys.executable, *arguments]
    return subprocess.run(command, cwd=cwd, env=os.environ | variables, capture_output=True, text=True)


@pytest.fixture(scope="module")
def without_c(tmp_path_factory):
    folder = tmp_path_factory.mktemp("without_c")
    shutil.copytree(Path(treefold.__file__).parent, folder / "treefold", ignore=shutil.ignore_patterns("*.so"))
    return folder


@pytest.fixture(scope="module")
def on_linux():
    done = run("-c", SERIAL)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


@pytest.mark.parametrize("cause", SYSTEMS)
def test_the_serial_call_gives_linuxs_bits_and_the_rest_refuses_in_a_sentence(cause, without_c, on_linux):
    done = run("-c", PRELUDE + SYSTEMS[cause] + SERIAL + REFUSED, cwd=without_c)
    assert done.stderr == ""
    lines = done.stdout.splitlines()
    assert lines[:-6] == on_linux
    (sentence,) = set(lines[-6:])
    assert sentence.startswith("treefold needs Linux") and cause in sentence


def test_off_linux_an_op_is_tried_only_if_the_owner_vouches(without_c):
    call = "import treefold; treefold.serial_map_reduce(float, lambda a, b: a + b * b, range(8))"
    script = PRELUDE + SYSTEMS["Linux, and this is Windows"] + call
    assert "check_op=False skips the trial" in run("-c", script, cwd=without_c).stderr.splitlines()[-1]
    assert "NotAssociative" in run("-c", script, cwd=without_c, TREEFOLD_NO_GUARD="1").stderr.splitlines()[-1]


def test_on_linux_nothing_stands_in_for_the_c_module(without_c):
    assert "C module has not been built" in run("-c", "from treefold import Window", cwd=without_c).stderr


def test_a_build_without_a_compiler_says_so_last(tmp_path):
    pytest.importorskip("setuptools", "77")
    done = run("setup.py", "build_ext", "-b", tmp_path, "-t", tmp_path, cwd=ROOT, CC="absent-cc")
    assert done.returncode == 1
    assert done.stderr.splitlines()[-1].startswith("treefold needs a C compiler to build, and there is no absent-cc")
