"""Finished pieces go to their siblings' nodes while the last item is still being mapped."""

import operator
import time

import numpy as np
import pytest

import treefold
from tests.memory.gauge import meet_all_nodes
from treefold._engine.core.job.assignment import Assignment
from treefold._engine.core.job.reduction import Reduction
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.tree import length

COUNT, SHAPE = 16, (1500, 1500)


def dense(item):
    return np.random.default_rng(item).standard_normal(SHAPE, "f4")


def with_a_misfit(item):
    return 0.1 * item, dense(item)


def window(item):
    return treefold.Window(dense(item)[:1000], (30 * item, 0), SHAPE)


def with_a_side(item):
    return {"image": dense(item), "shots": treefold.Collect([item])}


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(3, 2, "2GB") as cluster:
        meet_all_nodes(cluster)
        yield cluster


@pytest.mark.parametrize(
    ("fn", "op"),
    [(dense, operator.add), (window, operator.add), (with_a_misfit, treefold.add), (with_a_side, treefold.add)],
)
def test_scattered_pieces_are_gathered_before_the_round(cluster, monkeypatch, tmp_path, fn, op):
    give, plan, gate = Roster.give, Reduction.plan, tmp_path / "gate"

    def deal_in_turn(roster, _, span):
        for item in range(*span):
            give(roster, roster.live[item % 3], (item, item + 1))

    def open_the_gate_when_sent(reduction, live, *args, **options):
        sums = [span for member in live for span in member.heard.pieces if length(span) > 1]
        if len(sums) > len(set(sums)):  # one has been made of a copy, and has been sent on
            gate.touch()
        return plan(reduction, live, *args, **options)

    def late_at_the_end(item):
        while item == COUNT - 1 and not gate.exists():
            time.sleep(0.01)
        return fn(item)

    monkeypatch.setattr(Assignment, "help_the_late", lambda *_: None)
    monkeypatch.setattr(Roster, "give", deal_in_turn)
    monkeypatch.setattr(Reduction, "plan", open_the_gate_when_sent)
    total = cluster.map_reduce(late_at_the_end, op, range(COUNT), timeout=60)
    np.testing.assert_equal(total, treefold.serial_map_reduce(fn, op, range(COUNT)))
    assert sum(node.partials for node in cluster.last_report.nodes) < COUNT
