"""The end of a broadcast that one relay holds up, in the simulator."""

from dataclasses import replace

from simulator import faults
from simulator.scale import healthy_job
from simulator.scenario import MB, Fault
from simulator.world import World

NODES, SLOW_RELAY, TRANSFER_S = 40, 13, 10.0


def behind_a_slow_relay():
    """Its link has a third of the others' rate, which is too much for it to be blamed."""
    scenario = replace(healthy_job(NODES, 1, NODES, 300, "even"), link_rate=20 * MB, heal_at=1e5)
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], buffer_sizes=[2 * MB] * 100, partial_bytes=1000)]))
    world.machines[SLOW_RELAY].link_slowdown = 3
    world.start()
    world.clock.run(0.1)
    return world, world.drivers[0].runs["job0"].coordinator


def lacking(job):
    return {member.id for member in job.members.values() if member.live and not member.heard.has_inputs}


def test_nodes_below_a_slow_relay_finish_from_those_that_have_everything():
    world, job = behind_a_slow_relay()
    world.clock.run(1.1 * TRANSFER_S)
    assert len(lacking(job)) > 10
    world.clock.run(0.4 * TRANSFER_S)
    assert lacking(job) == {world.machines[SLOW_RELAY].host.id}


def test_they_finish_even_if_those_sources_go():
    world, job = behind_a_slow_relay()
    world.clock.run(1.1 * TRANSFER_S)
    sources = {source.id for node in lacking(job) for source in job.members[node].ordered.sources} - lacking(job)
    victims = [number for number, machine in enumerate(world.machines) if machine.host.id in sources]
    assert len(victims) > 10
    for victim in victims:
        faults.strike(world, Fault("power_off", "start", 0, None, (victim,), 0))
    world.clock.run(4 * TRANSFER_S, until=lambda: not lacking(job))
    assert not lacking(job) and sum(member.live for member in job.members.values()) == NODES - len(victims)
