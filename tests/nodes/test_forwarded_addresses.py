"""An address that leads to a node through a forwarder, or to each of several nodes in turn."""

import contextlib
import itertools
import operator
import random
import socket
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

import treefold
from tests.memory.gauge import meet_all_nodes, wait_until
from tests.nodes.test_head import command
from tests.nodes.test_membership import answering, start, wait_until_listed  # noqa: F401 (a fixture)
from tests.sharing.gates import Gates
from treefold._driver import links
from treefold._engine.wire.addresses import split_address


class Forwarder(contextlib.ExitStack):
    """Like `ssh -L`, it accepts a connection even if the node refuses it."""

    def __init__(self, nodes):
        super().__init__()
        self._server, self._ends = self.enter_context(socket.create_server(("127.0.0.1", 0))), []
        self.address = f"127.0.0.1:{self._server.getsockname()[1]}"
        self.callback(self._server.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=[itertools.cycle(nodes)], daemon=True).start()

    def break_connections(self):
        for end in self._ends.copy():
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _accept(self, nodes):
        with contextlib.suppress(OSError):
            for node in nodes:
                self._ends.append(near := self.enter_context(self._server.accept()[0]))
                try:
                    far = self.enter_context(socket.create_connection(split_address(node.address)))
                except OSError:
                    near.close()
                else:
                    for ends in ((near, far), (far, near)):
                        threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def nodes(start):  # noqa: F811
    first = start()
    others = [start(first) for _ in range(7)]
    for node in (first, *others):
        wait_until_listed(node, *others)
    return [first, *others]


def test_drain_through_a_forwarder_succeeds(start):  # noqa: F811
    node = start()
    with Forwarder([node]) as forwarder:
        assert subprocess.run([sys.executable, "-m", "treefold", "drain", forwarder.address]).returncode == 0
    assert node.wait() == 0


def test_a_balancer_costs_no_node(nodes):
    with Forwarder(nodes) as balancer, treefold.Cluster(balancer.address, min_nodes=len(nodes)) as cluster:
        model = np.arange(1_000_000.0)
        total = cluster.map_reduce(lambda item: model * item, operator.add, range(16), rebalance=False)
        assert np.array_equal(total, model * 120)
        assert [node.outcome for node in cluster.last_report.nodes] == ["ok"] * len(nodes)


def test_a_node_is_not_taken_for_dead_when_a_balancer_leads_to_another(nodes, tmp_path):
    def wait(item):
        (tmp_path / str(item)).touch(exist_ok=False)
        while not (tmp_path / "go").exists():
            time.sleep(0.02)
        return item

    with Forwarder(nodes) as balancer, treefold.Cluster(balancer.address, min_nodes=len(nodes)) as cluster:
        meet_all_nodes(cluster)
        job = cluster.submit(wait, operator.add, range(len(nodes)), rebalance=False)
        wait_until(lambda: len([*tmp_path.iterdir()]) == len(nodes))
        balancer.break_connections()
        wait_until(lambda: answering(cluster) == {node.address for node in nodes})
        (tmp_path / "go").touch()
        assert job.result() == 28
        assert [node.outcome for node in job.report.nodes] == ["ok"] * len(nodes)


def test_a_second_address_of_a_node_does_not_keep_breaking_its_connection(start, monkeypatch):  # noqa: F811
    def dial_and_note(*args, **options):
        dialled_at.append(time.monotonic())
        return dial(*args, **options)

    dialled_at, dial, node = [], links.dial_as_driver, start()
    monkeypatch.setattr(links, "dial_as_driver", dial_and_note)
    with Forwarder([node]) as forwarder, treefold.Cluster([node.address, forwarder.address]) as cluster:
        forwarder.break_connections()
        wait_until(lambda: time.monotonic() > dialled_at[-1] + 3 * links.REDIAL_S)
        assert answering(cluster) == {node.address}


def test_irreplaceable_values_outlast_a_break_of_the_callers_connection(start, monkeypatch, tmp_path):  # noqa: F811
    def unreachable(*_, **__):
        raise TimeoutError

    node, gates = start(), Gates(tmp_path)
    with treefold.Cluster(node.address) as cluster:
        expected = [*(values := cluster.persist(lambda _: random.Random(), range(2)))]
        job = cluster.submit(gates.enter, max, [0])  # Its end shows that the node has given the caller up.
        wait_until(gates.arrived)
        with monkeypatch.context() as patch:
            patch.setattr(links, "dial_as_driver", unreachable)
            cluster._loop.call(lambda: [link.control.abort() for link in cluster._session.links.connected()])
            wait_until(lambda: "lost its caller" in command("status", node.address))
        gates.open_all()
        assert job.result() == 0
        assert [each.getstate() for each in values] == [each.getstate() for each in expected]
