"""The driver's work grows no faster than n log n with the number of nodes.

Calls stand in for CPU time, which `python -m simulator.scale driver` measures.
"""

import math
import sys
from itertools import pairwise

import pytest

from simulator.scale import driver_cost, healthy_job
from treefold._core.job.coordinator import Coordinator

SIZES = (10, 100, 300, 1000)
ACCOUNTS = ("messages", "cost", "heartbeat cost")


def shares(nodes):
    """What a healthy job costs the driver, over n log n."""
    calls = 0

    def count(*_):
        nonlocal calls
        calls += 1

    def meter():
        sys.setprofile(None if sys.getprofile() else count)
        return calls

    cost = driver_cost(healthy_job(nodes, 1, 12 * nodes, 0.1, "even"), meter)
    return {account: cost[account] / (nodes * math.log(nodes)) for account in ACCOUNTS}


def check_growth(measure):
    """Each size is held to the one before. The smallest has fixed costs that would hide a square at the largest."""
    for (fewer, before), (more, after) in pairwise((nodes, measure(nodes)) for nodes in SIZES):
        for account in ACCOUNTS:
            assert 0 < after[account] <= before[account], f"{account} grows too fast from {fewer} to {more} nodes"


def test_the_drivers_messages_and_calls_grow_no_faster_than_n_log_n():
    check_growth(shares)


@pytest.mark.parametrize("squares", [4, 1])
def test_planted_quadratic_work_is_caught(squares):
    connected = Coordinator.node_connected

    def shares_with_the_plant(nodes):
        def visit_every_node(self, *args, **options):
            for node in range(squares * nodes):
                abs(node)
            connected(self, *args, **options)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Coordinator, "node_connected", visit_every_node)
            return shares(nodes)

    with pytest.raises(AssertionError, match=r"^cost grows too fast"):
        check_growth(shares_with_the_plant)
