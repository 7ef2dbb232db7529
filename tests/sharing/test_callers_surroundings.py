"""`fn` finds what the caller would, on a node that was started by someone else."""

import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from testbed.environments import Environment

SAME_PYTHON = SimpleNamespace(python=sys.executable)
SOLVE = "call(lambda _: {__import__('ctypes').CDLL('libsolver.so').version()})"


def solver(folder, version):
    folder.mkdir(parents=True)
    command = ["cc", "-shared", "-fPIC", "-xc", "-o", folder / "libsolver.so", "-"]
    subprocess.run(command, input=f"int version() {{ return {version}; }}", text=True, check=True)
    return str(folder)


@pytest.mark.parametrize("python", ["the node's", "one that the node lacks"])
def test_the_callers_library_path_comes_before_the_nodes(site, tmp_path, python):
    site.node(LD_LIBRARY_PATH=solver(tmp_path / "old", 1))
    environment = SAME_PYTHON if python == "the node's" else Environment(tmp_path / "laptop")
    caller = site.caller(environment, LD_LIBRARY_PATH=solver(tmp_path / "new", 2))
    if environment is not SAME_PYTHON:
        os.remove(environment.python)
    assert caller(SOLVE) == {2}


def test_a_new_process_finds_a_library_in_a_folder_that_was_missing_for_the_last(site, tmp_path):
    site.node()
    environment, path = Environment(tmp_path / "ana"), f"{tmp_path}/new:{solver(tmp_path / 'old', 1)}"
    assert site.caller(environment, LD_LIBRARY_PATH=path)(SOLVE) == {1}
    solver(tmp_path / "new", 2)
    assert site.caller(environment, LD_LIBRARY_PATH=path)(SOLVE) == {2}
