"""What sections cost and what they save, in the simulator. Its seeds check their invariants."""

from collections import Counter
from dataclasses import replace

import pytest

from simulator.scale import healthy_job, in_sections, with_saves
from simulator.scenario import FIRST_WITH_SECTIONS, MB, Fault
from simulator.seeds import try_seed
from simulator.values import Violation
from simulator.world import World
from treefold._engine.core.job.assignment import Assignment
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.goals import Agenda, Goals
from treefold._engine.core.job.kinds import Kind
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.node.backlog import Backlog
from treefold._engine.core.node.shelf import Shelf
from treefold._engine.core.tree import parent


def play(scenario, *faults, **job):
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], **job)], faults=list(faults), heal_at=900))
    world.run_jobs()
    return world.ended["job0"], world.clock.now


def items_mapped(run):
    return sum(member.heard.work.items for member in run.coordinator.members.values())


@pytest.mark.parametrize("first", range(FIRST_WITH_SECTIONS, FIRST_WITH_SECTIONS + 150, 25))
def test_seeds_with_sections_keep_every_promise(first):
    assert [failure for seed in range(first, first + 25) if (failure := try_seed(seed))] == []


@pytest.mark.parametrize(
    ("owner", "name", "bug", "verdict"),
    [
        (Backlog, "parent", lambda self, span: parent(span, self._count), "across an edge"),
        (Shelf, "release", lambda self, *_: None, "not released"),
        (Shelf, "discard_released", lambda self, running: None, "not released"),
        (Member, "release", lambda self, goal: None, "mapped again"),
        (Pieces, "oldest_tiled", lambda self: max(self._tilings, default=None), "out of turn"),
    ],
)
def test_a_planted_bug_is_caught(monkeypatch, owner, name, bug, verdict):
    monkeypatch.setattr(owner, name, bug)
    assert any(try_seed(FIRST_WITH_SECTIONS + seed).startswith(f"Violation: {verdict}") for seed in range(150))


def test_items_that_move_in_sections_without_rebalance_are_caught(monkeypatch):
    scenario = in_sections(healthy_job(3, 2, 64, 1.0, "noisy"), 32)
    scenario = replace(scenario, jobs=[replace(scenario.jobs[0], rebalance=False, partial_bytes=1000)])
    play(scenario)
    monkeypatch.setattr(Assignment, "_rebalance", property(lambda _: True, lambda *_: None), raising=False)
    with pytest.raises(Violation, match="more than one partial a span"):
        play(scenario)


@pytest.mark.parametrize("span", [(1, 3), (0, 3), (8, 16), (4, 4), (-4, 0), (0, 8), (5, 6), (8, 10)])
def test_a_goal_must_be_a_subtree_with_items_of_its_own(span):
    goals = Goals(10, Agenda([(4, 8)], [(9, 10)]))
    with pytest.raises(ValueError, match="the goal"):
        goals.add(span)
    assert [*goals.open] == [(4, 8)]


@pytest.mark.parametrize("costs", ["even", "noisy"])
@pytest.mark.parametrize("nodes", [6, 8])
def test_rounds_hide_behind_the_map(nodes, costs):
    """Each takes 3.2 s, of a job of about 100."""
    scenario = replace(healthy_job(nodes, 2, 1024, 1.3, costs), link_rate=125 * MB)
    (_, plain_s), (run, seconds) = play(scenario), play(in_sections(scenario, 128))
    assert seconds < 1.02 * plain_s
    assert run.sections.rounds == run.spec.sections.spans and items_mapped(run) == 1024
    assert min(run.sections.delivered_at.values()) < seconds / 4


def test_a_loss_in_a_round_restarts_only_that_one_and_redoes_only_open_sections():
    scenario = replace(in_sections(healthy_job(4, 2, 512, 1.0, "even"), 64), link_rate=125 * MB)
    run, _ = play(scenario, Fault("kill", "round", 17, None, (2,), 0))
    assert Counter(run.sections.rounds) - Counter(run.spec.sections.spans) == {(128, 192): 1}
    assert 512 + 16 <= items_mapped(run) <= 512 + 32


def test_a_loss_leaves_a_round_alone_in_which_the_node_has_no_part():
    scenario = replace(in_sections(healthy_job(4, 2, 64, 10.0, "even"), 4), link_rate=125 * MB)
    plays = [play(scenario, Fault("kill", "round", 1, None, (node,), 0))[0].sections.rounds for node in range(4)]
    assert sorted(rounds.count(rounds[0]) for rounds in plays) == [1, 1, 2, 2]


def test_a_job_ends_on_nodes_that_each_live_for_a_tenth_of_it():
    kills = [Fault("kill", "map", 8 * turn, 0.5, (turn % 4,), 0) for turn in range(1, 110)]
    _, seconds = play(in_sections(healthy_job(4, 2, 2048, 1.0, "even"), 32), *kills)
    assert seconds < 800  # when the kills still go on


def test_a_slow_node_does_not_hold_a_section_back_until_the_end():
    scenario = in_sections(healthy_job(4, 2, 4096, 0.25, "even"), 256)
    world = World(replace(scenario, heal_at=900))
    world.machines[1].cpu_slowdown = 20
    world.run_jobs()
    assert world.sections["job0"].delivered_at[0, 256] < 40  # its share alone would take it 160 s


def test_under_on_error_a_first_window_of_bad_items_does_not_end_the_job():
    bad = dict.fromkeys(range(8), "crashes")
    run, _ = play(in_sections(healthy_job(2, 2, 32, 0.1, "even"), 4, most_open=1), on_error=bad, partial_bytes=8)
    assert run.coordinator.goals.are_met and run.bad_items == {*bad}


def of_two_kinds(scenario, *, is_abler=False):
    """The job prefers the first node's."""
    first, *others = scenario.nodes
    others = [replace(node, processor="a", is_abler=is_abler) for node in others]
    return replace(scenario, nodes=[replace(first, processor="b"), *others])


def items_of(run, address):
    return sum(member.heard.work.items for member in run.coordinator.members.values() if member.address == address)


@pytest.mark.parametrize("has_saves", [True, False])
@pytest.mark.parametrize("fault", ["kill", "pause", "drain"])
def test_a_job_waits_for_the_kind_that_made_its_first_value(fault, has_saves):
    scenario = of_two_kinds(healthy_job(2, 2, 64, 1.0, "even"))
    run, seconds = play(with_saves(scenario) if has_saves else scenario, Fault(fault, "map", 5, 200, (0,), 0, 5))
    assert not items_of(run, "host1") and seconds > 200


def test_another_kind_takes_over_before_the_first_value():
    run, _ = play(of_two_kinds(healthy_job(2, 2, 8, 10.0, "even")), Fault("kill", "map", 5, None, (0,), 0))
    assert items_of(run, "host1") == 8


def test_an_abler_node_joins_in_and_finishes_as_the_jobs_kind():
    scenario = of_two_kinds(healthy_job(2, 2, 64, 1.0, "even"), is_abler=True)
    run, _ = play(scenario, Fault("kill", "map", 8, None, (0,), 0))
    assert items_of(run, "host1") == 64 and run.coordinator.processor == "b"


@pytest.mark.parametrize("pause_s", [20, 40, 60])
def test_a_job_with_saves_goes_back_to_the_kind_that_it_lost_if_the_other_only_fails(monkeypatch, pause_s):
    connected = Coordinator.node_connected

    def connect(self, node, address, *facts, **options):
        connected(self, node, address, *facts, **options, kind=Kind(has_folder=address == "host0"))

    monkeypatch.setattr(Coordinator, "node_connected", connect)
    faults = Fault("raise_always", "start", 0, 800, (1,), 0), Fault("pause", "map", 8, pause_s, (0,), 0)
    run, seconds = play(in_sections(healthy_job(2, 1, 40, 0.3, "even"), 8), *faults, partial_bytes=8)
    assert run.coordinator.goals.are_met and seconds < pause_s + 20


@pytest.mark.parametrize("has_an_heir", [True, False])
def test_a_drained_node_waits_for_an_heir_of_its_kind_as_long_as_its_work_took(monkeypatch, has_an_heir):
    connected = Coordinator.node_connected

    def connect(self, node, address, *facts, **options):
        connected(self, node, address, *facts, **options, kind=Kind(True, address != "host1"))

    monkeypatch.setattr(Coordinator, "node_connected", connect)
    faults = Fault("drain", "map", 20, None, (0,), 0, 200), Fault("kill", "start", 0, 30 * has_an_heir or None, (2,), 0)
    run, _ = play(healthy_job(3, 2, 64, 1.0, "even"), *faults)
    others = [member.heard.work.items for member in run.coordinator.members.values() if member.address == "host1"]
    assert others == [0 if has_an_heir else 64]
