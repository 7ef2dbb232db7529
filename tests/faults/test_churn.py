"""Real nodes that keep failing, have a slow link, or leave while their caller is away."""

import pytest

from benchmarks.churn import Setup, measure

pytestmark = pytest.mark.usefixtures("testbed")


def test_a_job_ends_on_nodes_that_live_shorter_than_it():
    figures, _ = measure(Setup("replaced", nodes=3, ideal_s=16, item_s=0.25, life=15, model_mb=1, limit_s=120))
    assert figures["outcome"] == "right" and figures["losses"] >= 3


def test_a_node_whose_link_crawls_is_set_aside_and_named():
    setup = Setup("slow-link", nodes=4, ideal_s=2, item_s=0.5, partial_mb=40, slow_mbit=2, limit_s=120)
    figures, report = measure(setup)  # its partial would take 160 s
    assert figures["outcome"] == "right"
    (slow,) = (node for node in report.nodes if node.outcome != "ok")
    assert slow.address.endswith(".3:7420") and slow.address in str(report)


def test_nodes_hand_over_while_their_caller_is_cut_off():
    setup = Setup("caller-away", nodes=3, ideal_s=8, item_s=0.25, at=0.6, notice=30, away_s=12, limit_s=120)
    figures, _ = measure(setup)
    assert (figures["outcome"], figures["losses"]) == ("right", 1)
    assert figures["mapped_again"] <= setup.workers
