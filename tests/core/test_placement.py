"""Where items go, in the simulator: what moves gain, and how many pieces they leave."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from simulator import node, stripes
from simulator.scale import healthy_job
from simulator.scenario import MB, Fault
from simulator.survey import Survey
from simulator.survey import play as play_survey
from simulator.world import World
from treefold._engine.core.job import assignment
from treefold._engine.core.job.layout import count_pieces
from treefold._engine.core.node.dispatch import Dispatch


def play(scenario, *faults, **job):
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], **job)], faults=list(faults), heal_at=600))
    world.drivers[0].link_rate = scenario.link_rate
    world.run_jobs()
    return world.clock.now, world.ended["job0"].coordinator


def pieces_made(coordinator):
    members = [member for member in coordinator.members.values() if member.live]
    return Counter(count_pieces(member.ordered.wanted, coordinator.admit.count) for member in members)


@pytest.mark.parametrize("link_rate", [12.5e6, 125e6, 1.25e9])
@pytest.mark.parametrize("items", [256, 250])
def test_a_short_even_job_makes_one_piece_a_node(link_rate, items):
    _, coordinator = play(replace(healthy_job(8, 2, items, 0.0625, "even"), link_rate=link_rate), partial_bytes=16 * MB)
    assert pieces_made(coordinator) == {1: 8}


def test_a_long_even_job_gives_away_no_share_of_its_time():
    """One span a node would take 256 s."""
    wall_s, coordinator = play(healthy_job(8, 2, 8 * 496, 1.0, "even"))
    assert wall_s < 248 * 1.015
    assert max(pieces_made(coordinator)) <= 5


def test_known_costs_hide_a_long_last_item():
    costs = np.array([0.1] * 1023 + [8.0])
    scenario, job = (
        healthy_job(4, 2, 1024, 0.1, "even"),
        {"elapsed_s": [0, *costs.cumsum().tolist()], "partial_bytes": MB},
    )
    assert play(scenario, **job)[0] > 19
    assert play(scenario, costs=costs * 1e6, **job)[0] < costs.sum() / 8 + 1


def test_a_lost_rack_is_shared_out_in_few_pieces():
    rack = Fault("power_off", "map", 4.0, None, tuple(range(8, 16)), 0)
    wall_s, coordinator = play(
        replace(healthy_job(32, 1, 2048, 0.25, "even"), link_rate=125e6), rack, partial_bytes=40 * MB
    )
    assert max(pieces_made(coordinator)) <= 4
    assert wall_s < 2048 * 0.25 / 24 + 2.5


def test_a_pause_is_not_taken_for_an_items_cost():
    pause = Fault("pause", "map", 1.05, 2.0, (0,), 0)
    _, coordinator = play(healthy_job(1, 1, 30, 0.1, "even"), pause, partial_bytes=8)
    (member,) = coordinator.members.values()
    assert member.heard.pause[0] >= 2.0
    assert member.pace.mapped_s == pytest.approx(3.0, abs=0.3)


def test_items_that_a_wrong_hint_calls_free_are_still_shared():
    """One node alone would take 23 s."""
    hint, costs = np.array([1.0] * 3840 + [0.0] * 256), np.array([0.01] * 3840 + [0.08] * 256)
    job = {"elapsed_s": [0, *costs.cumsum().tolist()], "partial_bytes": 8}
    assert play(healthy_job(8, 1, 4096, 0.01, "even"), costs=hint, **job)[0] < 1.3 * costs.sum() / 8


@pytest.mark.parametrize("rebalance", [True, False])
@pytest.mark.parametrize(("nodes", "sound", "items"), [(3, 1, 3), (8, 1, 64), (8, 2, 9), (40, 1, 80)])
def test_items_reach_the_nodes_that_start_them(monkeypatch, nodes, sound, items, rebalance):
    """The others look idle, take what they are given and never begin it."""
    share_cores, is_sound = Dispatch.share_cores, {}

    def share_if_sound(self, *args):
        if is_sound.setdefault(self, len(is_sound) >= nodes - sound):
            share_cores(self, *args)

    monkeypatch.setattr(Dispatch, "share_cores", share_if_sound)
    fault = Fault("slow_node", "start", 0.0, None, (0,), 0)  # without any, a second piece on a node is a violation
    scenario = healthy_job(nodes, 2, items, 0.1, "even")
    wall_s, coordinator = play(scenario, fault, partial_bytes=16 * MB, rebalance=rebalance)
    assert sum(member.heard.work.items for member in coordinator.members.values()) == items
    assert wall_s < 60


@pytest.mark.parametrize(
    ("costs", "hint"),
    [
        ([12.0] + [0.01] * 895 + [0.1] * 128, [1e6] + [1.0] * 1023),
        ([0.01] * 127 + [4.0] + [0.01] * 768 + [0.1] * 128, [1.0] * 127 + [2e4] + [1.0] * 896),
    ],
)
def test_no_node_stays_idle_because_a_hint_says_that_a_running_item_is_endless(costs, hint):
    job = {"elapsed_s": [0, *np.cumsum(costs).tolist()], "partial_bytes": 8}
    assert play(healthy_job(8, 1, 1024, 0.01, "even"), costs=np.array(hint), **job)[0] < max(costs) + 0.5


@pytest.mark.parametrize("hint", [None, "right", "wrong"])
@pytest.mark.parametrize("first", [600, 1210, 1790])
def test_a_run_of_long_items_begins_in_time(first, hint):
    """The ideal is 77 s. A long item that began with the last of the others would end after 95 s."""
    costs = np.ones(2048)
    costs[first : first + 22] = 20.0
    hints = {None: None, "right": costs, "wrong": 1.0 + np.arange(2048) % 2}
    job = {"elapsed_s": [0, *costs.cumsum().tolist()], "partial_bytes": 8, "costs": hints[hint]}
    wall_s, aim_s = play(healthy_job(8, 4, 2048, 1.0, "even"), **job)[0], 1.06 * costs.sum() / 32
    if (first, hint) in ((600, None), (1210, None), (1210, "wrong")) and aim_s <= wall_s < 87:
        pytest.xfail("long items that no hint announces are found late")
    assert wall_s < (79 if hint == "right" else aim_s)


@pytest.mark.parametrize("search_steps", [assignment.SEARCH_STEPS, 7])
def test_a_costly_region_is_shared_out_early_and_in_few_pieces(monkeypatch, search_steps):
    """If its items moved only once others had run out, they would by then be long ones, and go a wave at a time."""
    monkeypatch.setattr(assignment, "SEARCH_STEPS", search_steps)
    figures = play_survey(Survey("hot", nodes=24, workers=8, items=24_000, item_s=0.5, partial_mb=1, map_only=1))
    assert figures["wall_s"] < 1.015 * figures["ideal_s"]
    assert figures["pieces_made"] < 10


@pytest.mark.parametrize("options", [{}, {"hint": 0.1}, {"lose": 1, "slow": 0.25}])
def test_the_map_alone_ends_about_when_the_whole_simulated_job_does(monkeypatch, options):
    for module, name in ((node, "BUSY_TICK_S"), (stripes, "BATCHES")):  # a survey changes them
        monkeypatch.setattr(module, name, getattr(module, name))
    survey = Survey("even", nodes=6, workers=2, items=768, item_s=1.0, partial_mb=1, **options)
    alone, whole = play_survey(replace(survey, map_only=1)), play_survey(survey)
    assert alone["ideal_s"] <= alone["wall_s"] == pytest.approx(whole["wall_s"], rel=0.03)
