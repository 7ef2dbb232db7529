"""A caller that reaches only the head."""

import asyncio
import operator
import os
import secrets
import socket
import ssl
import subprocess
import time
import types

import numpy as np
import pytest

import treefold
from testbed.cluster import BedCluster
from tests.memory.gauge import wait_until
from tests.nodes import test_head
from tests.nodes.test_forwarded_addresses import Forwarder
from tests.nodes.test_head import start  # noqa: F401 (a fixture)
from tests.sharing.gates import Gates
from treefold._driver import links
from treefold._driver.dialling import find_way
from treefold._engine.core.job.link_watch import LinkWatch
from treefold._engine.node.gateway import _Pair
from treefold._engine.wire.handshake import Connection, NotForwarded, credentials, dial
from treefold._launch.key import find_key

NODES, HEAD = [1, 2, 3, 4], 5
MODEL_BYTES, IMAGE_BYTES = 24_000_000, 8_000_000


def behind_a_head(testbed, folder, hosts=NODES):
    bed = testbed(6)
    for host in hosts:
        bed.cut(0, host)
    return bed, BedCluster(bed, folder, hosts=hosts, head=HEAD)


def migrate(cluster, gates):
    model = np.random.default_rng().integers(256, size=MODEL_BYTES, dtype=np.uint8)

    def image(shot):
        return np.sqrt(model[shot : shot + IMAGE_BYTES // 8] + 0.5)

    total = cluster.map_reduce(lambda shot: image(gates.enter(shot)), operator.add, range(16))
    assert total.tobytes() == treefold.serial_map_reduce(image, operator.add, range(16)).tobytes()
    return sorted(node.outcome for node in cluster.last_report.nodes)


def blame_no_link():
    """A relay that lacks a core for 0.3 s looks slow, and the caller then rightly feeds another node in its place."""
    measure = LinkWatch.culprits
    LinkWatch.culprits = lambda *arguments: measure(*arguments) & set()


def test_it_uses_every_node_and_the_model_and_the_image_cross_its_link_once(testbed, tmp_path):
    (bed, cluster), gates = behind_a_head(testbed, tmp_path), Gates(tmp_path)
    cluster.driver.run(blame_no_link)
    job = cluster.submit(migrate, gates)
    wait_until(lambda: len(gates.arrived()) == len(NODES))
    gates.open_all()
    assert job.result() == ["ok"] * len(NODES)
    received, sent = bed.bytes(0)
    assert MODEL_BYTES < sent < 1.1 * MODEL_BYTES and received < 1.2 * IMAGE_BYTES
    assert "jobs go without" not in cluster.driver.log.read_text()


def test_its_job_outlives_a_node_and_a_restart_of_the_head(testbed, tmp_path):
    (bed, cluster), gates = behind_a_head(testbed, tmp_path, [1, 2]), Gates(tmp_path)
    job = cluster.submit(migrate, gates)
    wait_until(lambda: len(gates.arrived()) == 2)
    bed.kill(1)
    wait_until(lambda: "it stopped or restarted" in cluster.driver.log.read_text())
    bed.kill(HEAD)
    gates.open_all()
    cluster.start_node(HEAD, workers=0)
    assert job.result() == ["lost", "ok"]


@pytest.mark.parametrize("packets", ["meta l4proto tcp", "tcp flags == syn"], ids=["all connections", "new ones"])
@pytest.mark.usefixtures("usual_patience")
def test_a_job_goes_on_through_the_head_once_a_firewall_refuses_the_direct_way(testbed, tmp_path, packets):
    bed, gates = testbed(3), Gates(tmp_path)
    job = BedCluster(bed, tmp_path, hosts=[1], head=2).submit(migrate, gates)
    wait_until(gates.arrived)
    rule = f"type filter hook input priority 0; ip saddr {bed.address(0)} {packets} reject with tcp reset;"
    subprocess.run(bed.command(1, ["nft", f"table inet wall {{ chain in {{ {rule} }}; }}"]), check=True)
    gates.open_all()
    assert job.result() == ["ok"]


def test_a_head_that_was_last_reached_through_another_is_reached_by_its_tunnel_again(start, monkeypatch):  # noqa: F811
    def from_a_laptop(address, *arguments, gateway="", **options):
        if not gateway and address not in tunnels:
            raise ConnectionRefusedError if address == to_second.address else TimeoutError
        return dial(address, *arguments, gateway=gateway, **options)

    first = start()
    with monkeypatch.context() as patch:
        patch.setattr(
            test_head, "TREEFOLD", ["sh", "-c", f'exec "$@" --join={first.address}', "sh", *test_head.TREEFOLD]
        )
        second = start()
    start(types.SimpleNamespace(address=f"{first.address},{second.address}"))
    monkeypatch.setattr(links, "dial_as_driver", from_a_laptop)
    with Forwarder([first]) as to_first, Forwarder([second]) as to_second:
        tunnels = {to_first.address}
        with treefold.Cluster([to_first.address, to_second.address], min_nodes=1) as cluster:
            wait_until(lambda: sum(row.get("workers") == 0 for row in cluster.status()) == 2)
            tunnels.add(to_second.address)
            first.kill(), first.wait()
            assert cluster.map_reduce(abs, operator.add, range(4)) == 6


def test_its_persisted_values_outlast_a_restart_of_the_head(start, monkeypatch, tmp_path):  # noqa: F811
    def from_a_laptop(address, *arguments, gateway="", **options):
        if not gateway and address != head.address:
            raise TimeoutError
        return dial(address, *arguments, gateway=gateway, **options)

    node, gates = start(head := start()), Gates(tmp_path)
    monkeypatch.setattr(links, "dial_as_driver", from_a_laptop)
    with treefold.Cluster(head.address, min_nodes=1) as cluster:
        expected = [*(values := cluster.persist(lambda _: secrets.token_hex(), range(4)))]
        job = cluster.submit(lambda row: [gates.enter(row[1]), row[0]][1:], operator.add, values.zip(range(4)))
        wait_until(gates.arrived)
        head.kill(), head.wait()
        wait_until(lambda: "lost its caller" in test_head.command("status", node.address))
        gates.open_all()
        start(listen=head.address)
        assert job.result() == [*values] == expected


@pytest.mark.parametrize("is_behind_it", [False, True], ids=["a direct caller", "one behind the head"])
def test_a_dead_node_is_seldom_dialled_through_the_head(start, monkeypatch, is_behind_it):  # noqa: F811
    def noting_refusals(address, *arguments, gateway="", **options):
        if is_behind_it and not gateway and address != head.address:
            raise TimeoutError
        try:
            return dial(address, *arguments, gateway=gateway, **options)
        except ConnectionRefusedError:
            refused_at[bool(gateway)].append(time.monotonic())
            raise

    node, refused_at = start(head := start()), {False: [], True: []}
    monkeypatch.setattr(links, "dial_as_driver", noting_refusals)
    with treefold.Cluster(head.address, min_nodes=1) as cluster:
        node.kill(), node.wait()
        killed_at = time.monotonic()
        wait_until(lambda: len(refused_at[True]) >= 3 or len(refused_at[False]) >= 6)
        assert refused_at[True][2] > killed_at + 1.5 if is_behind_it else len(refused_at[True]) <= 1
        start(head, listen=node.address)
        assert cluster.map_reduce(abs, operator.add, range(4)) == 6


def test_a_head_keeps_the_bytes_of_slow_readers_apart_and_passes_on_the_end():
    async def through_a_pair(data):
        (writer, caller), (node, reader) = socket.socketpair(), socket.socketpair()
        node.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        _Pair(caller, node)
        with writer, reader, reader.makefile("rb") as stream:
            read = asyncio.create_task(asyncio.to_thread(stream.read))
            await asyncio.to_thread(writer.sendall, data)
            writer.shutdown(socket.SHUT_WR)
            return await read == data and caller.fileno() == node.fileno() == -1

    async def two_at_once():
        return await asyncio.gather(*(through_a_pair(os.urandom(2_000_000)) for _ in range(2)))

    assert asyncio.run(two_at_once()) == [True, True]


def test_a_node_is_drained_through_the_head(testbed, tmp_path):
    bed, cluster = behind_a_head(testbed, tmp_path, [1])
    variables = os.environ | cluster.env | {"TREEFOLD_CLUSTER": cluster.address(HEAD)}
    subprocess.run(bed.command(0, [*test_head.TREEFOLD, "drain", cluster.address(1)]), env=variables, check=True)
    assert cluster.processes[1].wait() == 0


def test_a_head_forwards_only_for_holders_of_the_key_and_only_to_members(start):  # noqa: F811
    head, keys = start(), credentials(find_key())
    node, other = start(head), start(head)
    connection, welcome = dial(node.address, keys, "pull", 10, gateway=head.address)
    connection.socket.close()
    assert (welcome.address, welcome.workers) == (node.address, 1)
    with pytest.raises(NotForwarded):
        dial(node.address, keys, "pull", 10, gateway=other.address)

    with socket.create_server(("127.0.0.1", 0)) as stranger:
        with pytest.raises(NotForwarded, match="no member"):
            dial(f"127.0.0.1:{stranger.getsockname()[1]}", keys, "pull", 10, gateway=head.address)
        stranger.setblocking(False)
        with pytest.raises(BlockingIOError):
            stranger.accept()

    wrong = credentials(secrets.token_hex(32))
    wrong.client.verify_mode = ssl.CERT_NONE  # or it would be the caller that refuses the head
    with pytest.raises(NotForwarded):
        dial(node.address, wrong, "pull", 10, gateway=head.address)


def test_a_head_behind_a_tunnel_is_not_taken_for_two_nodes(start):  # noqa: F811
    head = start()
    with Forwarder([head]) as tunnel, treefold.Cluster(tunnel.address) as cluster:
        node = start(head)
        assert cluster.map_reduce(abs, operator.add, range(4)) == 6
        assert {row["address"]: row["workers"] for row in cluster.status()} == {head.address: 0, node.address: 1}


@pytest.mark.parametrize(
    ("last", "outcomes", "expected"),
    [
        (None, [None], ""),
        (None, [TimeoutError, None], "head"),
        (None, [ConnectionRefusedError, None], "head"),  # a firewall's refusal
        (None, [TimeoutError, NotForwarded, None], ""),
        ("", [ConnectionRefusedError, ConnectionRefusedError], ConnectionRefusedError),
        ("", [ConnectionRefusedError, NotForwarded, ConnectionRefusedError], ConnectionRefusedError),
        ("", [ConnectionRefusedError, None, ConnectionRefusedError], "head"),
        ("", [TimeoutError, None, None], ""),  # The node was away, and came back during the second try.
        ("", [TimeoutError, None, TimeoutError], "head"),
        ("head", [TimeoutError, ConnectionRefusedError], ConnectionRefusedError),
        ("head", [ConnectionRefusedError, NotForwarded, ConnectionRefusedError], NotForwarded),
    ],
)
def test_which_way_is_taken_and_which_refusals_count(last, outcomes, expected):
    def dial_by(gateway, timeout_s):
        if error := outcomes.pop(0):
            raise error
        return Connection(unused, None, None), None

    with socket.socket() as unused:
        try:
            found = find_way(dial_by, ["head"], last, 1, 2)[2]
        except OSError as error:
            found = type(error)
    assert (found, outcomes) == (expected, [])
