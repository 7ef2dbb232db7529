"""A call computes with one build of each program that `fn` starts."""

import operator
import os
import shutil
import subprocess
import sys
import time

import pytest

import treefold
from tests.usercode.test_upgrades import install_files
from tests.usercode.test_upgrades import start_node as start_node
from treefold._worker.checks import program_builds

STARTS = {
    "by name": lambda: subprocess.call(["solver"]),
    "in a shell": lambda: subprocess.call("true&&solver >/dev/null", shell=True),
    "under a launcher": lambda: subprocess.call(["env", "solver"]),
    "before a lone quote": lambda: subprocess.call("solver <<E\nAna's model\nE", shell=True),
    "a package's command": lambda: subprocess.call(["wavelib"]),
    "by os.system": lambda: os.system("solver") >> 8,
    "imported in a function": lambda: subprocess.call([sys.executable, "-c", "def main(): import wavelib\nmain()"]),
}


def build(path, version):
    path.write_text(f"#!/bin/sh\nexit {version}")
    path.chmod(0o755)


@pytest.mark.filterwarnings("ignore:.*sat the job out")
@pytest.mark.parametrize(
    ("how", "versions"), [*((each, (1, 2)) for each in STARTS), ("by name", (1, 1)), ("a package's command", (1, 1))]
)
def test_only_nodes_with_the_same_build_take_part(start_node, tmp_path, monkeypatch, how, versions):
    addresses, start, begun = [], STARTS[how], tmp_path / "begun"
    for site, version in zip([tmp_path / "a", tmp_path / "b"], versions, strict=True):
        install_files(site, "wavelib", version, {"wavelib.py": f"raise SystemExit({version})"})
        (programs := site / "bin").mkdir()
        build(programs / "solver", version)
        python = f"{os.path.dirname(sys.executable)}/{'python3' if addresses else 'python'}"
        (programs / "wavelib").write_text(f"#!{python}\nimport wavelib")
        (programs / "wavelib").chmod(0o755)
        with monkeypatch.context() as patch:
            patch.setenv("PATH", str(programs), prepend=os.pathsep)
            addresses.append(start_node(site).address)

    def fn(_):
        os.makedirs(begun / str(os.getpid()), exist_ok=True)
        while len(os.listdir(begun)) < 2:
            time.sleep(0.01)
        return {(start(), os.getpid())}

    with treefold.Cluster(addresses, min_nodes=2) as cluster:
        found = cluster.map_reduce(fn, operator.or_, range(2))
    assert {version for version, _ in found} in ({1}, {2})
    assert len(found) == versions.count(1)


def test_a_program_that_is_replaced_during_a_call_is_refused(one_worker, tmp_path):
    def fn(item):
        if item == 1:
            build(solver, 2)
        return subprocess.call([solver])

    build(solver := tmp_path / "solver", 1)
    time.sleep(2)  # It is to be plainly older than the call.
    with pytest.raises(treefold.EnvironmentMismatch, match="solver is another"):
        one_worker.map_reduce(fn, operator.add, range(4))
    assert one_worker.map_reduce(fn, operator.add, [0, 2]) == 4


def test_items_may_write_their_own_programs(one_worker, tmp_path):
    def fn(item):
        build(tmp_path / "step", item)
        return subprocess.call(["./step"], cwd=tmp_path)

    assert one_worker.map_reduce(fn, operator.add, range(20)) == 190


LABELLED = """
import operator, os, subprocess, treefold
def fn(item):
    return item + subprocess.call(["true", "results/final.bin"])
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    total = cluster.map_reduce(fn, operator.add, range(4), checkpoint="saved")
print(total, treefold.last_report().items_resumed, flush=True)
os._exit(0)
"""


def test_a_checkpoint_does_not_depend_on_a_file_that_a_command_only_names(tmp_path):
    (tmp_path / "job.py").write_text(LABELLED)
    (tmp_path / "results").mkdir()
    for resumed in (0, 4):
        assert subprocess.check_output([sys.executable, "job.py"], cwd=tmp_path, text=True) == f"6 {resumed}\n"
        (tmp_path / "results/final.bin").touch()


def test_a_commands_numbers_are_not_searched_for(monkeypatch):
    searched = []
    monkeypatch.setattr(shutil, "which", lambda word, path: searched.append(word))
    program_builds.note(["mpirun", "4", "2to3", "-1.5e-3", ".5"], "/", os.defpath)
    assert not program_builds.ProgramBuilds(pytest.fail).difference()
    assert sorted(searched) == ["2to3", "mpirun"]
