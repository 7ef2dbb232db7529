"""What leaving nodes cost a job, in the simulator."""

from dataclasses import replace

import pytest

from simulator.faults import strike
from simulator.scale import healthy_job
from simulator.scenario import MB, Fault
from simulator.world import World

NODES, COUNT = 4, 160


def play(*faults, kind="striped", item_s=0.5, **job):
    scenario = healthy_job(NODES, 2, COUNT, item_s, "even")
    jobs = [replace(scenario.jobs[0], kind=kind, partial_bytes=4 * MB, **job)]
    world = World(replace(scenario, jobs=jobs, faults=list(faults), heal_at=900))
    world.play()
    members = list(world.ended["job0"].coordinator.members.values())
    return members, sum(member.heard.work.items for member in members) - COUNT


def notice(at_s, *nodes, kind="terminate", replaced_in_s=0.5, notice_s=600):
    return Fault(kind, "map", at_s, replaced_in_s, nodes, 0, notice_s)


@pytest.mark.parametrize("kind", ["striped", "whole", "gathered"])
@pytest.mark.parametrize("rebalance", [True, False])
def test_nothing_is_mapped_twice_on_nodes_that_are_all_replaced_twice(kind, rebalance):
    members, again = play(
        *(notice(1 + turn, turn % NODES) for turn in range(2 * NODES)), kind=kind, rebalance=rebalance
    )
    assert not again
    assert [member.outcome for member in members] == ["left"] * 2 * NODES + ["ok"] * NODES


def test_pieces_pass_through_the_driver_if_nodes_cannot_reach_each_other():
    members, again = play(Fault("reach_only_driver", "map", 1, None, (1,), 0), notice(3, 1), item_s=2)
    assert not again and members[1].reason == "it was told to leave"


def test_a_node_whose_adds_hang_is_not_waited_for():
    members, again = play(Fault("stall_add", "map", 0, None, (1,), 0), notice(3, 1, kind="drain"))
    assert again and "were mapped again" in members[1].reason


@pytest.mark.parametrize(("kind", "mapped"), [("drain", 2), ("terminate", 0)])
def test_only_a_drained_node_waits_for_long_items(kind, mapped):
    members, _ = play(notice(1, 1, kind=kind), item_s=20)
    assert (members[1].outcome, members[1].heard.work.items) == ("left", mapped)


@pytest.mark.parametrize("kind", ["drain", "terminate"])
def test_a_node_that_is_back_gives_up_the_items_that_a_leaving_one_has_begun(kind):
    """The simulator raises if an item runs on two nodes that answer."""
    scenario = healthy_job(2, 2, 4, 20, "even")
    job = replace(scenario.jobs[0], elapsed_s=[0, 1, 2, 22, 42])
    for paused in (0, 1):
        faults = [Fault("pause", "map", 0.5, 8, (paused,), 0), notice(5, 1 - paused, kind=kind)]
        World(replace(scenario, jobs=[job], faults=faults, heal_at=900)).play()


def test_a_drain_does_not_wait_for_a_job_that_is_only_winding_down():
    scenario = healthy_job(3, 1, 3, 1.0, "even")
    job = replace(scenario.jobs[0], elapsed_s=[0.0, 1.0, 100.0, 101.0], partial_bytes=8, writes=True)
    world = World(replace(scenario, jobs=[job], faults=[notice(1e6, 0)], heal_at=1e7))
    world.start()
    world.clock.run(5)
    coordinator, nodes = world.drivers[0].runs["job0"].coordinator, [machine.host for machine in world.machines]
    coordinator.wind_down(world.clock.now, is_called_off=True)
    world.clock.run(1)
    heard = [coordinator.members[node.id].heard for node in nodes]
    idle = next(at for at, each in enumerate(heard) if each.pieces and not each.mapping)
    strike(world, notice(0, idle, kind="drain", replaced_in_s=None))
    world.clock.run(2)
    assert not nodes[idle].alive and any(each.mapping for each in heard)
    assert coordinator.members[nodes[idle].id].outcome == "left"
