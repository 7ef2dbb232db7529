"""A node with no workers keeps a cluster together while its other nodes come and go."""

import contextlib
import operator
import secrets
import signal
import subprocess
import sys
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import treefold
from tests.deadlines import PUT_OFF_S, restoring_at
from tests.memory.gauge import wait_until
from tests.sharing.gates import Gates
from treefold._driver import links
from treefold._engine.core import hope

TREEFOLD = [sys.executable, "-m", "treefold"]


@pytest.fixture
def start(monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))

    def start(head=None, listen="127.0.0.1:0", memory="1GB"):
        options = ["--workers=1", f"--memory={memory}", f"--join={head.address}"] if head else ["--workers=0"]
        command = [*TREEFOLD, "node", f"--listen={listen}", *options]
        node = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(node.kill)
        node.address = node.stdout.readline().split()[-1]
        return node

    with contextlib.ExitStack() as stack:
        yield start


def command(*words):
    return subprocess.run([*TREEFOLD, *words], capture_output=True, text=True, check=True).stdout


def calls(cluster):
    return [call for row in cluster.status() for call in row.get("calls", ())]


def wait_until_no_node_is_left(cluster):
    wait_until(lambda: not cluster._session.links.by_node)


def test_a_job_waits_for_its_first_node_and_outlasts_the_loss_of_all(start, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(hope, "NO_NODES_S", 0.1)
    head, gates = start(), Gates(tmp_path)
    with treefold.Cluster(head.address) as cluster:
        job = cluster.submit(lambda item: 0.1 * gates.enter(item), operator.add, range(12), name="line 7")
        wait_until(lambda: "nodes to join the cluster" in repr(job) and "only its head" in caplog.text)
        shown = command("status", head.address)
        assert "line 7" in shown and "waiting for nodes" in shown and f"The head is at {head.address}" in shown
        first = start(head)
        wait_until(gates.arrived)
        first.kill()
        wait_until_no_node_is_left(cluster)
        gates.open_all()
        start(head), start(head)
        assert job.result() == treefold.serial_map_reduce(lambda item: 0.1 * item, operator.add, range(12))
        assert head.address not in {node.address for node in job.report.nodes}
        wait_until(lambda: not calls(cluster))


def test_a_waiting_job_times_out_or_is_cancelled(start, tmp_path):
    head, watch = start(), restoring_at("nodes to join")
    with treefold.Cluster(head.address) as cluster:
        for options in ({}, {"checkpoint": tmp_path / "saves"}):
            with pytest.raises(treefold.JobTimeout, match="waiting for nodes to join the cluster"):
                cluster.map_reduce(abs, operator.add, range(4), progress=watch, timeout=PUT_OFF_S + 1, **options)
            job = cluster.submit(abs, operator.add, range(4), **options)
            wait_until(lambda: job.id in str(calls(cluster)))  # noqa: B023
            command("cancel", job.id, head.address)
            assert isinstance(job.exception(), treefold.JobCancelled)
    with pytest.raises(treefold.ClusterUnreachable, match="only 0 of 1 nodes"):
        treefold.Cluster(head.address, min_nodes=1, connect_timeout=1)


@pytest.mark.parametrize(
    ("number", "restart_s", "error"),
    [
        (signal.SIGKILL, 0, treefold.NoNodesLeft),
        (signal.SIGKILL, 120, treefold.JobTimeout),
        (signal.SIGSTOP, 0, treefold.JobTimeout),
    ],
)
@pytest.mark.usefixtures("usual_patience")
def test_a_job_waits_for_its_head_until_that_has_long_refused(start, monkeypatch, number, restart_s, error):
    monkeypatch.setattr(hope, "NO_NODES_S", 0.1)
    monkeypatch.setattr(hope, "MOST_PATIENCE_S", 0.1)
    monkeypatch.setattr(links, "ABSENCE_S", 3.0)
    monkeypatch.setattr(links, "HEAD_RESTART_S", restart_s)
    head, warnings = start(), []
    with treefold.Cluster(head.address) as cluster:
        monkeypatch.setattr(cluster._session, "warn", warnings.append)
        job = cluster.submit(abs, operator.add, range(4))
        wait_until(lambda: calls(cluster))
        head.send_signal(number)
        if error is treefold.NoNodesLeft:
            assert isinstance(job.exception(), error)
        else:
            wait_until(lambda: "The call waits for one" in str(warnings))
            with pytest.raises(error, match="waiting for a node to answer"):
                cluster.map_reduce(abs, operator.add, range(4), timeout=1)
            assert job.cancel()


def test_inputs_are_refused_when_the_first_node_arrives_and_then_by_the_sizes_seen(start):
    head, model = start(), np.zeros(400_000_000, np.uint8)
    with treefold.Cluster(head.address) as cluster, ThreadPoolExecutor() as threads:
        call = threads.submit(cluster.map_reduce, lambda item: model[item], max, range(4))
        wait_until(lambda: calls(cluster))
        node = start(head, memory="400MB")
        assert isinstance(call.exception(), treefold.InputTooLarge)
        command("drain", node.address)
    with treefold.Cluster(head.address) as cluster, pytest.raises(treefold.InputTooLarge, match="out of 400 MB"):
        cluster.map_reduce(lambda item: model[item], max, range(4))


def test_a_memory_map_that_fits_no_node_travels_as_its_path_although_none_had_joined(start, tmp_path):
    np.memmap(tmp_path / "traces", np.uint8, "w+", shape=500_000_000)[:4] = 1, 2, 3, 4
    head, traces = start(), np.memmap(tmp_path / "traces", mode="r")
    with treefold.Cluster(head.address) as cluster, ThreadPoolExecutor() as threads:
        call = threads.submit(cluster.map_reduce, lambda item: int(traces[item]), operator.add, range(4))
        wait_until(lambda: calls(cluster))
        start(head, memory="400MB")
        assert call.result() == 10


SAVES = """
import operator, pathlib, sys, treefold

def fn(item):
    print("mapped")
    return item * int(pathlib.Path("scale").read_text())

print(treefold.map_reduce(fn, operator.add, range(8), cluster=sys.argv[1], checkpoint="saves"))
print(treefold.last_report().items_resumed)
"""


def test_a_checkpoint_resumes_on_a_cluster_that_has_no_node_yet(start, tmp_path):
    head, printed = start(), []
    (tmp_path / "scale").write_text("3")
    (tmp_path / "script.py").write_text(SAVES)
    with treefold.Cluster(head.address) as watcher:
        for _ in range(2):
            script = [sys.executable, "script.py", head.address]
            with subprocess.Popen(script, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as caller:
                wait_until(lambda: calls(watcher))
                node = start(head)
                printed.append(caller.stdout.read())
            node.kill()
            wait_until(lambda: not calls(watcher))
    assert printed == ["mapped\n" * 8 + f"84\n{resumed}\n" for resumed in (0, 8)]


def test_losing_the_head_costs_a_job_nothing_and_a_new_one_takes_its_place(start, tmp_path, caplog):
    head, gates = start(), Gates(tmp_path)
    start(head), start(head)
    with treefold.Cluster(head.address, min_nodes=2) as cluster:
        job = cluster.submit(gates.enter, operator.add, range(12))
        wait_until(lambda: len(gates.arrived()) == 2)
        head.kill()
        head.wait()
        gates.open_all()
        assert job.result() == 66
        assert [node.outcome for node in job.report.nodes] == ["ok", "ok"] and "lost node" not in caplog.text
    head = start(listen=head.address)
    treefold.Cluster(head.address, min_nodes=2).close()
    command("drain", head.address)
    assert head.wait() == 0


def test_drain_does_not_succeed_if_it_names_no_node(start, monkeypatch):
    monkeypatch.setenv("TREEFOLD_CLUSTER", start().address)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        command("drain", "")
    assert "name a node" in failure.value.stderr


def test_either_of_two_heads_will_do(start):
    first, second = start(), start()
    both = types.SimpleNamespace(address=f"{first.address},{second.address}")
    with treefold.Cluster(both.address) as cluster:
        job = cluster.submit(abs, operator.add, range(4))
        first.kill()
        start(both)
        assert job.result() == 6


def test_a_leaving_node_hands_its_persisted_values_to_one_that_the_caller_has_yet_to_meet(start, monkeypatch):
    old, is_leaving = start(head := start()), []
    with treefold.Cluster(head.address, min_nodes=1) as cluster:
        expected = [*(values := cluster.persist(lambda _: secrets.token_hex(), range(4)))]
        heard = (custody := cluster._session.custody).heard
        with monkeypatch.context() as patch:
            patch.setattr(links.Links, "ask_for_members", lambda _: None)
            patch.setattr(custody, "heard", lambda node, it: (heard(node, it), is_leaving.append(it.is_leaving)))
            start(head)
            old.terminate()
            wait_until(lambda: any(is_leaving))
        old.wait()
        assert [*values] == expected
