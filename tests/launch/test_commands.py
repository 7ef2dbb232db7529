import contextlib
import json
import os
import pty
import re
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
from sites import TREEFOLD, output, wait_until
from users import PIPES, finish, first_report, is_running, write_script

import treefold
from treefold._cli import main

SMALL = ["--nodes", "2", "--workers", "1"]


@contextlib.contextmanager
def started(*arguments):
    with subprocess.Popen([*TREEFOLD, *arguments], **PIPES) as process:
        try:
            yield process
        finally:
            process.kill()


def descendants(process):
    return [child.pid for child in psutil.Process(process.pid).children(recursive=True)]


def test_run_gives_the_script_a_cluster_and_then_stops_it(tmp_path):
    with started("run", *SMALL, "--memory", "1GB", write_script(tmp_path)) as launcher:
        nodes = first_report(launcher)["nodes"]
        assert [(node["workers"], node["memory_bytes"]) for node in nodes] == [(1, 10**9)] * 2
        pids = descendants(launcher)
        assert finish(launcher, tmp_path) == "treefold: started 2 of 2 nodes\n"
    wait_until(lambda: not any(map(is_running, pids)))


def test_run_passes_on_arguments_input_and_exit_status(tmp_path):
    (tmp_path / "random.py").write_text("import sys; print(__name__, sys.argv, input()); sys.exit(7)")
    arguments = ["random.py", "--nodes", "a b", "--", "-h"]
    command = [sys.executable, "-P", "-m", "treefold", "run", *SMALL, *arguments]
    done = subprocess.run(command, cwd=tmp_path, input="typed", capture_output=True, text=True)
    assert (done.stdout, done.returncode) == (f"__main__ {arguments} typed\n", 7)


@pytest.mark.parametrize(
    "words", ["-m tool", "tool", "tool/__main__.py", "./wrapper", "wrapper", "sh wrapper", "on-path"]
)
def test_run_starts_a_module_or_any_command(tmp_path, words):
    (tmp_path / "tool").mkdir()
    (tmp_path / "tool/__main__.py").write_text("import os, sys; print(sys.argv[1:], 'TREEFOLD_CLUSTER' in os.environ)")
    for path in (tmp_path / "wrapper", tmp_path / "tool/on-path"):
        path.write_text(f'#!/bin/sh\nexec {sys.executable} tool "$@"')
        path.chmod(0o755)
    arguments = ["--nodes", "-m", "--", "a b"]
    command = [
        "env",
        f"PATH={tmp_path}/tool:{os.defpath}",
        *TREEFOLD,
        "run",
        "--workers",
        "1",
        *words.split(),
        *arguments,
    ]
    assert subprocess.run(command, cwd=tmp_path, **PIPES).stdout == f"{arguments} True\n"


@pytest.mark.parametrize(("number", "status"), [(signal.SIGTERM, 143), (signal.SIGHUP, 129), (signal.SIGKILL, -9)])
def test_a_signal_to_run_ends_the_script_and_the_nodes(tmp_path, number, status):
    with started("run", *SMALL, write_script(tmp_path)) as launcher:
        wait_until(lambda: list(tmp_path.glob("mapping-on-*")))
        pids = descendants(launcher)
        launcher.send_signal(number)
        assert launcher.wait() == status
        wait_until(lambda: not any(map(is_running, pids)))


def test_ctrl_c_reaches_the_script_once_and_spares_the_nodes(tmp_path):
    (tmp_path / "script.py").write_text(
        "import operator, time, treefold\n"
        "try:\n"
        "    print('ready', flush=True)\n"
        "    time.sleep(300)\n"
        "except KeyboardInterrupt:\n"
        "    print(treefold.map_reduce(abs, operator.add, range(10)))\n"
    )
    keyboard, terminal = pty.openpty()
    command = ["setsid", "--ctty", *TREEFOLD, "run", *SMALL, tmp_path / "script.py"]
    with (
        open(keyboard, "wb", buffering=0) as keys,
        subprocess.Popen(command, **{**PIPES, "stdin": terminal}) as launcher,
    ):
        os.close(terminal)
        assert launcher.stdout.readline() == "ready\n"
        keys.write(b"\x03")
        assert (launcher.communicate()[0], launcher.returncode) == ("45\n", 0)


def test_up_prints_how_to_connect_and_status_shows_the_cluster(monkeypatch, capsys):
    with started("up", *SMALL) as launcher:
        name, _, address = launcher.stdout.readline().strip().removeprefix("export ").partition("=")
        monkeypatch.setenv(name, address)
        assert main(["status", "--json"]) == 0
        assert {node["address"] for node in json.loads(capsys.readouterr().out)} == set(address.split(","))
        assert main(["status"]) == 0
        assert "2 nodes" in capsys.readouterr().out

        pids = descendants(launcher)
        launcher.terminate()
        assert launcher.wait() == 0
    wait_until(lambda: not any(map(is_running, pids)))


def test_up_ends_whichever_of_its_threads_takes_the_signal():
    """Any may, after Ctrl-Z. A signal to a thread's id is for the whole process, and that thread is asked first."""
    with started("up", "--workers=1") as launcher:
        launcher.stdout.readline()
        process = psutil.Process(launcher.pid)
        wait_until(lambda: process.status() == psutil.STATUS_SLEEPING)
        os.kill(next(each.id for each in process.threads() if each.id != launcher.pid), signal.SIGTERM)
        assert launcher.wait() == 0


def test_a_node_stops_cleanly_on_sigterm_and_its_job_goes_on(monkeypatch, tmp_path):
    monkeypatch.setenv("TREEFOLD_KEY", "k" * 32)
    node = ["node", "--listen", "127.0.0.1:0", "--workers", "1"]
    with started(*node) as first:
        address = first.stdout.readline().split()[-1]
        monkeypatch.setenv("TREEFOLD_CLUSTER", address)
        monkeypatch.setenv("TREEFOLD_MIN_NODES", "2")
        with (
            started(*node, "--join", address),
            subprocess.Popen([sys.executable, write_script(tmp_path)], **PIPES) as script,
        ):
            first_report(script)
            wait_until(lambda: list(tmp_path.glob("mapping-on-*")))
            first.terminate()
            assert first.wait() == 0
            finish(script, tmp_path)


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("", "required: COMMAND"),
        ("run", "name the script"),
        ("run missing.py", "there is no script 'missing.py'"),
        ("up --nodes 0", "not a whole number above 0"),
        ("up --memory lots", "'lots' is not a size"),
        ("up --memory 8", "8 B of memory leaves none for jobs"),
        ("up --nodes 2 --hosts missing", "not allowed with"),
        ("up --hosts missing", "No such file or directory: 'missing'"),
        ("up --ssh ssh", "--ssh needs --hosts"),
        ("up --launcher mpirun", "--launcher needs --hosts"),
        ("up --launcher rsh", "--launcher must be ssh, mpirun"),
        ("up --ports 9-1", "'9-1' is not a range of ports"),
        ("up --python python3", "--python is for other machines"),
        ("node --listen 127.0.0.1:0", "no cluster key"),
        ("status", "name a cluster"),
    ],
)
def test_bad_input_gets_one_clear_error(tmp_path, arguments, complaint):
    done = subprocess.run([*TREEFOLD, *arguments.split()], cwd=tmp_path, **PIPES)
    assert done.returncode != 0
    assert complaint in done.stderr and "Traceback" not in done.stderr


def test_nodes_started_as_in_deploy_find_each_other(testbed, monkeypatch):
    """Every node gets the same --join, which names itself and a host that does not resolve yet."""
    monkeypatch.setenv("TREEFOLD_KEY", "k" * 32)
    bed, join = testbed(4), "not-up-yet:7420,host1:7420"
    for host in (3, 2, 1):
        options = ["--listen=:7420", f"--advertise=host{host}", f"--join={join}", "--workers=1"]
        assert bed.popen(host, [*TREEFOLD, "node", *options], stdout=subprocess.PIPE).stdout.readline()

    def members():
        nodes = json.loads(output(bed, 0, [*TREEFOLD, "status", "--json", join]))
        return sorted(node["address"] for node in nodes if "error" not in node)

    wait_until(lambda: len(members()) >= 3)
    assert members() == ["host1:7420", "host2:7420", "host3:7420"]


def test_the_manifests_node_works_with_an_ipv6_pod_address(testbed, monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", "k" * 32)
    manifest = (Path(__file__).parents[2] / "deploy/kubernetes.yaml").read_text()
    options = " ".join(re.findall(r"- (--(?:listen|advertise)=\S+)", manifest))
    bed = testbed(2)
    output(bed, 1, ["ip", "address", "add", "fd99::2/64", "dev", "eth0", "nodad"])
    node = [*TREEFOLD, "node", *options.replace("$(POD_IP)", "fd99::2").split(), "--workers=1"]
    assert bed.popen(1, node, **PIPES).stdout.readline().split()[-1] == "[fd99::2]:7420"
    (status,) = json.loads(output(bed, 1, [*TREEFOLD, "status", "--json", "fd99::2"]))
    assert (status["address"], status["workers"]) == ("[fd99::2]:7420", 1)


def test_a_nameless_node_that_starts_before_its_seeds_name_resolves_is_used(testbed, monkeypatch, tmp_path):
    monkeypatch.setenv("TREEFOLD_KEY", "k" * 32)
    bed = testbed(2)
    (names := tmp_path / "names").touch()
    for host in (0, 1):
        output(bed, host, ["mount", "-n", "--bind", names, "/etc/hosts"])
    for host in (1, 0):
        bed.popen(host, [*TREEFOLD, "node", "--listen=:7420", "--join=seed", "--workers=1"], **PIPES).stdout.readline()
    names.write_text(f"{bed.address(0)} seed\n")
    code = "import treefold; print(*(n['address'] for n in treefold.Cluster('seed', min_nodes=2).status()))"
    assert output(bed, 0, [sys.executable, "-c", code]).split() == [f"{bed.address(host)}:7420" for host in (0, 1)]


def test_a_node_starts_where_the_jobs_tmpdir_is_missing(monkeypatch, tmp_path):
    monkeypatch.setenv("TMPDIR", str(tmp_path / "on the first machine only"))
    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(abs, max, range(4)) == 3


def test_a_pythons_path_may_have_an_equals_sign(tmp_path):
    (python := tmp_path / "dt=4").write_text(f'#!/bin/sh\nexec {sys.executable} "$@"')
    python.chmod(0o755)
    (hosts := tmp_path / "hosts").write_text("localhost:1")
    done = subprocess.run([*TREEFOLD, "run", "--hosts", hosts, "--python", python, "echo", "ran"], **PIPES)
    assert done.stdout == "ran\n", done.stderr


@pytest.mark.parametrize("log", ["2>/dev/full", "2>&-"])
def test_a_log_that_cannot_be_written_stops_nothing(log):
    done = subprocess.run(["sh", "-c", f'"$@" {log}', "sh", *TREEFOLD, "run", *SMALL, "echo", "ran"], **PIPES)
    assert (done.stdout, done.returncode) == ("ran\n", 0)
