"""A section sees only its own items fail, so it cannot tell a bad item from an outage by their number."""

import contextlib
import operator
import os
import signal
import time

import psutil
import pytest

import treefold
from tests.memory.gauge import WatchedNode, wait_until
from treefold._driver import node_states
from treefold._engine.core import hope
from treefold._stores.checkpoint.script import script


def test_an_outage_that_strikes_one_item_of_a_section_earns_no_stand_in(tmp_path):
    def fn(item):
        if item == 7 and (crashes := len([*tmp_path.glob("crash*")])) < 2:
            (tmp_path / f"crash{crashes}").touch()
            os._exit(3)
        return 1

    options = {"on_error": lambda *_: 0, "retries": 1, "checkpoint": tmp_path / "saved"}
    with treefold.Cluster.local(1, 1, "1GB") as cluster:
        assert cluster.map_reduce(fn, operator.add, range(8), **options) == 8


def test_a_fault_that_most_nodes_share_earns_no_stand_in(tmp_path):
    """The first four nodes that try such an item lack its mount."""

    def fn(item):
        if item % 32 == 20:
            node = psutil.Process().parent().ppid()
            for place in range(4):
                with contextlib.suppress(FileExistsError):
                    (tmp_path / f"sick{place}").symlink_to(str(node))
                if os.readlink(tmp_path / f"sick{place}") == str(node):
                    raise OSError("no mount")
        time.sleep(0.02)
        return 1

    with treefold.Cluster.local(5, 1, "1GB") as cluster:
        options = {"on_error": lambda *_: 0, "checkpoint": tmp_path / "saved"}
        assert cluster.map_reduce(fn, operator.add, range(320), **options) == 320


@pytest.mark.filterwarnings("ignore:on_error gave")
@pytest.mark.parametrize(("nodes", "memory", "flaky"), [(4, "10MB", None), (3, "1.2GB", 1)], ids=["core", "memory"])
def test_a_bad_item_does_not_wait_for_a_node_that_another_job_has(tmp_path, nodes, memory, flaky):
    def occupy(_):
        (tmp_path / "begun").touch()
        time.sleep(3600)

    def fn(item):
        if item == flaky and not (tmp_path / "failed").exists():
            (tmp_path / "failed").touch()
            raise OSError("stale file handle")
        if item == 190:
            raise FileNotFoundError(item)
        time.sleep(0.02)
        return 1

    with treefold.Cluster.local(nodes, 1, "2GB") as cluster:
        other = cluster.submit(occupy, operator.add, [0], memory_per_item=memory, speculate=False)
        wait_until((tmp_path / "begun").exists)
        options = {"on_error": lambda *_: 0, "checkpoint": tmp_path / "saved", "memory_per_item": memory}
        assert cluster.map_reduce(fn, operator.add, range(200), timeout=100, **options) == 199
        other.cancel()


@pytest.mark.parametrize(
    ("fault", "error"), [(signal.SIGSTOP, treefold.JobTimeout), (signal.SIGKILL, treefold.NoNodesLeft)]
)
def test_a_resuming_call_gives_up_on_nodes_that_have_gone_and_not_on_silent_ones(
    tmp_path, monkeypatch, fault, error, usual_patience
):
    def call(**options):
        return node.cluster.map_reduce(
            lambda item: item * int(gain.read_text()), operator.add, range(4), checkpoint=tmp_path / "saved", **options
        )

    (gain := tmp_path / "gain").write_text("2")
    with WatchedNode(workers=1) as node:
        assert call() == 12
        script.finished.clear()  # as in a new process
        os.kill(node.pid, fault)
        try:
            monkeypatch.setattr(node_states, "ABSENCE_S", 0.2)
            monkeypatch.setattr(hope, "NO_NODES_S", 2.0 if fault == signal.SIGSTOP else 0.5)
            with pytest.raises(error):
                call(timeout=6 if fault == signal.SIGSTOP else 60)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node.pid, signal.SIGCONT)


def test_a_resuming_call_turns_from_a_paused_node_to_another_for_a_digest(tmp_path, monkeypatch, usual_patience):
    def fn(item):
        return (tmp_path / f"out{item}").write_text("image")

    others = {*psutil.Process().children()}
    with treefold.Cluster.local(2, 1, "1GB") as cluster:
        port = int(next(iter(cluster._session.links.connected())).dialled.rpartition(":")[2])
        nodes = {*psutil.Process().children()} - others
        (first,) = {
            it for it in nodes for each in it.net_connections() if (each.status, each.laddr.port) == ("LISTEN", port)
        }
        cluster.map_reduce(fn, operator.add, range(4), checkpoint=tmp_path / "saved")
        script.forget()
        os.utime(tmp_path / "out3", (1, 1))
        monkeypatch.setattr(node_states, "ABSENCE_S", 2.0)
        first.suspend()
        try:
            assert cluster.map_reduce(fn, operator.add, range(4), checkpoint=tmp_path / "saved") == 20
        finally:
            first.resume()
        assert cluster.last_report.items_resumed == 4
