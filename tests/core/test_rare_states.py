"""Causes that a few seeds in 100,000 found. The scenarios are written out, so they stay put when seeds change."""

from contextlib import nullcontext
from dataclasses import replace

import numpy as np
import pytest

from simulator.scale import healthy_job
from simulator.scenario import KB, MB, Fault, NodeSpec
from simulator.values import Violation
from simulator.workers import Workers
from simulator.world import World
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.goals import Goals
from treefold._engine.core.job.layout import Load, spread
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.stalls import Stalls
from treefold._engine.core.job.standing import Cause


def job(items, item_s, **changes):
    return replace(healthy_job(1, 1, items, item_s, "even").jobs[0], **{"buffer_sizes": [KB], **changes})


def seconds(nodes, jobs, *faults, heal_at=600):
    """The world checks each job's bits, and that no error is needless."""
    world = World(replace(healthy_job(1, 1, 1, 1, "even"), nodes=nodes, jobs=jobs, faults=faults, heal_at=heal_at))
    world.run_jobs()
    return world.clock.now


def roomy(count, workers=1):
    return healthy_job(count, workers, 1, 1, "even").nodes


@pytest.mark.parametrize("fault", ["power_off", "kill", "gray_in", "stall_round"])
def test_a_broken_round_gives_back_the_memory_that_the_lost_items_need(fault):
    spec = job(32, 0.02, partial_bytes=80 * MB, scratch_bytes=80 * MB)
    loss = Fault(fault, "round", 0.0, None, (1, 2), 0)
    assert seconds([NodeSpec(2, spec.enough_memory)] * 3, [spec], loss, heal_at=1) < 90


def test_a_merge_that_hung_goes_to_a_node_that_has_finished_one():
    hangs = [Fault("hang_merge", "start", 0.0, None, tuple(range(1, 9)), 0)] * 3
    assert seconds(roomy(9, 3), [job(9, 0.02, kind="whole", partial_bytes=100 * MB)], *hangs) < 100


def test_an_item_that_hung_stays_with_a_node_that_has_finished_one():
    hint = [1, 90, 1, 90, 1, 1, 1]
    hang = Fault("hang_map", "start", 0.0, None, tuple(range(1, 14)), 0)
    assert seconds(roomy(14), [job(7, 0.01, partial_bytes=8, costs=np.array(hint, float))], hang) < 40


def test_a_job_whose_transfers_fail_waits_for_a_node_that_lacks_the_memory():
    first = job(1, 200, partial_bytes=8, buffer_sizes=[100 * MB])
    second = job(4, 0.1, partial_bytes=8, buffer_sizes=[20 * MB], model=1, starts_at=2.0)
    nodes = [NodeSpec(1, first.enough_memory), NodeSpec(1, second.enough_memory)]
    assert 200 < seconds(nodes, [first, second], Fault("gray_in", "map", 0.5, None, (1,), 0)) < 230


def test_a_task_that_another_jobs_round_squeezes_out_is_not_too_large():
    summed = job(2, 0.1, elapsed_s=[0, 0.1, 5], partial_bytes=16 * MB, scratch_bytes=16 * MB)
    large = job(16, 1.0, kind="whole", partial_bytes=KB, scratch_bytes=70 * MB, model=1, starts_at=0.5, threads=2)
    nodes = [NodeSpec(1, large.enough_memory + 100 * KB), NodeSpec(1, summed.enough_memory)]
    assert seconds(nodes, [summed, large]) < 30


def test_a_node_that_recovered_while_it_was_cut_off_is_tried():
    sick = Fault("raise_always", "start", 0.0, 1.0, (0,), 0), Fault("raise_always", "map", 0.0, None, (1,), 0)
    cut = Fault("isolate", "map", 0.01, 4.0, (0,), 0)
    assert seconds(roomy(2, 3), [job(39, 0.1, partial_bytes=8)], *sick, cut, heal_at=10) < 30


@pytest.mark.parametrize(
    ("causes", "left"),
    [
        ({Cause.RESTARTING, Cause.WAITING}, {Cause.WAITING}),
        ({Cause.SICK, Cause.WAITING}, {Cause.WAITING}),
        ({Cause.SICK, Cause.WAITING, Cause.GONE}, {Cause.SICK, Cause.WAITING, Cause.GONE}),
    ],
)
def test_a_node_that_was_set_aside_is_recalled_though_it_waits_for_memory(causes, left):
    roster, member = Roster(Goals(1)), Member("node", "host", slots=1, joined_at=0, patience_s=1)
    roster.add(member)
    for cause in causes:
        roster.mark(member, cause, 0)
    roster.recall_if_needed(0)
    assert member.causes.keys() == left
    assert roster.set_aside() == []


def test_a_taker_that_is_long_busy_does_not_make_slivers():
    loads = [
        Load("busy", 2.4, 0.007, free_in_s=20, can_take=False),
        Load("free", 1, 0.007, free_in_s=10, can_take=False),
    ]
    shares = spread([(2048, 4096)], Costs(4755), loads, 0.007, 0.004)
    assert sum(map(len, shares.values())) < 16


@pytest.mark.parametrize(
    ("items", "speculate", "stops", "is_excused"),
    [(1, False, True, True), (1, True, True, False), (1, False, False, False), (2, False, True, False)],
    ids=["doubled", "races", "never_stopped", "after_a_value"],
)
def test_the_simulator_waits_out_only_the_manuals_allowances(monkeypatch, items, speculate, stops, is_excused):
    compute = Workers._compute

    def hang_item_0(self, worker, spec, operands):
        world = self._node.world
        if worker.task.span[0] == 0 and (world.hangs["job0", 0] < 2 or items > 1 or speculate):
            self.hanging = ["map"] * (worker.task.kind == "map")
        compute(self, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", hang_item_0)
    if not stops:
        monkeypatch.setattr(Stalls, "find", lambda self, now: [])
    with nullcontext() if is_excused else pytest.raises(Violation, match="hang"):
        assert seconds(roomy(2), [job(items, 0.1, partial_bytes=8, speculate=speculate)], heal_at=0) > 1800


def test_a_job_of_bad_items_ends_though_two_nodes_take_over_a_minute_to_fetch_them():
    spec = job(3, 1.0, on_error=dict.fromkeys(range(3), "errs"), page_items=3, page_bytes=MB, partial_bytes=KB)
    crawls = Fault("slow_link", "start", 0.0, None, (1, 2), 0, slowdown=75)
    world = World(replace(healthy_job(3, 1, 1, 1, "even"), jobs=[spec], link_rate=MB, faults=[crawls], heal_at=1))
    world.run_jobs()
    assert world.clock.now < 400


@pytest.mark.parametrize("bad", [{"bad_item": ("errs", 0)}, {"on_error": {0: "errs"}}])
def test_a_long_item_that_fails_everywhere_is_tried_once_on_each_node(bad):
    """Each try fails after 25 s."""
    assert seconds(roomy(4), [job(1, 50.0, partial_bytes=8, **bad)], heal_at=0) < 5 * 25
