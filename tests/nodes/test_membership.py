"""A cluster stays whole, and its callers find it, whichever nodes go."""

import contextlib
import fcntl
import operator
import os
import secrets
import signal
import socket
import subprocess
import sys
import time

import msgspec
import pytest

import treefold
from tests.memory.gauge import wait_until
from tests.nodes.test_connections import free_address, joined_node
from treefold._driver import links
from treefold._engine.core.timings import REGISTER_S
from treefold._engine.node.membership import Membership
from treefold._engine.supervision.protocol import Fork
from treefold._engine.wire.protocol import Members, Register

NODE = [sys.executable, "-m", "treefold", "node", "--workers=1", "--memory=1GB"]


@pytest.fixture
def start(monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", key := secrets.token_hex(32))

    def start(seed=None, **options):
        node = stack.enter_context(joined_node(key, seed.address if seed else "", **options))
        node.address = node.stdout.readline().split()[-1]
        return node

    with contextlib.ExitStack() as stack:
        yield start


def wait_until_listed(node, *others):
    """By that node, to a new caller."""
    treefold.Cluster(node.address, min_nodes=len(others) + 1).close()


def answering(cluster):
    return {row["address"] for row in cluster.status() if "error" not in row}


def test_a_node_that_says_it_is_listening_is_known_to_its_seed(start):
    old = start()
    with treefold.Cluster(old.address) as cluster:
        for _ in range(6):
            new = start(old)
            old.terminate()
            old.wait()
            old = new
        assert cluster.map_reduce(abs, operator.add, range(4), timeout=30) == 6


def test_a_node_that_joins_one_whose_seed_is_gone_becomes_known_to_all(start):
    first = start()
    second, third = start(first), start(first)
    for node in (second, third):
        wait_until_listed(node, first, third)
    first.kill()
    new = start(second)
    wait_until_listed(new, second, third)
    second.kill()
    with treefold.Cluster(third.address) as cluster:
        wait_until(lambda: answering(cluster) == {third.address, new.address})


def test_a_seed_that_was_not_given_is_dropped_when_its_node_has_gone(start):
    first = start()
    second = start(first)
    wait_until_listed(second, first)
    third = start(second)
    wait_until_listed(first, second, third)
    for node in (first, second):
        node.kill()
    stays = start(listen=second.address)  # the seed that `third` was given
    wait_until_listed(stays, third)
    time.sleep(2 * REGISTER_S)  # for a refusal
    strangers = start(listen=first.address)
    time.sleep(2 * REGISTER_S)  # for a registration, which must not come
    with treefold.Cluster(strangers.address) as cluster:
        assert answering(cluster) == {strangers.address}


def test_a_leaving_node_tells_an_idle_caller_of_the_others(start, monkeypatch):
    old = start()
    with treefold.Cluster(old.address) as cluster:
        monkeypatch.setattr(cluster._session.links, "ask_for_members", lambda: None)  # as between two of its pings
        wait_until_listed(old, new := start(old))
        old.terminate()
        wait_until(lambda: answering(cluster) == {new.address})


@pytest.mark.parametrize("fate", ["comes back", "has died"])
@pytest.mark.usefixtures("usual_patience")
def test_a_job_learns_the_fate_of_a_node_that_new_jobs_go_without(start, monkeypatch, tmp_path, fate):
    def fn(item):
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return item

    monkeypatch.setattr(links, "LEAVE_OUT_S", 2.0)
    seed = start()
    other = start(seed)
    with treefold.Cluster(seed.address, min_nodes=2) as cluster:
        job, known = cluster.submit(fn, operator.add, range(8), timeout=200), cluster._session.links
        wait_until(lambda: cluster._session.runs)
        other.send_signal(signal.SIGSTOP)
        monkeypatch.setattr(known, "_learn", lambda members: None)  # as once its entry has expired
        wait_until(lambda: len(known.by_node) == 1)
        if fate == "comes back":
            seed.kill()
            other.send_signal(signal.SIGCONT)
        else:
            other.kill()
            (run,) = cluster._session.runs.values()
            wait_until(lambda: any("stopped" in each.reason for each in list(run.coordinator.members.values())))
        (tmp_path / "go").touch()
        assert job.result() == 28


@pytest.mark.usefixtures("usual_patience")
def test_status_lists_a_node_that_has_yet_to_answer(start):
    first, second = start(), start()
    second.send_signal(signal.SIGSTOP)
    with treefold.Cluster([first.address, second.address]) as cluster:
        assert {row["address"]: "error" in row for row in cluster.status()} == {
            first.address: False,
            second.address: True,
        }


def test_nodes_that_announce_one_address_have_a_row_each(monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))
    with contextlib.ExitStack() as stack:
        ports = [free_address() for _ in range(2)]
        for address in ports:
            node = subprocess.Popen([*NODE, "--listen", address, "--advertise", ports[0]], stdout=subprocess.PIPE)
            stack.callback(stack.enter_context(node).kill)
        assert answering(stack.enter_context(treefold.Cluster(ports, min_nodes=2))) == set(ports)


def test_a_node_that_only_its_own_machine_can_reach_does_not_join_another(testbed, monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))
    node = testbed(2).popen(0, [*NODE, "--join", "host1:7420"], stderr=subprocess.PIPE, text=True)
    assert "add --listen :7420" in node.communicate(timeout=60)[1] and node.returncode == 1


def test_a_node_is_found_at_its_new_address(testbed, monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))
    bed, caller = testbed(2), [sys.executable, "-c", "import treefold; treefold.Cluster('10.98.0.1', min_nodes=2)"]

    def shell(host, commands):
        assert bed.popen(host, ["sh", "-ec", commands]).wait() == 0

    inside = bed.popen(1, ["sh", "-c", "echo $$; exec sleep 300"], stdout=subprocess.PIPE)
    shell(0, f"ip link add lan type veth peer name lan netns {int(inside.stdout.readline())}")
    for host in (0, 1):
        shell(host, f"ip address add 10.98.0.{host + 1}/24 dev lan; ip link set lan up")
        bed.popen(host, [*NODE, "--listen=0.0.0.0:7420", "--join=10.98.0.1"], stdout=subprocess.PIPE).stdout.readline()
    assert bed.popen(0, caller).wait() == 0
    shell(1, "ip address flush dev lan; ip address add 10.98.0.3/24 dev lan")
    assert bed.popen(0, caller).wait() == 0


def test_a_node_whose_log_is_not_read_still_leaves(start):
    node = start()
    fcntl.fcntl(node.stderr, fcntl.F_SETPIPE_SZ, 4096)
    with treefold.Cluster(node.address) as cluster:
        for _ in range(100):
            cluster.map_reduce(abs, operator.add, [1])
    node.terminate()
    assert node.wait(60) == 0


def test_a_zygote_takes_orders_while_its_node_reads_nothing(tmp_path):
    ours, its = socket.socketpair(type=socket.SOCK_SEQPACKET)
    its.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)  # as hundreds of workers would fill it
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    ours.settimeout(60)
    command = [sys.executable, "-m", "treefold._worker.zygote", str(its.fileno()), tmp_path]
    with subprocess.Popen(command, pass_fds=[its.fileno()]), its, ours, open(os.devnull, "w") as nothing:
        for worker in range(40):
            socket.send_fds(ours, [msgspec.msgpack.encode(Fork(worker, []))], [nothing.fileno()] * 5)
        assert msgspec.msgpack.decode(ours.recv(256))


def test_a_new_member_hears_of_those_that_its_seed_only_knows_of():
    """Its seed may be lost before either has registered anywhere else."""
    seed = Membership(None, lambda _: None)
    seed.address, seed._lists = "second:1", {"first:1": Members(1, ["first:1", "second:1", "third:1"])}
    heard = seed.register(Register("new:1", 0))
    assert "third:1" in heard.addresses
    assert seed.register(Register("new:1", heard.checksum)).addresses == ["new:1", "second:1"]
