import contextlib
import json
import os
import signal
import subprocess
import sys

import psutil
import pytest
from sites import TREEFOLD, output, start_sshd, wait_until
from users import PIPES, by_host, command_lines, finish, first_report, is_running, treefold_runs_on, write_script

from treefold._launch import group
from treefold._launch.hostfile import Host
from treefold._launch.ssh import ssh_launch
from treefold._launch.supervised import NodeOptions


@pytest.fixture
def bed(testbed, tmp_path):
    """Hosts 1 and 2 run sshd, and host 3 does not."""
    bed = testbed(4)
    start_sshd(bed, [1, 2], tmp_path)
    return bed


def over_ssh(command, folder, hosts):
    (folder / "hosts").write_bytes(hosts.encode())
    return [*TREEFOLD, command, "--hosts", folder / "hosts", "--ssh", f"ssh -F {folder}/ssh_config"]


def test_run_uses_the_hosts_that_answer_and_keeps_the_key_private(bed, tmp_path):
    with (tmp_path / "ssh_config").open("a") as config:
        config.write("Host alias\nHostName host2\nRequestTTY force\n")
    hosts = "# the lab\r\nroot@host1 slots=2\r\n\r\nalias:1\r\nhost3\r\nmisspelt\r\n"
    launcher = bed.popen(0, [*over_ssh("run", tmp_path, hosts), write_script(tmp_path)], **PIPES)
    seen = first_report(launcher)
    assert by_host(seen["nodes"], "workers") == {"host1": 2, "host2": 1}
    assert seen["key"] not in "".join(command_lines(bed, range(4)))

    messages = finish(launcher, tmp_path)
    assert "host3 did not start" in messages and "Connection refused" in messages
    assert "misspelt did not start" in messages and "started 2 of 4 nodes" in messages
    assert seen["key"] not in messages
    wait_until(lambda: not treefold_runs_on(bed, [1, 2]))


def test_a_machine_with_several_names_gets_one_node(bed, tmp_path):
    with (tmp_path / "ssh_config").open("a") as config:
        config.write("Host alias\nHostName host2\n")
    hosts = f"localhost\n{bed.address(0)}\nhost1\nroot@{bed.address(1)}\nalias:1\nhost2:2"
    launcher = bed.popen(0, [*over_ssh("run", tmp_path, hosts), write_script(tmp_path)], **PIPES)
    assert [node["workers"] for node in first_report(launcher)["nodes"]] == [2, 2, 3]
    assert "did not start" not in finish(launcher, tmp_path)


@pytest.mark.usefixtures("usual_patience")
def test_run_survives_the_first_host(bed, tmp_path):
    launcher = bed.popen(0, [*over_ssh("run", tmp_path, "host1:1\nhost2:1"), write_script(tmp_path)], **PIPES)
    first_report(launcher)
    wait_until((tmp_path / "mapping-on-host1").exists)
    bed.isolate(1)
    bed.kill(1)
    finish(launcher, tmp_path)
    wait_until(lambda: not treefold_runs_on(bed, [0, 2]))


def test_killing_the_launcher_stops_the_script_and_every_node(bed, tmp_path):
    launcher = bed.popen(0, [*over_ssh("run", tmp_path, "host1:1\nhost2:1"), write_script(tmp_path)], **PIPES)
    first_report(launcher)
    wait_until((tmp_path / "mapping-on-host2").exists)
    assert treefold_runs_on(bed, [2])
    launcher.kill()
    wait_until(lambda: not bed.pids(0) and not treefold_runs_on(bed, [1, 2]))


def test_two_users_clusters_share_the_hosts(bed, tmp_path):
    users = [["env", f"TREEFOLD_KEY={letter * 32}"] for letter in "ab"]
    command = over_ssh("up", tmp_path, "host1:1\nhost2:1")
    launchers = [bed.popen(0, [*user, *command], **PIPES) for user in users]
    addresses = [launcher.stdout.readline().strip().partition("=")[2] for launcher in launchers]
    for user, launcher, address in zip(users, launchers, addresses, strict=True):
        nodes = json.loads(output(bed, 3, [*user, *TREEFOLD, "status", "--json", address]))
        assert {node["address"] for node in nodes if "error" not in node} == set(address.split(","))
        launcher.send_signal(signal.SIGINT)
        assert launcher.wait() == 0
    wait_until(lambda: not treefold_runs_on(bed, [1, 2]))


def test_when_no_node_starts_the_script_does_not_run(bed, tmp_path):
    command = [*over_ssh("run", tmp_path, "host1"), "--python", "/no such/python; echo", write_script(tmp_path)]
    launcher = bed.popen(0, command, **PIPES)
    printed, messages = launcher.communicate()
    assert (printed, launcher.returncode) == ("", 1)
    assert "/no such/python; echo" in messages and "no node started" in messages


def test_logins_through_a_jump_host_are_limited_and_retried(testbed, tmp_path):
    """SITE_MACHINES=60 runs it at size. The jump host takes fewer at once than treefold tries, as if others used it."""
    hosts = range(2, 2 + int(os.environ.get("SITE_MACHINES", "10")))
    bed = testbed(hosts.stop)
    start_sshd(bed, [1], tmp_path, "MaxStartups=4")
    with start_sshd(bed, hosts, tmp_path).open("a") as config:
        config.write("Host host* !host1\nProxyJump host1\n")
    command = [*over_ssh("run", tmp_path, f"host[2-{hosts[-1]}] 1\nhost1000"), "true"]
    messages = bed.popen(0, command, **PIPES).communicate()[1]
    assert f"started {len(hosts)} of {len(hosts) + 1} nodes" in messages and "host1000 did not start" in messages


def test_localhost_beside_other_hosts_is_reached_by_them_on_the_given_ports(bed, tmp_path):
    taken = bed.popen(
        1,
        [sys.executable, "-c", "import socket; s = socket.create_server(('', 7000)); input('\\n')"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    taken.stdout.readline()
    command = [*over_ssh("up", tmp_path, "localhost 1\nhost[1-2] 1"), "--ports", "7000-7001"]
    addresses = bed.popen(0, command, **PIPES).stdout.readline().strip().partition("=")[2]
    assert addresses == f"{bed.address(0)}:7000,host1:7001,host2:7000"
    nodes = json.loads(output(bed, 3, [*TREEFOLD, "status", "--json", addresses]))
    assert [node.get("workers") for node in nodes] == [1, 1, 1]


def test_a_node_whose_login_breaks_is_started_again_at_its_address(bed, tmp_path):
    launcher = bed.popen(0, [*over_ssh("run", tmp_path, "host1 1"), write_script(tmp_path)], **PIPES)
    first_report(launcher)
    wait_until(lambda: list(tmp_path.glob("mapping-on-*")))
    (ssh,) = (child for child in psutil.Process(launcher.pid).children(recursive=True) if child.name() == "ssh")
    ssh.kill()
    for line in launcher.stderr:
        if "was started again" in line:
            break
    finish(launcher, tmp_path)


@pytest.mark.parametrize(
    ("denials", "news"), [(0, "was started again"), (2, "was started again"), (99, "not tried again")]
)
def test_only_lasting_denials_end_the_restarts_of_a_node(tmp_path, monkeypatch, denials, news):
    """Logins that work print the same words as those that are denied."""
    (tmp_path / "ssh").write_text(
        f'for command; do :; done; echo "Permission denied" >&2\n'
        f"echo >> {tmp_path}/tries; n=$(wc -l < {tmp_path}/tries)\n"
        f'[ $n -gt 1 ] && [ $n -le {1 + denials} ] && exit 255; exec sh -c "$command"\n'
    )
    monkeypatch.setattr(group, "FIRST_RESTART_S", 0.005)
    node, said = NodeOptions(sys.executable, 1, 10**9).command("127.0.0.1"), []
    launch = ssh_launch(["sh", str(tmp_path / "ssh")], Host("alpha"), "", node)
    with contextlib.closing(group.NodeGroup([launch], "k" * 64, on_exit=said.append)) as nodes:
        os.killpg(nodes.pids[0], signal.SIGKILL)
        wait_until(lambda: len(said) == 2)
    assert news in said[1]


def test_a_dropped_login_is_tried_again_whatever_ssh_says(bed, tmp_path):
    (tmp_path / "quiet").write_text(
        f'#!/bin/sh\ncase "$*" in *" -G "*) ;; *) mkdir {tmp_path}/dropped 2>/dev/null && exit 255;; esac\n'
        'exec ssh "$@"\n'
    )
    (tmp_path / "quiet").chmod(0o755)
    command = over_ssh("run", tmp_path, "host1 1")
    at = command.index("--ssh") + 1
    command[at] = command[at].replace("ssh", str(tmp_path / "quiet"), 1)
    assert "started 1 of 1 node" in bed.popen(0, [*command, "true"], **PIPES).communicate()[1]


def test_a_host_whose_name_cannot_be_looked_up_costs_only_itself(bed, tmp_path):
    messages = bed.popen(0, [*over_ssh("run", tmp_path, "localhost 1\ncn7..lab 1"), "true"], **PIPES).communicate()[1]
    assert "started 1 of 2 nodes" in messages and "cn7..lab did not start" in messages


@pytest.mark.parametrize("restart_s", [0.005, 1000], ids=["by its successor", "at the launcher's end"])
def test_a_node_whose_host_does_not_notice_its_broken_login_is_ended(tmp_path, monkeypatch, restart_s):
    """This ssh passes on the key, and then keeps the node's input open whatever happens."""
    os.mkfifo(tmp_path / "input")
    (tmp_path / "ssh").write_text(
        f'for command; do :; done; cd {tmp_path}; mkdir first || exec sh -c "$command"\n'
        ": >output; exec 3<&0 4<>input; cat <&3 >&4 &\n"
        'setsid -f sh -c "echo \\$\\$ >pid; $command" <&4 >output 2>&1; tail -n+1 -s0.05 -f output\n'
    )
    monkeypatch.setattr(group, "FIRST_RESTART_S", restart_s)
    monkeypatch.setattr(group, "STOP_S", 100)
    command, said = NodeOptions(sys.executable, 1, 10**9).command("127.0.0.1"), []
    launch = ssh_launch(["sh", str(tmp_path / "ssh")], Host("alpha"), "", command)
    nodes = group.NodeGroup([launch], "k" * 64, on_exit=said.append)
    [first] = psutil.Process(int((tmp_path / "pid").read_text())).children()
    try:
        with contextlib.closing(nodes):
            os.killpg(nodes.pids[0], signal.SIGKILL)
            wait_until(lambda: ("was started again" if restart_s < 1 else "has stopped") in "".join(said))
        wait_until(lambda: not is_running(first.pid))
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            first.kill()
