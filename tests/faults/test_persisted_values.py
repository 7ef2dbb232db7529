"""Persisted values outlast their nodes. Each fault strikes between calls, or while every worker waits at a gate."""

import contextlib
import importlib
import operator
import os
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest

import treefold
from tests.answers.test_imap import wait_until
from tests.answers.test_persist import held, record
from treefold._launch.local import LocalNodes
from treefold._report.status import format_status

KEY, SHOTS = "k" * 64, 12


@pytest.fixture
def nodes():
    with contextlib.closing(LocalNodes(3, 1, "2GB", KEY)) as started:
        yield started


@pytest.fixture
def cluster(nodes):
    with treefold.Cluster(nodes.address, min_nodes=3, key=KEY) as cluster:
        yield cluster


def holders(cluster):
    """The processes of the nodes that have values, those with the most first."""
    ports = {}
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error):  # It has been killed.
            ports |= {each.laddr.port: child for each in child.net_connections() if each.status == psutil.CONN_LISTEN}
    rows = sorted(
        (row for row in cluster.status() if row.get("persisted")), key=lambda row: -row["persisted"][0]["values"]
    )
    return [ports[int(row["address"].rpartition(":")[2])] for row in rows]


def has_ended(process):
    return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE


def total(cluster, items):
    return cluster.map_reduce(lambda it: it, operator.add, items).tobytes()


def serial_total(values):
    return treefold.serial_map_reduce(lambda it: it, operator.add, values).tobytes()


def test_one_survivor_finishes_a_chain_from_the_inputs_as_they_were(cluster):
    model, weights = record(99), [*map(record, range(SHOTS))]
    values, expected = cluster.persist(record, range(SHOTS)), [*map(record, range(SHOTS))]
    for step in range(12):
        with values as earlier:
            values = cluster.persist(lambda row: row[0] * model + row[1], earlier.zip(weights))  # noqa: B023
        expected = [value * model + weight for value, weight in zip(expected, weights, strict=True)]
        model *= 1.1
        weights[step] += 1
        if step in (1, 9):
            holders(cluster)[0].kill()
    assert total(cluster, values) == serial_total(expected)
    assert sum("persisted" in row for row in cluster.status()) == 1


def test_a_repair_has_the_globals_and_modules_that_workers_had_asked_for(cluster, tmp_path, monkeypatch):
    (tmp_path / "late_gain.py").write_text("GAIN = 2")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(globals(), "late_model", model := np.ones(300))
    names = "late_model", "late_gain"
    values = cluster.persist(lambda it: it * globals()[names[0]] * importlib.import_module(names[1]).GAIN, [3])
    model += 1
    (tmp_path / "late_gain.py").write_text("GAIN = 10")
    for node in holders(cluster):
        node.kill()
    assert (values[0] == 6).all()


def test_a_kill_while_a_call_reads_them(cluster, tmp_path):
    records, gate = cluster.persist(record, range(SHOTS)), tmp_path / "gate"

    def wait(it):
        (tmp_path / "begun").touch()
        wait_until(gate.exists)
        return it

    job = cluster.submit(wait, operator.add, records)
    wait_until((tmp_path / "begun").exists)
    holders(cluster)[0].kill()
    records.release()
    gate.touch()
    assert job.result().tobytes() == serial_total(map(record, range(SHOTS)))


def test_a_paused_node_holds_up_neither_a_call_nor_a_loop(cluster):
    first, second = (cluster.persist(record, range(SHOTS)) for _ in range(2))
    (paused := holders(cluster)[0]).suspend()
    try:
        assert np.array_equal([*first], [*map(record, range(SHOTS))])
        assert total(cluster, second) == serial_total(map(record, range(SHOTS)))
    finally:
        paused.resume()
    assert total(cluster, first) == serial_total(map(record, range(SHOTS)))


def test_a_value_that_comes_out_otherwise_fails_the_call_by_name(cluster, tmp_path):
    (path := tmp_path / "gain").write_text("2")
    with cluster.persist(lambda shot: shot + int(path.read_text()), [5], name="gains") as gains:
        doubled = cluster.persist(lambda gain: 2 * gain, gains, name="doubled")
    path.write_text("3")
    for node in holders(cluster):
        node.kill()
    for use in (sum, lambda items: cluster.map_reduce(abs, operator.add, items)):
        with pytest.raises(treefold.InputChanged, match=r"persist\(doubled\) were lost.*persist\(gains\) now gives"):
            use(doubled)
    path.write_text("2")
    assert [*doubled] == [14]
    wait_until(lambda: "repair of gains" in format_status(cluster.status()))


def test_a_leaving_node_hands_them_over(cluster, tmp_path):
    (path := tmp_path / "only at first").touch()
    records = cluster.persist(lambda shot: record(shot + path.stat().st_size), range(SHOTS))
    path.unlink()
    for _ in range(2):
        (leaving := holders(cluster)[0]).send_signal(signal.SIGTERM)
        wait_until(lambda: has_ended(leaving))
    assert total(cluster, records) == serial_total(map(record, range(SHOTS)))


def test_the_callers_death_frees_them(nodes, cluster):
    script = (
        "import os, sys, treefold\n"
        f"values = treefold.persist(str, range(10), cluster=treefold.Cluster({nodes.address!r}, key={KEY!r}))\n"
        "print(flush=True)\n"
        "sys.stdin.read()"
    )
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        caller.stdout.readline()
        assert held(cluster) >= 10
        os.kill(caller.pid, signal.SIGKILL)
    wait_until(lambda: not held(cluster))
