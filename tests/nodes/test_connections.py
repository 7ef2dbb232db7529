"""What callers and nodes hold open, whom they remember, and what they say of those that they cannot reach."""

import contextlib
import operator
import os
import secrets
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import treefold
from tests.memory.gauge import AlteredNode, WatchedNode, wait_until
from treefold._driver import links
from treefold._engine.core.messages import Peer
from treefold._engine.core.timings import QUESTION_S
from treefold._engine.wire.handshake import credentials
from treefold._engine.wire.pool import dial_node
from treefold._engine.wire.protocol import Register


def add_images(cluster):
    model = np.arange(500_000.0)
    assert np.array_equal(cluster.map_reduce(lambda i: model * i, operator.add, range(4), timeout=60), model * 6)


def list_as_member(node, address):
    with contextlib.closing(dial_node(Peer("", node.address), credentials(node.key), 60)) as channel:
        channel.send(Register(address, 0))
        assert address in channel.receive().addresses


@contextlib.contextmanager
def joined_node(key, seed, listen="127.0.0.1:0"):
    command = [sys.executable, "-m", "treefold", "node", "--listen", listen, "--workers", "1", "--join", seed]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=os.environ | {"TREEFOLD_KEY": key}, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def free_address():
    """A closed connection lingers on its port for a minute, so the kernel gives that to no other test."""
    with socket.create_server(("127.0.0.1", 0)) as probe, socket.create_connection(probe.getsockname()):
        probe.accept()[0].close()
        return f"127.0.0.1:{probe.getsockname()[1]}"


def test_an_idle_caller_costs_a_node_one_connection_and_no_thread():
    def connections():
        return sum(each.status == "ESTABLISHED" for each in psutil.Process(node.pid).net_connections())

    with WatchedNode(workers=2) as node, contextlib.ExitStack() as stack:
        threads = node.threads()
        callers = [stack.enter_context(node.connect()) for _ in range(6)]
        for caller in callers:
            add_images(caller)
        wait_until(lambda: node.threads() <= threads)
        assert connections() > 1 + len(callers)  # so those had no threads
        wait_until(lambda: connections() == 1 + len(callers))
        add_images(callers[0])


@pytest.mark.usefixtures("usual_patience")
def test_a_node_whose_loop_is_held_up_by_a_burst_of_work_is_not_taken_for_silent():
    code = """
import time
from treefold._engine.core.messages import Admit
from treefold._engine.node.runtime import Runtime
heard = Runtime.heard
Runtime.heard = lambda self, driver, said: time.sleep(3 * isinstance(said, Admit)) or heard(self, driver, said)
"""
    with AlteredNode(code) as node:
        add_images(node.cluster)
        assert [each.note for each in node.cluster.last_report.nodes] == [""]


@pytest.mark.usefixtures("usual_patience")
def test_a_node_whose_loop_is_stuck_for_good_holds_up_only_one_job():
    code = """
from treefold._engine.node.runtime import Runtime
heard = Runtime.heard
def hear_until_given_items(self, driver, said):
    if getattr(said, "wanted", None):
        threading.Event().wait()
    heard(self, driver, said)
Runtime.heard = hear_until_given_items
"""
    stuck = AlteredNode(code)
    with contextlib.ExitStack() as stack:
        stack.callback(WatchedNode.__exit__, stuck)
        stack.callback(os.kill, stuck.pid, signal.SIGKILL)
        stack.enter_context(joined_node(stuck.key, stuck.address))
        cluster = stack.enter_context(treefold.Cluster(stuck.address, key=stuck.key, min_nodes=2))
        add_images(cluster)
        assert [node.address for node in cluster.last_report.nodes if node.outcome == "lost"] == [stuck.address]
        add_images(cluster)
        (lost,) = (node for node in cluster.last_report.nodes if node.outcome == "lost")
        assert {activity.kind for activity in lost.timeline} == {"silent"}


def test_a_fork_does_not_keep_a_dead_callers_connections_open():
    program = """
import operator, os, signal, sys, numpy as np, treefold
cluster = treefold.Cluster(sys.argv[1], key=sys.argv[2])
cluster.map_reduce(lambda i: np.ones(500_000), operator.add, range(4))
if child := os.fork():
    print(child, cluster.map_reduce(abs, operator.add, range(5)), flush=True)
    os.kill(os.getpid(), signal.SIGKILL)
signal.pause()
"""
    with WatchedNode(workers=1) as node:
        command = [sys.executable, "-c", program, node.address, node.key]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as caller:
            child, total = map(int, caller.stdout.readline().split())
        try:
            assert total == 10
            assert psutil.Process(child).net_connections() == []
        finally:
            os.kill(child, signal.SIGKILL)


def test_a_connected_caller_needs_no_name_server(monkeypatch):
    resolve = socket.getaddrinfo

    def only_numbers(host, *args):
        return resolve(host, *args, flags=socket.AI_NUMERICHOST)

    with (
        WatchedNode(workers=1) as node,
        treefold.Cluster(node.address.replace("127.0.0.1", "localhost"), key=node.key) as cluster,
    ):
        monkeypatch.setattr(socket, "getaddrinfo", only_numbers)
        add_images(cluster)
        for link in cluster._session.links.connected():
            cluster._loop.post(link.control.abort)
        add_images(cluster)


@pytest.mark.parametrize("is_listed_first", [True, False])
@pytest.mark.usefixtures("usual_patience")
def test_a_listed_node_that_does_not_answer_is_named_once(caplog, is_listed_first):
    with WatchedNode(workers=1) as node, socket.create_server(("127.0.0.1", 0)) as mute:
        address = f"127.0.0.1:{mute.getsockname()[1]}"
        if is_listed_first:
            node.cluster.close()
        list_as_member(node, address)
        with node.connect() if is_listed_first else node.cluster as cluster:
            wait_until(lambda: any(row.get("error", links.SILENCE) != links.SILENCE for row in cluster.status()))
            add_images(cluster)
        assert sum(address in record.getMessage() for record in caplog.records) == 1


@pytest.mark.parametrize("has_had_a_job", [True, False])
@pytest.mark.usefixtures("usual_patience")
def test_a_node_that_stays_silent_is_left_out_of_later_jobs_until_it_answers(monkeypatch, has_had_a_job):
    monkeypatch.setattr(links, "LEAVE_OUT_S", 2.0)

    def nodes_of_a_job():
        add_images(seed.cluster)
        return len(seed.cluster.last_report.nodes)

    with WatchedNode(workers=1) as seed, joined_node(seed.key, seed.address) as other:
        wait_until(lambda: len(seed.cluster._session.links.connected()) == 2)
        while has_had_a_job and not all(each.has_path for each in seed.cluster._session.links.connected()):
            add_images(seed.cluster)
        other.send_signal(signal.SIGSTOP)
        wait_until(lambda: nodes_of_a_job() == 1)
        other.send_signal(signal.SIGCONT)
        wait_until(lambda: nodes_of_a_job() == 2)


def test_status_waits_for_a_node_while_lag_explains_its_silence():
    with WatchedNode(workers=1) as node, ThreadPoolExecutor() as threads:
        os.kill(node.pid, signal.SIGSTOP)
        try:
            with pytest.raises(TimeoutError):
                (status := threads.submit(node.status)).result(3 * QUESTION_S)
        finally:
            os.kill(node.pid, signal.SIGCONT)
        assert status.result()["workers"] == 1


def test_a_node_says_when_it_cannot_reach_its_seed_and_when_it_can_again():
    key, seed = secrets.token_hex(32), free_address()
    with joined_node(key, seed) as node:
        assert f"cannot reach {seed}" in node.stderr.readline()
        with joined_node(key, seed, listen=seed):
            assert f"has reached {seed}" in node.stderr.readline()
