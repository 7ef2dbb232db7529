"""A small call goes to few nodes, and still ends on any survivor."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from simulator.scale import healthy_job
from simulator.scenario import Fault
from simulator.world import World
from treefold._engine.core.job.crews import Candidate, Crews
from treefold._engine.core.messages import Admit

NODES = [Candidate(f"node{at}", f"host{at}:1", "", 8, 0) for at in range(20)]


def call(name, count, model_bytes=0, caller="me"):
    return Admit(name, count, [model_bytes], 0, 0, 0, b"", caller=caller)


@pytest.mark.parametrize(("count", "nodes"), [(1, 1), (8, 1), (9, 2), (80, 10), (81, 0)])
def test_a_call_gets_as_many_nodes_as_it_fills_unless_that_is_most(count, nodes):
    assert len(Crews().choose(call("a", count), NODES, 0.0)) == nodes


def test_callers_spread_over_the_cluster():
    assert len({Crews().choose(call("a", 1, caller=str(caller)), NODES, 0.0)[0] for caller in range(40)}) > 12


def test_calls_stay_on_their_node_until_it_is_crowded():
    crews = Crews()

    def next_node(now):
        (node,) = crews.choose(call("a", 1), NODES, now)
        crews.release("a")
        return node

    first = next_node(0.0)
    assert next_node(1.0) == first
    crews.heard(first, call("a", 1), SimpleNamespace(state="admitted", cores=2.0), 1.0)
    assert first != next_node(2.0) == next_node(100.0)


def test_calls_that_run_together_spread_but_share_one_broadcast_of_a_large_model():
    crews = Crews()
    assert len({crews.choose(call(str(at), 8), NODES, 0.0)[0] for at in range(5)}) == 5
    assert crews.choose(call("large", 1, 1 << 30), NODES, 0.0) == []


def play(*faults, partial_bytes=8):
    scenario = healthy_job(16, 2, 2, 1.0, "even")
    world = World(
        replace(scenario, jobs=[replace(scenario.jobs[0], partial_bytes=partial_bytes)], faults=[*faults], heal_at=600)
    )
    world.run_jobs()
    members, addresses = world.ended["job0"].coordinator.members.values(), [each.address for each in world.machines]
    return world.clock.now, {addresses.index(member.address): member.heard.work.returned for member in members}


@pytest.mark.parametrize("phase", ["start", "map"])
@pytest.mark.parametrize("kind", ["power_off", "pause", "kill", "terminate_all"])
def test_it_ends_on_the_only_survivor(kind, phase):
    (crew,) = play()[1]
    survivor = (crew + 5) % 16
    wall_s, mapped = play(Fault(kind, phase, 0.0, None, tuple({*range(16)} - {survivor}), 0))
    assert mapped[survivor] == 2 and wall_s < 6


@pytest.mark.parametrize("kind", ["gray_in", "gray_out", "crash_always", "raise_always"])
def test_it_gets_away_from_a_node_that_answers_but_is_sick(kind):
    (crew,) = play()[1]
    wall_s, mapped = play(Fault(kind, "start", 0.0, None, (crew,), 0), partial_bytes=1 << 20)
    assert sum(items for node, items in mapped.items() if node != crew) >= 2 and wall_s < 20
