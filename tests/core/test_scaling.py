"""The driver's work grows no faster than n log n with the number of nodes.

Calls stand in for CPU time, which `python -m simulator.scale driver` measures.
"""

import math
import sys
from collections import Counter
from itertools import pairwise

import pytest

from simulator.scale import driver_cost, healthy_job
from treefold._engine.core.job.coordinator import Coordinator

SIZES = (10, 100, 300, 1000)
ACCOUNTS = ("messages", "cost", "heartbeat cost")


def costs(nodes):
    """What a healthy job costs the driver. A call and its return count as one each."""
    calls = 0

    def count(*_):
        nonlocal calls
        calls += 1

    def meter():
        sys.setprofile(None if sys.getprofile() else count)
        return calls

    return driver_cost(healthy_job(nodes, 1, 12 * nodes, 0.1, "even"), meter)


def check_growth(by_size):
    """Each size is held to the one before. The smallest has fixed costs that would hide a square at the largest.

    The last step is held to n, since a large cluster decides less often, and that would hide a small square too.
    """
    for fewer, more in pairwise(SIZES):
        for account in ACCOUNTS:
            logs = 1 if (account, more) == ("cost", SIZES[-1]) else math.log(more) / math.log(fewer)
            allowed = by_size[fewer][account] * more / fewer * logs
            assert 0 < by_size[more][account] <= allowed, f"{account} grows too fast from {fewer} to {more} nodes"


def test_the_drivers_messages_and_calls_grow_no_faster_than_n_log_n_and_a_square_would_be_caught():
    by_size = {nodes: costs(nodes) for nodes in SIZES}
    check_growth(by_size)
    for squares in (1, 4):
        with pytest.raises(AssertionError, match=r"^cost grows too fast"):
            check_growth({nodes: cost + Counter(cost=planted(squares, nodes)) for nodes, cost in by_size.items()})


def planted(squares, nodes):
    return 2 * squares * nodes**2


def test_planted_quadratic_work_is_counted_in_full(monkeypatch):
    costs(30)  # a process's first job also fills caches
    connected, before = Coordinator.node_connected, costs(30)["cost"]

    def visit_every_node(self, *args, **options):
        for node in range(30):
            abs(node)
        connected(self, *args, **options)

    monkeypatch.setattr(Coordinator, "node_connected", visit_every_node)
    assert costs(30)["cost"] - before == pytest.approx(planted(1, 30), rel=0.1)
