"""Jobs with a checkpoint in the simulator, which fails any in which a kill would lose a minute of work."""

from dataclasses import replace
from itertools import accumulate

import pytest

from simulator.broadcast import Broadcast, tree_bytes
from simulator.scale import healthy_job, with_saves
from simulator.scenario import FIRST_WITH_CHECKPOINTS, MB, Fault, NodeSpec
from simulator.seeds import try_seed
from simulator.values import Violation
from simulator.world import World
from tests.core.test_goals import items_mapped, play
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.messages import DRIVER


def with_costs(costs, nodes=2, workers=2, **options):
    scenario = with_saves(healthy_job(nodes, workers, len(costs), 1.0, "even"), **options)
    return replace(scenario, jobs=[replace(scenario.jobs[0], elapsed_s=[0, *accumulate(costs)], partial_bytes=MB)])


QUICK_THEN_SLOW = [1e-3] * 1100 + [1.0] * 500


@pytest.mark.parametrize("first", range(FIRST_WITH_CHECKPOINTS, FIRST_WITH_CHECKPOINTS + 40, 10))
def test_seeds_with_checkpoints_keep_every_promise(first):
    assert [failure for seed in range(first, first + 10) if (failure := try_seed(seed))] == []


def test_a_section_that_proves_slow_is_cut_and_nothing_is_mapped_twice():
    run, seconds = play(with_costs(QUICK_THEN_SLOW))
    assert items_mapped(run) == 1600 and seconds < 1.05 * 125 and run.sections.most_unsaved_s < 30


def test_the_check_catches_saves_that_come_too_late(monkeypatch):
    monkeypatch.setattr(Sections, "_is_late", lambda *_: False)
    with pytest.raises(Violation, match="saved too late"):
        play(with_costs(QUICK_THEN_SLOW))


def test_quick_items_among_long_ones_do_not_make_the_next_section_long():
    run, _ = play(with_costs([25.0] * 12 + [2.0] * 4 + [25.0] * 16, nodes=1, workers=4))
    assert max(stop - start for start, stop in run.sections.delivered_at if start >= 16) == 4


@pytest.mark.parametrize(("nodes", "workers"), [(1, 2), (2, 1), (1, 3), (3, 1), (5, 1), (7, 1)])
def test_long_items_on_few_workers_are_first_saved_within_a_minute(nodes, workers):
    run, _ = play(with_costs([28.0] * 32, nodes, workers))
    assert min(run.sections.delivered_at.values()) < 60 and items_mapped(run) == 32


@pytest.mark.parametrize(("nodes", "workers"), [(1, 1), (1, 2), (1, 4), (2, 2), (4, 1), (7, 1)])
def test_and_with_their_first_wave_if_two_would_take_a_minute(nodes, workers):
    run, seconds = play(with_costs([29.9] * 28, nodes, workers))
    assert min(run.sections.delivered_at.values()) < 31 and items_mapped(run) == 28
    assert seconds < 30.5 * 28 / (nodes * workers)


def test_other_sections_are_saved_while_one_item_takes_long():
    run, _ = play(with_costs([0.2] * 40 + [25.0] + [0.2] * 215))
    (start, stop), *_ = reversed(run.sections.delivered_at)
    assert start <= 40 < stop and items_mapped(run) == 256


def test_a_killed_driver_resumes_from_its_last_save():
    scenario = with_costs([1.0] * 400, merges_on_workers=True)
    job = scenario.jobs[0]
    again = replace(job, driver=1, sections=replace(job.sections, resumes=0))
    kill = Fault("kill_driver", "map", 60, None, (0,), 0)
    world = World(replace(scenario, jobs=[job, again], faults=[kill], heal_at=900))
    world.run_jobs()
    assert 160 <= items_mapped(world.ended["job1"]) <= 200


def test_nodes_go_on_while_their_driver_is_paused():
    run, seconds = play(with_costs([0.5] * 3200, nodes=4), Fault("pause_driver", "map", 20, 120, (0,), 0))
    assert items_mapped(run) == 3200 and seconds < 1.05 * 200


def test_a_heavy_job_goes_on_saving_while_it_loses_a_node_in_every_three_rounds_time():
    scenario = replace(with_saves(healthy_job(8, 2, 960, 1.0, "even")), link_rate=125 * MB)
    losses = [Fault("power_off", "map", 10 * turn, 1, (4 + turn % 4,), 0) for turn in range(1, 30)]
    _, seconds = play(scenario, *losses)
    assert seconds < 150


@pytest.mark.parametrize(("nodes", "items"), [(8, 960), (8, 1030), (6, 777)])
def test_saves_hide_behind_the_map(nodes, items):
    """Each round takes 3.2 s, of a job of about 70."""
    scenario = replace(healthy_job(nodes, 2, items, 1.0, "even"), link_rate=125 * MB)
    assert play(with_saves(scenario))[1] < 1.03 * play(scenario)[1]


@pytest.mark.parametrize(("lost", "models"), [((), 1), ((0,), 2)])
def test_late_nodes_turn_to_the_driver_for_the_model_only_if_no_other_has_it(monkeypatch, lost, models):
    sent, has = [], Broadcast._has

    def count(self, route, source, number, tree):
        sent.append(tree_bytes(self.blocks[number].key[1], tree) * (source.id == DRIVER))
        return has(self, route, source, number, tree)

    monkeypatch.setattr(Broadcast, "_has", count)
    scenario = with_costs([1.0] * 200, nodes=1)
    scenario = replace(scenario, nodes=scenario.nodes + [replace(scenario.nodes[0], joins_at=30)] * 2)
    run, _ = play(scenario, Fault("kill", "map", 25, None, lost, 0), buffer_sizes=[100 * MB])
    assert min(run.sections.delivered_at.values()) < 25
    assert all(member.heard.work.items for member in run.coordinator.members.values())
    assert sum(sent) == models * 100 * MB


def test_a_job_that_waits_for_the_models_memory_gets_it_only_after_the_last_section():
    scenario = with_costs([1.0] * 200, nodes=1, save_s=5.0)
    saved = replace(scenario.jobs[0], buffer_sizes=[1000 * MB])
    other = replace(saved, count=1, elapsed_s=[0, 1], sections=None, driver=1, model=1, starts_at=3)
    world = World(replace(scenario, nodes=[NodeSpec(2, 1800 * MB)], jobs=[saved, other], heal_at=900))
    world.run_jobs()
    assert [*world.ended] == ["job0", "job1"] and items_mapped(world.ended["job0"]) == 200


def test_a_node_that_sits_out_later_sections_is_not_reported_as_lost():
    run, _ = play(with_costs([1.0] * 200), Fault("raise_always", "map", 20, None, (1,), 0))
    assert min(run.sections.delivered_at.values()) < 20
    assert {each.address: each.outcome for each in run.coordinator.members.values()} == {
        "host0": "ok",
        "host1": "sat out",
    }


def test_a_section_that_turns_costly_near_its_end_is_cut_though_little_of_it_is_left():
    costs = [6.0 if 1480 <= item < 1680 else 0.6 for item in range(2560)]
    run, _ = play(with_costs(costs, nodes=16, workers=2, save_s=6))
    assert run.sections.most_unsaved_s < 50
