import dataclasses
import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from simulator.scale import healthy_job
from simulator.scenario import (
    FIRST_AS_IF_LARGE,
    FIRST_WITH_DEPARTURES,
    FIRST_WITH_PEOPLE,
    FIRST_WITH_STREAMS,
    Fault,
    draw,
)
from simulator.seeds import try_seed
from simulator.sites import FIRST_WITH_SITES
from simulator.values import Violation
from simulator.workers import Workers
from simulator.world import World
from treefold._engine.core.job.assignment import Assignment
from treefold._engine.core.job.attempts import Attempts
from treefold._engine.core.job.health import Health
from treefold._engine.core.job.records import Attempt
from treefold._engine.core.messages import Admit
from treefold._engine.core.node.budget import MemoryBudget
from treefold._engine.core.node.commands import StartTask
from treefold._engine.core.node.folding import Folding
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.tree import length, parent

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("first", range(0, 400, 25))
def test_seeds_keep_every_promise(first):
    assert [failure for seed in range(first, first + 25) if (failure := try_seed(seed))] == []


@pytest.mark.parametrize("first", range(FIRST_WITH_DEPARTURES, FIRST_WITH_DEPARTURES + 100, 25))
def test_seeds_keep_every_promise_when_nodes_leave(first):
    assert [failure for seed in range(first, first + 25) if (failure := try_seed(seed))] == []


@pytest.mark.parametrize("first", range(FIRST_WITH_PEOPLE, FIRST_WITH_PEOPLE + 75, 25))
def test_seeds_keep_every_promise_when_callers_share_users_and_have_their_own_pythons(first):
    assert [failure for seed in range(first, first + 25) if (failure := try_seed(seed))] == []


@pytest.mark.parametrize("first", [FIRST_AS_IF_LARGE, FIRST_AS_IF_LARGE + FIRST_WITH_DEPARTURES])
def test_seeds_keep_every_promise_with_summaries_beats_and_crews(first):
    assert [failure for seed in range(first, first + 25) if (failure := try_seed(seed))] == []


@pytest.mark.parametrize("first", [FIRST_WITH_SITES + 25, FIRST_WITH_SITES + 50])
def test_seeds_keep_every_promise_with_heads_lags_and_nodes_that_differ(first):
    assert [failure for seed in range(first, first + 25) if (failure := try_seed(seed))] == []


def test_a_node_that_runs_out_of_memory_gives_up_the_items_that_it_had_doubts_about():
    assert try_seed(5_000_458) == ""


@pytest.mark.parametrize(
    "offset",
    [
        pytest.param(8843, id="the only sound item is running on a leaving node"),
        pytest.param(11813, id="the only sound node has met only a bad item"),
        pytest.param(47048, id="a worker dies of SIGTERM long after it"),
        pytest.param(41461, id="the nodes with enough memory lack GPUs"),
        pytest.param(34743, id="a long merge is raced"),
    ],
)
def test_rare_seeds_with_departures_keep_every_promise(offset):
    assert try_seed(FIRST_WITH_DEPARTURES + offset) == ""


@pytest.mark.parametrize(
    "seed",
    [
        1525,
        2589,
        4176,
        5007,
        13088,
        18436,
        23606,
        29302,
        30570,
        37246,
        55000,
        56961,
        65942,
        67165,
        97869,
        99963,
        101594,
        111041,
        306912,
        408059083,
        900058932,
    ],
)
def test_seeds_that_reach_rare_states_keep_every_promise(seed):
    assert try_seed(seed) == ""


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(900064920, id="a recalled node is taken off hold"),
        pytest.param(175088241, id="a leaving node's link is tested"),
        pytest.param(408064822, id="a race waits for four times the longest task"),
        pytest.param(900065025, id="only nodes of another kind have the memory"),
    ],
)
def test_seeds_that_hung_or_failed_keep_every_promise(seed):
    assert try_seed(seed) == ""


@pytest.mark.parametrize("seed", [29406, 38601, 100012363, 100041099, 100045107])
def test_a_job_does_not_wait_for_ever_on_stuck_nodes(seed):
    assert try_seed(seed) == ""


@pytest.mark.parametrize("seed", [*range(60), 1173, 1193])  # those two end with OutOfMemory
def test_seeds_keep_every_promise_when_results_are_gathered(seed):
    scenario = draw(seed)
    World(replace(scenario, jobs=[replace(job, kind="gathered") for job in scenario.jobs])).play()


def test_a_thousand_nodes_survive_a_fault_in_each_phase():
    faults = [
        Fault("power_off", "start", 0.005, None, tuple(range(1, 1000, 100)), 0),
        Fault("pause", "map", 0.05, 2.0, tuple(range(2, 1000, 100)), 0),
        Fault("kill", "round", 0.05, 0.5, tuple(range(3, 1000, 100)), 0),
    ]
    world = World(replace(healthy_job(1000, 1, 2000, 0.1, "noisy"), faults=faults, heal_at=60))
    world.play()
    assert world.ended["job0"].coordinator.reduction.rounds > 1


@pytest.mark.parametrize("seed", [3, 11, 20])
def test_a_replay_is_the_same_whatever_the_hash_seed(seed):
    def trace(hash_seed):
        command = [sys.executable, "-m", "simulator", "--seed", str(seed), "--trace"]
        return subprocess.check_output(command, cwd=ROOT, env=os.environ | {"PYTHONHASHSEED": hash_seed})

    assert trace("1") == trace("2")


def plant_a_double_count(patch):
    decide = Scheduler.decide

    def add_twice(self, now):
        commands = decide(self, now)
        return [*commands, *(run for run in commands if isinstance(run, StartTask) and run.task.kind == "add")]

    patch(Scheduler, "decide", add_twice)


def plant_a_dropped_span(patch):
    settle = Folding._settle

    def forget_a_shorter_sibling(self, span, partials):
        above = parent(span, self._count)
        if len(partials) == 1 and above and span[0] == above[0] and length(above) < 2 * length(span):
            span, partials = above, (dataclasses.replace(partials[0], span=above),)
        settle(self, span, partials)

    patch(Folding, "_settle", forget_a_shorter_sibling)


def plant_a_resend(patch):
    heard = Scheduler.heard

    def start_afresh_on_reconnecting(self, driver, message, now):
        if isinstance(message, Admit) and message.job in self.jobs:
            self._vacate(self.jobs.pop(message.job))
            self.ledger.evict(self.ledger.cached_bytes)
        heard(self, driver, message, now)

    patch(Scheduler, "heard", start_afresh_on_reconnecting)


def plant_a_lost_nodes_items_forgotten(patch):
    cover = Assignment.cover_orphans
    patch(Assignment, "cover_orphans", lambda self, live, now: self._laid_out or cover(self, live, now))


def plant_a_steal_without_consent(patch):
    hand_over = Assignment._hand_over

    def give_regardless(self, offer):
        hand_over(self, offer)
        for span in offer.items:
            self._roster.give(offer.taker, span)

    patch(Assignment, "_hand_over", give_regardless)


def plant_blame_on_one_witness(patch):
    patch(Attempts, "_is_credible", lambda *_, **__: True)
    patch(Attempt, "is_confirmed", True)


def plant_trust_in_heartbeats(patch):
    patch(Health, "challenge", lambda *_: None)
    patch(Health, "dead_end", lambda *_: None)
    patch(Health, "_seek_the_hold_up", lambda *_: None)


def plant_overspending(patch):
    patch(MemoryBudget, "free_bytes", lambda self: 1 << 60)
    patch(MemoryBudget, "stop_overflow", lambda self, now: None)


def plant_a_leak(patch):
    patch(Scheduler, "_vacate", lambda *_: None)


@pytest.mark.parametrize(
    ("plant", "verdict"),
    [
        (plant_a_double_count, "wrong bits"),
        (plant_a_dropped_span, "wrong bits"),
        (plant_a_resend, "resend"),
        (plant_a_lost_nodes_items_forgotten, "hang"),
        (plant_a_steal_without_consent, "overlap"),
        (plant_trust_in_heartbeats, "hang"),
        (plant_overspending, "memory"),
        (plant_a_leak, "left behind"),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, plant, verdict):
    plant(monkeypatch.setattr)
    failures = ((seed, try_seed(seed)) for seed in range(400))
    seed, failure = next((seed, failure) for seed, failure in failures if failure.startswith(f"Violation: {verdict}"))
    assert failure.endswith(f"python -m simulator --seed {seed}")
    monkeypatch.undo()
    assert try_seed(seed) == ""


@pytest.mark.parametrize("sickness", ["crash_always", "raise_always"])
@pytest.mark.parametrize(("items", "retries"), [(1, 2), (32, 1)])
def test_planted_blame_on_sick_nodes_word_is_caught(monkeypatch, sickness, items, retries):
    scenario = healthy_job(4, 1, items, 0.1, "even")
    job = replace(scenario.jobs[0], buffer_sizes=[1000], partial_bytes=8, retries=retries)
    scenario = replace(scenario, jobs=[job], faults=[Fault(sickness, "start", 0.0, None, (0, 1, 2), 0)], heal_at=600)
    World(scenario).play()
    plant_blame_on_one_witness(monkeypatch.setattr)
    with pytest.raises(Violation, match="needless error"):
        World(scenario).play()


def test_seeds_keep_every_promise_if_nodes_map_before_they_have_all_inputs(monkeypatch):
    early, run = [], Workers.run

    def run_and_note(self, task, worker):
        early.append(not self._scheduler.jobs[task.job].has_inputs)
        run(self, task, worker)

    monkeypatch.setattr(Workers, "run", run_and_note)
    assert [failure for seed in range(40) if (failure := try_seed(FIRST_WITH_STREAMS + seed))] == []
    assert sum(early) > 100


def test_a_planted_verdict_that_no_nodes_are_left_is_caught_if_it_is_early(monkeypatch):
    scenario = replace(
        healthy_job(1, 1, 100, 1.0, "even"), faults=[Fault("kill", "map", 70, None, (0,), 0)], heal_at=900
    )
    World(scenario).run_jobs()
    monkeypatch.setattr("treefold._engine.core.hope.NO_NODES_S", 50)
    with pytest.raises(Violation, match=r"needless error.*NoNodesLeft"):
        World(scenario).run_jobs()


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(275000156, id="fn has returned only for a witness"),
        pytest.param(800000310, id="all nodes but two failing ones are stuck"),
        pytest.param(175002658, id="a probe never begins"),
        pytest.param(487058870, id="the only node that has not tried it begins nothing"),
    ],
)
def test_a_bad_item_is_not_tried_or_passed_on_for_ever(seed):
    assert try_seed(seed) == ""


def test_nodes_that_have_forgotten_a_job_do_not_both_map_an_item():
    assert try_seed(50094205) == ""


def test_an_item_that_was_slow_elsewhere_does_not_excuse_a_hung_add():
    assert try_seed(400215012) == ""


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(308061886, id="an item is cut short whose piece a recalled node has"),
        pytest.param(550061879, id="a run whose pull is given up waits for repeats"),
        pytest.param(100058899, id="the first node that fetches inputs for a repeat has a broken link"),
        pytest.param(125061770, id="a slow relay has a slow source"),
        pytest.param(350061783, id="another job keeps the last leaving node up"),
        pytest.param(100061889, id="the last node leaves before it admits the job"),
        pytest.param(50058935, id="the decision that ends a job"),
        pytest.param(500061786, id="a retry ends in a stand-in"),
        pytest.param(225062017, id="a retry ends in a stand-in and all items are bad"),
        pytest.param(75059044, id="the awaited node has the job in its queue and hears nothing"),
        pytest.param(208061840, id="a passing crash on a sick node"),
        pytest.param(800058823, id="a passing crash of the only item"),
        pytest.param(87117692, id="a passing crash amid restarts"),
        pytest.param(500058975, id="a bad item is too large for one node"),
        pytest.param(500018529, id="a bad item is too large for one node under on_error"),
    ],
)
def test_seeds_in_which_two_rules_meet_keep_every_promise(seed):
    assert try_seed(seed) == ""
