"""Chosen scenarios in the simulator, for costs that the promises do not bound and for cases that seeds seldom draw."""

from dataclasses import replace

from simulator.scale import healthy_job
from simulator.scenario import MB, Fault
from simulator.world import World


def play(scenario, *faults, **job):
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], **job)], faults=list(faults), heal_at=600))
    world.run_jobs()
    return world, world.ended["job0"].coordinator


def mapped(coordinator):
    return [member.status.work.items for member in coordinator.members.values()]


def test_large_items_cross_the_drivers_link_once():
    scenario = replace(healthy_job(16, 2, 100, 0.5, "noisy"), link_rate=125e6)
    world, _ = play(scenario, partial_bytes=MB, page_items=1, page_bytes=100 * MB)
    assert world.clock.now < 1.1 * 100 * 100 * MB / scenario.link_rate


def test_a_long_item_that_was_raced_in_vain_splits_no_piece():
    costs = [0, 5, 9, *(9 + 0.1 * item for item in range(1, 7))]
    _, coordinator = play(healthy_job(2, 1, 8, 0.1, "even"), elapsed_s=costs, rebalance=False, speculate=True)
    assert sum(mapped(coordinator)) > 8
    assert list(coordinator.reduction.holders) == [(0, 4), (4, 8)]


def test_merges_that_hang_in_a_round_are_done_elsewhere():
    hang = Fault("hang_merge", "round", 0.0, None, (1, 2, 3), 0)
    world, coordinator = play(healthy_job(4, 1, 4, 0.1, "even"), hang, kind="whole")
    assert coordinator.reduction.rounds > 1
    assert mapped(coordinator) == [1, 1, 1, 1]
    assert world.clock.now < 100


def test_only_a_lost_nodes_items_are_mapped_again_and_by_all_survivors():
    kill = Fault("kill", "map", 1.5, None, (5,), 0)
    _, coordinator = play(healthy_job(9, 2, 9 * 32, 0.1, "even"), kill, rebalance=False)
    counts = mapped(coordinator)
    assert counts[:5] + counts[6:] == [36] * 8
