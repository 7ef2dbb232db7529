"""Which items are mapped once more for their files' sake, in the simulator."""

import contextlib
from dataclasses import replace

import pytest

from simulator.faults import strike
from simulator.run import Run
from simulator.scale import healthy_job
from simulator.scenario import MB, Fault, SectionsSpec
from simulator.seeds import try_seed
from simulator.values import Violation
from simulator.world import World
from treefold._engine.core import ranges
from treefold._engine.core.job.cuts import Cuts
from treefold._engine.core.job.repeats import Repeats
from treefold._engine.core.messages import Work
from treefold._engine.core.node.evidence import MOST_WRITTEN_RANGES, Evidence

ITEMS = 6000
PAUSE_AND_KILL = [Fault("pause", "map", 7, 3.6, (1,), 0), Fault("kill", "map", 10.5, None, (2,), 0)]


@pytest.fixture
def again(monkeypatch):
    """All that any node is ordered to map again."""
    ordered, order = [], Repeats._order_again
    monkeypatch.setattr(Repeats, "_order_again", lambda *given: ordered.extend(given[2]) or order(*given))
    return ordered


def kill_during_a_pause(faults=PAUSE_AND_KILL, *, writes):
    """The second node has begun to repeat the first's items. Gives for how long the finished job was held up."""
    scenario = healthy_job(3, 2, ITEMS, 0.01, "even")
    job = replace(scenario.jobs[0], partial_bytes=8, writes=writes)
    world = World(replace(scenario, jobs=[job], faults=faults, heal_at=600))
    world.start()
    world.clock.run(1)
    coordinator = world.drivers[0].runs["job0"].coordinator
    world.clock.run(600, until=lambda: world.all_ended() or coordinator.items_done() == ITEMS)
    mapped_at = world.clock.now
    world.clock.run(600, until=world.all_ended)
    assert world.all_ended()
    return world.clock.now - mapped_at


def test_a_pure_job_maps_nothing_again_and_waits_for_nothing(again):
    assert kill_during_a_pause(writes=False) < 0.5
    assert not again


def test_one_that_writes_spares_the_items_that_the_paused_node_has_yet_to_begin(again):
    """It is back before the second is missed, which has 768 of its items. It has begun 288 of them by then."""
    kill_during_a_pause(
        [Fault("pause", "map", 1, 3.6, (1,), 0), Fault("power_off", "map", 4.5, None, (2,), 0)], writes=True
    )
    assert 0 < ranges.size(again) < 400


def test_a_file_that_stays_cut_short_is_found(monkeypatch):
    monkeypatch.setattr(Cuts, "items", lambda cuts: [])
    with pytest.raises(Violation, match="cut short"):
        kill_during_a_pause(writes=True)


def test_scattered_writers_keep_a_status_small_and_none_is_left_out():
    evidence, items = Evidence("", work := Work()), [(at * at, at * at + 1) for at in range(2, 200)]
    for item in items:
        evidence.wrote([item])
    assert len(work.written) == MOST_WRITTEN_RANGES and not ranges.subtract(items, work.written)


def test_a_node_that_is_started_again_mends_what_all_others_have_died_with(again):
    scenario = healthy_job(3, 2, ITEMS, 0.01, "even")
    job = replace(scenario.jobs[0], partial_bytes=8, writes=True)
    world = World(replace(scenario, jobs=[job], faults=PAUSE_AND_KILL, heal_at=600))
    world.start()
    world.clock.run(600, until=lambda: again)
    for fault in (Fault("kill", "map", 0, None, (0,), 0), Fault("kill", "map", 0, 5, (1,), 0)):
        strike(world, fault)
    world.clock.run(600, until=world.all_ended)
    assert world.ended["job0"].coordinator.repeats.error is None
    assert any(
        each.is_newcomer and each.ordered.again.serial for each in world.ended["job0"].coordinator.members.values()
    )


def test_a_cut_counts_if_the_round_ends_with_the_value_of_a_node_that_is_still_silent():
    assert try_seed(200000132) == ""


@pytest.mark.parametrize("is_checked", [True, False])
@pytest.mark.parametrize("more", [[], [Fault("crash_map", "round", 2.5, 1, (1,), 0)]], ids=["under way", "crashed"])
def test_imap_yields_no_value_that_arrives_after_another_node_has_begun_its_item(monkeypatch, more, is_checked):
    """Its node is paused once it has sent it, and it takes some seconds to get through the caller."""

    def late(run, plan, *rest):
        run._driver.after(2.5 * (plan.part.id == 1), collected, run, plan, *rest)

    collected, scenario = Run._collected, healthy_job(2, 1, 2, 3.0, "even")
    monkeypatch.setattr(Run, "_collected", late)
    if not is_checked:
        monkeypatch.setattr(Repeats, "has_whole_files", lambda *_: True)
    job = replace(scenario.jobs[0], partial_bytes=80 * MB, writes=True, sections=SectionsSpec(body_s=[0.001] * 2))
    faults = [Fault("pause", "round", 0.3, 20, (0,), 0), *more]
    with contextlib.nullcontext() if is_checked else pytest.raises(Violation, match="cut short"):
        World(replace(scenario, jobs=[job], faults=faults, heal_at=60)).play()
