"""The round's connections are opened while the map ends."""

import operator
import time

import numpy as np
import psutil

import treefold
from tests.memory.gauge import wait_until
from treefold._engine.core.job import likely_peers, reduction
from treefold._engine.core.messages import DRIVER


def test_the_round_of_an_even_job_finds_all_its_connections_open(tmp_path, monkeypatch):
    plans, plan_round = [], reduction.plan_round
    for module in (likely_peers, reduction):
        monkeypatch.setattr(module, "plan_round", lambda *args: plans.append(plan_round(*args)) or plans[-1])

    def image(item):
        while item % 2 and not (tmp_path / "go on").exists():
            time.sleep(0.01)
        return np.full(1_000_000, item + 1.0)

    others = {*psutil.Process().children()}  # Those of earlier tests may be zombies, or end at any time.
    with treefold.Cluster.local(4, 1, "1GB") as cluster:
        found = {*psutil.Process().children()} - others
        listening = {each.laddr.port: p for p in found for each in p.net_connections() if each.status == "LISTEN"}
        links = cluster._session.links.by_node
        ports = {node: int(link.facts.address.rpartition(":")[2]) for node, link in links.items()}

        def is_open(node, source):
            if node == DRIVER:
                return any(peer.id == source for peer in list(cluster._session.pool._idle))
            return any(e.raddr and e.raddr.port == ports[source] for e in listening[ports[node]].net_connections())

        job = cluster.submit(image, operator.add, range(8), rebalance=False)
        try:
            wait_until(lambda: plans)
            wait_until(lambda: all(is_open(node, f.peer.id) for node, part in plans[0].items() for f in part.inbound))
        finally:
            (tmp_path / "go on").touch()
        assert (job.result() == 36).all()
    foreseen, planned = ({node: part.inbound for node, part in plan.items()} for plan in plans)
    assert foreseen == planned
