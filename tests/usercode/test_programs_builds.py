"""A call computes with one build of each program that `fn` starts."""

import contextlib
import ctypes
import operator
import os
import platform
import shutil
import subprocess
import sys
import time

import pytest

import treefold
from tests.faults.test_leases import is_traced, until
from tests.usercode.test_upgrades import install_files
from tests.usercode.test_upgrades import start_node as start_node
from treefold._guards.checks import program_builds
from treefold._shipping.pack.questions import Age

STARTS = {
    "by name": lambda: subprocess.call(["solver"]),
    "in a shell": lambda: subprocess.call("true&&solver >/dev/null", shell=True),
    "under a launcher": lambda: subprocess.call(["env", "solver"]),
    "before a lone quote": lambda: subprocess.call("solver <<E\nAna's model\nE", shell=True),
    "a package's command": lambda: subprocess.call(["wavelib"]),
    "by os.system": lambda: os.system("solver") >> 8,
    "in the text of bash -c": lambda: subprocess.call(["bash", "-c", "true && solver"]),
    "by a node's variable": lambda: subprocess.call("$ROOT/bin/solver", shell=True),
    "after cd": lambda: subprocess.call("cd $ROOT && bin/solver", shell=True),
    "through an item's link": lambda: subprocess.call("cd $(mktemp -d); ln -s $ROOT/bin/solver it; ./it", shell=True),
    "without a first line": lambda: subprocess.call("true; bare", shell=True),
    "a launcher's, without a first line": lambda: subprocess.call(["nice", "bare"]),
    "bash's, without a first line": lambda: subprocess.call(["bash", "-c", "bare; exit"]),
    "by compiled code": lambda: until(is_traced) or ctypes.CDLL(None).system(b"solver") >> 8,
    "in a fork": lambda: os.spawnlp(os.P_WAIT, "solver", "solver"),
    "a plug-in that it unloads": lambda: subprocess.call("plugged $ROOT/bin/libwave.so", shell=True),
    "its library": lambda: subprocess.call(["linked"]),
    "imported under if": lambda: subprocess.call([sys.executable, "-c", "if True: import wavelib"]),
    "imported in a function": lambda: subprocess.call([sys.executable, "-c", "def main(): import wavelib\nmain()"]),
}


PLUGGED = """#include <dlfcn.h>
int main(int count, char **words) {
    void *library = dlopen(words[1], RTLD_NOW);
    int version = ((int (*)()) dlsym(library, "wave"))();
    return version + dlclose(library);
}"""


def build(path, version):
    path.write_text(f"#!/bin/sh\nexit {version}")
    path.chmod(0o755)


def compile_to(path, source, *options):
    subprocess.run(["cc", "-g", "-xc", "-", "-o", path, *options], input=source, text=True, cwd=path.parent, check=True)
    return str(path)


@pytest.mark.filterwarnings("ignore:.*sat the job out")
@pytest.mark.parametrize(
    ("how", "versions"),
    [
        *((each, (1, 2)) for each in STARTS),
        *((each, (1, 1)) for each in ("by name", "a package's command", "its library", "imported under if")),
    ],
)
def test_only_nodes_with_the_same_build_take_part(start_node, tmp_path, monkeypatch, how, versions):
    addresses, start, begun = [], STARTS[how], tmp_path / "begun"
    for site, version in zip([tmp_path / "a", tmp_path / "b"], versions, strict=True):
        install_files(site, "wavelib", version, {"wavelib.py": f"raise SystemExit({version})"})
        (programs := site / "bin").mkdir()
        build(programs / "solver", version)
        (programs / "bare").write_text(f"exit {version}"), (programs / "bare").chmod(0o755)
        python = f"{os.path.dirname(sys.executable)}/{'python3' if addresses else 'python'}"
        (programs / "wavelib").write_text(f"#!{python}\nimport wavelib")
        (programs / "wavelib").chmod(0o755)
        if how == "a plug-in that it unloads":
            if platform.machine() != "x86_64":
                pytest.skip("only x86-64 has the trap")
            compile_to(programs / "libwave.so", f"int wave() {{ return {version}; }}", "-shared", "-fPIC")
            compile_to(programs / "plugged", PLUGGED, "-ldl")
        if how == "its library":  # Each copy has its folder's name in it.
            compile_to(programs / "libwave.so", f"int wave() {{ return {version}; }}", "-shared", "-fPIC")
            compile_to(
                programs / "linked", "int wave(); int main() { return wave(); }", "-L.", "-lwave", "-Wl,-rpath,$ORIGIN"
            )
        with monkeypatch.context() as patch:
            patch.setenv("ROOT", str(site))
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


@pytest.fixture
def apart(start_node, tmp_path):
    """A node that its caller has not started."""
    (site := tmp_path / "site").mkdir()
    build(site / "solver", 1)
    with treefold.Cluster(start_node(site).address) as cluster:
        yield cluster


def test_a_program_that_is_replaced_while_the_first_item_runs_it_is_refused(apart, tmp_path):
    def fn(_):
        status = subprocess.call([tmp_path / "site/solver"])
        build(tmp_path / "new", 2), os.rename(tmp_path / "new", tmp_path / "site/solver")
        return {status}

    time.sleep(2)  # It is to be plainly older than the call.
    with pytest.raises(treefold.EnvironmentMismatch, match="solver is another"):
        apart.map_reduce(fn, operator.or_, range(4))


@pytest.fixture
def told(monkeypatch):
    """Gives the builds that a worker would tell its caller of, an hour into the call."""

    def builds():
        asked = []
        program_builds.ProgramBuilds(lambda it: 3600 if isinstance(it, Age) else asked.extend(it.builds)).difference()
        return asked

    monkeypatch.setattr("tempfile.tempdir", "/var/tmp")
    return builds


def test_a_program_is_no_items_own_if_it_is_older_than_a_late_node(tmp_path, monkeypatch, told):
    build(tmp_path / "solver", 1)
    monkeypatch.setattr(program_builds, "STARTED_AT_NS", time.time_ns() + 10**9)
    program_builds.note(["./solver"], str(tmp_path), "")
    assert {is_young for *_, is_young in told()} == {False}


@pytest.mark.parametrize("versions", [(1, 1), (1, 2)])
def test_a_command_in_another_python_has_the_build_of_what_is_installed_there(tmp_path, told, versions):
    for name, version in zip("ab", versions, strict=True):
        (packages := tmp_path / name / "lib/python3.11/site-packages").parent.mkdir(parents=True)
        install_files(packages, "wavelib", version, {"wavelib.py": ""})
        build(tool := tmp_path / name / "tool", 0)
        tool.write_text(f"#!{tmp_path}/{name}/bin/python\nimport wavelib")
        program_builds.note([str(tool)], "/", "")
    assert len({digest for _, digest, _ in told()}) == len({*versions})


@pytest.mark.parametrize("cluster", ["one_worker", "apart"])
def test_items_may_write_their_own_programs(request, cluster, tmp_path):
    def fn(item):
        build(tmp_path / "step", item)
        return subprocess.call(["./step"], cwd=tmp_path)

    assert request.getfixturevalue(cluster).map_reduce(fn, operator.add, range(20)) == 190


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


def test_a_program_may_load_two_versions_of_a_library(start_node, tmp_path):
    libraries = [
        compile_to(tmp_path / f"libk.so.{n}", f"int k{n}() {{ return {n}; }}", "-shared", "-fPIC") for n in (1, 2)
    ]
    solver = compile_to(tmp_path / "solver", "int k1(), k2(); int main() { return k1() + k2(); }", "-xnone", *libraries)
    (site := tmp_path / "site").mkdir()
    with treefold.Cluster(start_node(site).address) as cluster:
        assert cluster.map_reduce(lambda _: subprocess.call(solver), operator.add, range(2)) == 6


def test_items_may_link_different_programs_to_one_name(start_node, tmp_path):
    def fn(item):
        (link := tmp_path / "solver").unlink(missing_ok=True)
        link.symlink_to(site / str(item))
        return subprocess.call(link)

    (site := tmp_path / "site").mkdir()
    build(site / "1", 1), build(site / "2", 2)
    with treefold.Cluster(start_node(site).address) as cluster:
        assert cluster.map_reduce(fn, operator.add, [1, 2, 1]) == 4


@pytest.mark.parametrize("version", [1, 2])
def test_a_loaded_library_may_be_replaced_only_by_the_same_build(start_node, tmp_path, version):
    old, new = (
        compile_to(tmp_path / name, f"int k = {n};", "-shared", "-fPIC", "-Wl,--build-id")
        for name, n in (("k.so", 1), ("new", version))
    )
    source = f'#include <stdio.h>\nextern int k; int main() {{ rename("{new}", "{old}"); return k; }}'
    solver = compile_to(tmp_path / "solver", source, "-xnone", old)
    (site := tmp_path / "site").mkdir()
    outcome = pytest.raises(treefold.EnvironmentMismatch) if version == 2 else contextlib.nullcontext()
    with treefold.Cluster(start_node(site).address) as cluster, outcome:
        assert cluster.map_reduce(lambda _: subprocess.call(solver), operator.add, range(3)) == 3
