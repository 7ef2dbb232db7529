"""Items return to the workers that have built their state, in the simulator."""

from dataclasses import replace
from random import Random

import pytest

from simulator.lasting import FIRST_WITH_STATE, Inversion, InversionWorld
from simulator.scenario import KB, MB, Fault, JobSpec, NodeSpec, Scenario
from simulator.seeds import try_seed
from treefold._engine.core import ranges
from treefold._engine.core.messages import Mapped
from treefold._engine.core.whereabouts import Placement, Whereabouts

SHOTS, ITEM_S = 48, 0.02


def play(batches, *, is_live, building_s=1.0, faults=(), nodes=3):
    jobs = [
        JobSpec(len(batch), [ITEM_S * at for at in range(len(batch) + 1)], [KB, MB], 64 * KB, code=0)
        for batch in batches
    ]
    scenario = Scenario(1, [NodeSpec(4, 4000 * MB)] * nodes, jobs, 1000 * MB, 1e-4, [*faults], 1000.0)
    (world := InversionWorld(Inversion(scenario, batches, building_s, is_live))).play()
    assert not world.errors
    return world


def test_live_values_are_built_once():
    world = play([[*range(SHOTS)]] * 8, is_live=True)
    assert world.builds == dict.fromkeys(range(SHOTS), 1)
    rows = [each.span for owners in world.whereabouts.place(0, range(SHOTS)).owners.values() for each in owners]
    assert sorted(rows) == [(start, start + 4) for start in range(0, SHOTS, 4)]


def test_the_items_of_random_batches_are_built_once():
    random = Random(0)
    batches = [random.sample(range(SHOTS), SHOTS // 2) for _ in range(12)]
    assert {*play(batches, is_live=False).builds.values()} == {1}


def test_a_lost_node_costs_only_its_own_values_and_only_once():
    kill = Fault("kill", "map", 4.5, None, (1,), 0)
    world = play([[*range(SHOTS)]] * 30, is_live=True, faults=[kill])
    assert sorted(world.builds.values()) == [1] * 32 + [2] * 16
    assert [*map(ranges.size, world.whereabouts.place(0, range(SHOTS)).homes.values())] == [24, 24]


@pytest.mark.parametrize(("building_s", "moves"), [(0.03, True), (1.0, False)])
def test_an_item_moves_only_if_its_wait_would_be_longer_than_its_build(building_s, moves):
    first = play([[*range(SHOTS)]], is_live=False, building_s=building_s, nodes=1)
    owners = first.whereabouts.place(0, range(SHOTS)).owners.popitem()[1]
    of_one_worker = [at for each in owners if each.worker == owners[0].worker for at in range(*each.span)]
    world = play([[*range(SHOTS)], of_one_worker], is_live=False, building_s=building_s, nodes=1)
    assert (world.builds.total() > SHOTS) == moves


def test_state_that_all_items_share_or_that_does_not_last_ties_no_item():
    shared, once = Whereabouts(), [("a", Mapped((at, at + 1), at % 2, 1.0, float(at < 2))) for at in range(8)]
    shared.learn(0, range(8), Placement(mapped=once))
    assert not shared.has_state(0)

    passing, always = Whereabouts(), Placement(mapped=[("a", Mapped((at, at + 1), 1, 2.0, 1.0)) for at in range(8)])
    passing.learn(0, range(8), always)
    assert passing.place(0, range(8)).homes == {"a": [(0, 8)]}
    passing.learn(0, range(8), always)
    assert passing.place(0, range(8)) == Placement()
    passing.learn(0, range(8), replace(always, piece_s=5.0))
    assert passing.place(0, range(8)) == Placement()


@pytest.mark.parametrize("first", [0, 10, 20])
def test_drawn_faults(first):
    assert not [*filter(None, map(try_seed, range(FIRST_WITH_STATE + first, FIRST_WITH_STATE + first + 10)))]
