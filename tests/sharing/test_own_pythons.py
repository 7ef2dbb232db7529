"""Nodes run each caller's workers in that caller's own Python. $NODES_PYTHON may give them another version."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys

import psutil
import pytest

from testbed.environments import Environment
from tests.memory.gauge import wait_until


def zygotes(node):
    """By their environment's name."""
    commands = {}
    for child in node.children():
        with contextlib.suppress(psutil.Error):
            commands[child] = child.cmdline()
    return {words[0].split("/")[-3]: child for child, words in commands.items() if "treefold._worker.zygote" in words}


def test_two_callers_get_their_own_packages_and_the_trees_bits(site, tmp_path):
    site.node(), site.node()
    for name, version in (("ana", 1), ("ben", 2)):
        caller = site.caller(Environment(tmp_path / name, wavelib=version, numpy=version))
        assert caller("call(where)") == {(str(tmp_path / name), sys.version, version)}
        while caller("call(abs, max), len(cluster.last_report.nodes)") == (3, 1):  # One has yet to start that Python.
            pass
        assert caller(
            "call(image, np.add, 37).tobytes() == treefold.serial_map_reduce(image, np.add, range(37)).tobytes()"
        )
        assert caller("[node.outcome for node in cluster.last_report.nodes]") == ["ok", "ok"]
        child = "lambda _: {os.popen('python -c \"import wavelib; print(wavelib.BUILD)\"').read()}"
        assert caller(f"call({child}, count=1)") == {f"{version}\n"}


def test_upgrades_in_a_callers_environment_need_no_restart_of_the_node(site, tmp_path):
    site.node()
    first = site.caller(environment := Environment(tmp_path / "ana", wavelib=1, numpy=1))
    assert first("call(where)").pop()[2] == 1
    environment.install("wavelib", 2)
    assert first("call(where)").pop()[2] == 2
    environment.install("numpy", 2)
    assert site.caller(environment)("call(where)").pop()[2] == 2
    answers = []  # Only its old workers may serve until the node has answered.
    wait_until(lambda: answers.append(first("call(loaded_numpy)")) or answers[-1] != {"1"})
    error = answers[-1]
    assert "numpy is 2 there and 1 here" in error and "restart this process" in error


def test_a_new_worker_with_a_newer_numpy_is_refused_though_the_node_answers_late(site, tmp_path):
    site.node()
    first = site.caller(environment := Environment(tmp_path / "ana", wavelib=1, numpy=1))
    for pid in first("call(lambda _: {os.getpid()}, count=1)"):
        os.kill(pid, signal.SIGKILL)
    environment.install("numpy", 2)
    site.caller(environment)("call(where)")
    first("setattr(sys.modules['treefold._driver.builds'].NodeBuilds, 'heard', lambda *_: None)")
    found = first("call(loaded_numpy)")
    assert found == {"1"} or str(found).startswith("EnvironmentMismatch")


def test_libraries_on_the_callers_pythonpath_come_before_its_environments(site, tmp_path):
    site.node()
    module = Environment(tmp_path / "module", wavelib=2, numpy=2)
    caller = site.caller(Environment(tmp_path / "ana", wavelib=1), PYTHONPATH=str(module.site))
    assert caller("call(where)").pop()[2] == 2


@pytest.mark.parametrize(
    ("lost", "why"),
    [("bin/python", "is missing there"), ("lib/*/site-packages/others.pth", "No module named 'treefold'")],
)
def test_the_error_says_what_to_install_where_and_the_next_call_finds_it(site, tmp_path, lost, why):
    node = site.node()
    caller = site.caller(environment := Environment(tmp_path / "ana", wavelib=1, numpy=1))
    (path,) = environment.folder.glob(lost)
    path.rename(tmp_path / "away")
    error = caller("call(abs, max)")
    assert error.startswith("EnvironmentMismatch") and "there and 1 here" in error and why in error
    assert f"run in {node.cmdline()[0]}, because {environment.python}" in error
    (tmp_path / "away").rename(path)
    wait_until(lambda: caller("call(abs, max)") == 3)


@pytest.mark.skipif("NODES_PYTHON" in os.environ, reason="it chooses the node's Python")
def test_a_package_that_a_node_lacked_is_found_once_it_is_installed_there(site, tmp_path):
    site.nodes_python = str((nodes := Environment(tmp_path / "nodes")).python)
    site.node()
    caller = site.caller(laptop := Environment(tmp_path / "laptop", wavelib=1))
    os.remove(laptop.python)
    error = caller("call(where)")
    assert error.startswith("EnvironmentMismatch") and "wavelib is missing there" in error
    nodes.install("wavelib", 1)
    wait_until(lambda: caller("call(where)") == {(str(tmp_path / "nodes"), sys.version, 1)})


def test_a_python_with_another_release_of_treefold_is_not_started(site, tmp_path):
    node = site.node()
    environment = Environment(tmp_path / "ana", treefold=99)
    assert "Install the node's release of treefold in" in site.caller(environment)("call(abs, max)")
    assert "ana" not in zygotes(node)


@pytest.mark.skipif("NODES_PYTHON" in os.environ, reason="the node has other builds")
def test_a_node_that_lacks_the_callers_python_uses_its_own_if_the_builds_are_the_same(site, tmp_path):
    site.node()
    caller = site.caller(environment := Environment(tmp_path / "laptop"))
    os.remove(environment.python)
    assert caller("call(lambda _: {__import__('sys').prefix})") == {sys.prefix}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_program_that_a_stranger_has_put_at_the_callers_path_is_never_run(site, tmp_path):
    site.node()
    caller = site.caller(environment := Environment(tmp_path / "laptop", numpy=1))
    os.remove(environment.python)
    assert "is missing there" in caller("call(abs, max)")
    (planted := tmp_path / "laptop/bin/python").write_text(f"#!/bin/sh\ntouch {tmp_path}/ran\n")
    planted.chmod(0o755)
    os.chown(planted, 54321, 54321)
    assert "another account there, 54321" in caller("call(abs, max)")
    assert not (tmp_path / "ran").exists()


def gated(tmp_path):
    """An `fn` that leaves its zygote's id in a folder, and waits for a file."""
    (tmp_path / "arrived").mkdir()
    script = f"touch {tmp_path}/arrived/%d; until [ -e {tmp_path}/open ]; do sleep 0.05; done"
    return f"lambda _: {{(os.system({script!r} % os.getppid()), __import__('sys').prefix)}}"


def test_a_node_that_joins_a_running_job_starts_the_callers_python(site, tmp_path):
    def add_a_node():
        wait_until(lambda: len(os.listdir(tmp_path / "arrived")) == 1)
        site.node()
        wait_until(lambda: len(os.listdir(tmp_path / "arrived")) == 2)
        (tmp_path / "open").touch()

    site.node()
    caller = site.caller(Environment(tmp_path / "ana", numpy=1))
    assert caller(f"call({gated(tmp_path)}, count=16)", add_a_node) == {(0, str(tmp_path / "ana"))}


def test_the_death_of_one_callers_zygote_spares_anothers_workers(site, tmp_path):
    def kill_bens():
        wait_until(lambda: os.listdir(tmp_path / "arrived"))
        (zygote := zygotes(node)["ben"]).send_signal(signal.SIGKILL)
        wait_until(lambda: not zygote.is_running())
        assert ben("call(where, count=1)").pop()[2] == 2
        (tmp_path / "open").touch()

    node = site.node()
    ana, ben = site.caller(Environment(tmp_path / "ana")), site.caller(Environment(tmp_path / "ben", wavelib=2))
    ben("call(where)")
    assert ana(f"call({gated(tmp_path)}, count=1, retries=0)", kill_bens) == {(0, str(tmp_path / "ana"))}
    assert ana("cluster.last_report.nodes[0].worker_crashes") == 0


def test_idle_interpreters_give_way_when_the_nodes_memory_is_short(site, tmp_path):
    node = site.node(memory="250MB")
    for name in ("a", "b", "c", "d", "e"):
        assert site.caller(Environment(tmp_path / name))("call(abs, max, 1)") == 0
    wait_until(lambda: not zygotes(node).keys() & {"a", "b"})
    assert "e" in zygotes(node)


def test_a_checkpoint_goes_by_the_libraries_of_the_callers_python(site, tmp_path):
    site.node()
    environment = Environment(tmp_path / "ana", wavelib=1)
    job = "call(lambda _: {__import__('wave' + chr(108) + 'ib').BUILD}, checkpoint='saved')"
    mapped = "sum(node.items_mapped for node in cluster.last_report.nodes) > 0"
    assert site.caller(environment)(f"{job}, {mapped}") == ({1}, True)
    assert site.caller(environment)(f"{job}, {mapped}") == ({1}, False)
    environment.install("wavelib", 2)
    assert site.caller(environment)(f"{job}, {mapped}") == ({2}, True)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_checkpoint_resumes_with_a_shared_library_of_the_callers_environment(site, tmp_path):
    site.node(GAIN="3")  # Only in the user's own library would a part of a name count.
    library = (environment := Environment(tmp_path / "ana")).folder / "lib/libsolver.so"
    source = '#include <stdlib.h>\nint gain(void) { return getenv("SOLVER_GAIN") ? 2 : 1; }'
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    job = f"call(lambda _: {{__import__('ctypes').CDLL('{library}').gain()}}, checkpoint='saved')"
    for resumed in 0, 4:
        assert site.caller(environment)(f"{job}, cluster.last_report.items_resumed") == ({1}, resumed)


def test_a_python_whose_path_has_an_equals_sign_is_started(site, tmp_path):
    site.node()
    assert site.caller(Environment(tmp_path / "order=4", wavelib=1))("call(where)").pop()[0] == f"{tmp_path}/order=4"
