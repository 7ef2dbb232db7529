"""Crews, summaries and beats on real nodes."""

import math
import operator
import os
import signal
import time
from pathlib import Path

import pytest

import treefold
from treefold._driver import admission, shortcuts
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.crews import Crews

CALLER = os.getpid()


def node_of(_):
    """The worker's ancestor that this test has started."""
    pid = os.getpid()
    while (parent := int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])) != CALLER:
        pid = parent
    return pid


def fail(_):
    raise OSError("this node's disk has gone")


@pytest.mark.parametrize("harm", [fail, lambda node: os.kill(node, signal.SIGKILL)], ids=["sick", "killed"])
def test_a_call_of_one_item_goes_to_one_node_and_to_the_others_if_that_fails(harm, monkeypatch):
    for name in ("CREW_PATIENCE_S", "LAPSE_S", "BLIND_OVERDUE_S"):  # A slow node would bring in the others too.
        monkeypatch.setattr(f"treefold._engine.core.job.crews.{name}", math.inf)
    with treefold.Cluster.local(nodes=3, workers=1) as cluster:
        cluster._session.crews = Crews(least_spared=1)
        _, crew, again = (cluster.map_reduce(node_of, max, [0]) for _ in range(3))
        assert crew == again and len(cluster.last_report.nodes) == 1
        assert cluster.map_reduce(lambda _: harm(crew) if node_of(_) == crew else node_of(_), max, [0]) not in (
            None,
            crew,
        )
        assert len(cluster.last_report.nodes) == 3


def test_a_call_does_not_wait_for_the_verdict_on_a_crew_that_has_gone_silent(monkeypatch):
    for name in ("crews.CREW_PATIENCE_S", "crews.LAPSE_S", "assignment.ANSWER_S"):
        monkeypatch.setattr(f"treefold._engine.core.job.{name}", math.inf)
    monkeypatch.setattr(shortcuts, "LEAST_SPARED", 1)
    with treefold.Cluster.local(nodes=3, workers=1) as cluster:
        cluster._session.crews = Crews(least_spared=1)
        _, crew = (cluster.map_reduce(node_of, max, [0]) for _ in range(2))
        monkeypatch.setattr("treefold._engine.core.job.crews.CREW_PATIENCE_S", 0.1)
        os.kill(crew, signal.SIGSTOP)
        try:
            assert cluster.map_reduce(lambda _: node_of(_), max, [0]) != crew
        finally:
            os.kill(crew, signal.SIGCONT)
        assert [node.outcome for node in cluster.last_report.nodes] == ["ok"] * 3


def test_a_job_of_summaries_and_beats_has_every_items_time(monkeypatch):
    heard_beat, heard, kinds = Coordinator.heard_beat, Coordinator.heard, set()
    monkeypatch.setattr(admission, "status_s", lambda nodes: 0.4)
    monkeypatch.setattr(Coordinator, "heard_beat", lambda *args: kinds.add("beat") or heard_beat(*args))
    monkeypatch.setattr(Coordinator, "heard", lambda *args: kinds.add(args[2].unlisted_tasks > 0) or heard(*args))
    with treefold.Cluster.local(workers=10) as cluster:
        assert cluster.map_reduce(lambda item: time.sleep(0.1) or item, operator.add, range(300)) == 44850
        assert len(cluster.last_report.item_costs) == 300 and min(cluster.last_report.item_costs) >= 0.09
    assert kinds == {"beat", True, False}
