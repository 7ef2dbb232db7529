"""The simulator with uplinks."""

from dataclasses import replace

import pytest

from simulator.scale import healthy_job
from simulator.scenario import MB, draw
from simulator.world import World

RATE = 25e6


def broadcast(**racks):
    """Its seconds, and the nodes that were taken for slow or cut off."""
    scenario = healthy_job(57, 1, 57, 0.1, "even")
    job = replace(scenario.jobs[0], buffer_sizes=[60 * MB], partial_bytes=1000)
    world = World(replace(scenario, jobs=[job], link_rate=RATE, **racks))
    world.run_jobs()
    members = world.ended["job0"].coordinator.members.values()
    return max(m.heard.ready_at for m in members), [m.address for m in members if m.role != "relay" or m.cut_from]


@pytest.mark.parametrize(("tells_racks", "links", "most"), [(True, 1.2, 1.1), (False, 4, 1.1), (True, 0.2, 6)])
def test_uplinks_cost_only_what_they_must_and_no_node_is_blamed(tells_racks, links, most):
    seconds, blamed = broadcast(rack_size=16, uplink_rate=links * RATE, tells_racks=tells_racks)
    assert seconds <= most * broadcast()[0]
    assert not blamed


SHARING = [seed for seed in range(400) if sum(job.model == 0 for job in draw(seed).jobs) > 1][:16]


@pytest.mark.parametrize("seed", SHARING)
def test_jobs_that_share_a_model_keep_the_promises_in_racks(seed):
    scenario = draw(seed)
    World(replace(scenario, rack_size=2 + seed % 3, uplink_rate=scenario.link_rate, tells_racks=seed % 4 > 0)).play()
