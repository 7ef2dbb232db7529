"""Real nodes that keep failing, have a slow link, or leave while their caller is away."""

from concurrent.futures import wait

import pytest
from excuses import let_no_lag_excuse, suspecting_no_node
from stage import DRIVER, PHASES

from benchmarks.churn import Setup, Trial, measure
from testbed.bed import ROUTER_ADDRESS
from testbed.driver import kept
from tests.patience import long_patience
from treefold._engine.core import hope


@pytest.mark.parametrize("mbit", [1000, 20], ids=["by_spare_copies", "by_early_delivery"])
def test_a_job_ends_on_nodes_that_live_shorter_than_it(mbit, monkeypatch):
    """Event loops that run 0.1 s late rightly excuse a silence until the next loss, so no round could end."""

    def evict(trial, host, real=Trial.evict):
        real(trial, host)
        let_no_lag_excuse(trial.nodes, host)

    monkeypatch.setattr(Trial, "evict", evict)
    setup = Setup("replaced", nodes=3, mbit=mbit, ideal_s=16, item_s=0.25, life=15, model_mb=1, limit_s=120, standby=3)
    figures, report = measure(setup)
    assert figures["outcome"] == "right" and figures["losses"] >= 3
    assert mbit == 1000 or report.driver_partial_bytes_received > 2 * report.result_bytes


def test_a_node_whose_link_crawls_is_set_aside_and_named():
    setup = Setup("slow-link", nodes=4, ideal_s=2, item_s=0.5, partial_mb=40, slow_mbit=2, limit_s=120)
    with long_patience():  # A sound node that stalled twice would rightly be set aside too.
        figures, report = measure(setup)  # its partial would take 160 s
    assert figures["outcome"] == "right"
    (slow,) = (node for node in report.nodes if node.outcome != "ok")
    assert slow.address.endswith(".3:7420") and slow.address in str(report)


def test_nodes_hand_over_while_their_caller_is_cut_off(monkeypatch):
    """No node is suspected before the cut, since its items would rightly be mapped again."""

    def wait_until_due(trial, real=Trial.wait_until_due):
        trial.nodes.driver.run(lambda: kept().setdefault("excuse", suspecting_no_node()).start() and None)
        real(trial)

    def evict(trial, host, real=Trial.evict):
        real(trial, host)
        trial.nodes.driver.run(lambda: kept().pop("excuse").stop())

    monkeypatch.setattr(Trial, "wait_until_due", wait_until_due)
    monkeypatch.setattr(Trial, "evict", evict)
    setup = Setup("caller-away", nodes=3, ideal_s=8, item_s=0.25, at=0.6, notice=30, away_s=12, limit_s=120)
    figures, _ = measure(setup)
    assert (figures["outcome"], figures["losses"]) == ("right", 1)
    assert figures["mapped_again"] <= setup.workers


def test_a_caller_that_reaches_no_node_waits_with_or_without_a_network(stage):
    def change_route(verb):
        argv = ["ip", "route", verb, "10.99.0.0/16", "via", ROUTER_ADDRESS, "dev", "eth0", "onlink"]
        assert stage.bed.popen(DRIVER, argv).wait() == 0

    stage.cluster.driver.run(setattr, hope, "NO_NODES_S", 8)
    with PHASES["map"](stage):
        change_route("delete")
    assert wait([stage.call], timeout=11).not_done
    stage.bed.isolate(DRIVER)
    change_route("add")
    assert wait([stage.call], timeout=11).not_done
    stage.bed.heal()
    stage.finish()
