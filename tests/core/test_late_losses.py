"""What a loss costs in the broadcast and in the last round, in the simulator."""

from collections import Counter
from dataclasses import replace

import pytest

from simulator import faults, stripes
from simulator.late_losses import Losing, Trial
from simulator.node_state import NodeJob
from simulator.scale import healthy_job
from simulator.scenario import MB, Fault
from simulator.world import World
from treefold._engine.core.job import pieces
from treefold._engine.core.job.assignment import Assignment

LONG_ITEM_S = 30.0


def started(scenario, **job):
    never = Fault("power_off", "map", 1e6, None, (0,), 0)  # or the world would allow no item to be mapped twice
    jobs = [replace(scenario.jobs[0], **job)]
    world = World(replace(scenario, jobs=jobs, link_rate=62.5e6, heal_at=1e5, faults=[never]))
    world.drivers[0].link_rate = world.scenario.link_rate
    world.start()
    world.clock.run(0.1)
    return world, world.drivers[0].runs["job0"].coordinator


def power_off(world, node):
    faults.strike(world, Fault("power_off", "map", 0, None, (node,), 0))


def at_the_last_round(*, has_lost_a_node):
    scenario = healthy_job(5, 1, 10, LONG_ITEM_S, "even")
    world, coordinator = started(scenario, partial_bytes=100 * MB)
    if has_lost_a_node:
        world.clock.after(LONG_ITEM_S / 2, power_off, world, 4)
    world.clock.run(1000, until=lambda: coordinator.reduction.is_final)
    return world, coordinator


@pytest.mark.parametrize("victim", [1, 3])
def test_a_further_loss_in_the_last_round_costs_no_long_item(victim):
    world, coordinator = at_the_last_round(has_lost_a_node=True)
    world.drivers[0].machine.link_slowdown = 5  # so that the round outlasts the copies
    world.clock.run(0.5)
    world.clock.run(10, until=lambda: not coordinator.pieces.transfers())
    began = world.clock.now
    power_off(world, victim)
    world.clock.run(200, until=world.all_ended)
    assert coordinator.reduction.rounds > 1
    assert world.clock.now < began + LONG_ITEM_S / 2


def test_a_job_that_has_lost_no_node_copies_nothing_beside_its_round():
    world, coordinator = at_the_last_round(has_lost_a_node=False)
    world.clock.run(200, until=lambda: world.all_ended() or coordinator.pieces.transfers())
    assert world.all_ended()


def test_nodes_that_map_a_broken_rounds_items_send_one_partial_in_the_next(monkeypatch):
    monkeypatch.setattr(stripes, "BATCHES", 24)  # with few, filling the pipeline would take most of the round
    world, coordinator = started(healthy_job(8, 1, 16, 5.0, "even"), partial_bytes=200 * MB)
    transfer_s = 200 * MB / world.scenario.link_rate
    world.clock.run(100, until=lambda: coordinator.reduction.is_final)
    world.clock.after(1.0, power_off, world, 3)
    world.clock.run(100, until=lambda: coordinator.reduction.rounds > 1)
    began = world.clock.now
    world.clock.run(100, until=world.all_ended)
    assert transfer_s < world.clock.now - began < 1.5 * transfer_s


def test_a_machine_of_three_nodes_lost_in_the_last_round_costs_under_a_wave_of_its_items():
    world = Losing(Trial(nodes=18, together=3, gap_s=0))
    job = world.coordinator
    world.clock.after(7, world.lose, 1)
    world.run_until(lambda: job.reduction.root_bytes)
    world.drivers[0].machine.link_slowdown = 10  # so that the round outlasts the copies
    world.clock.run(2)
    rounds, mapped = job.reduction.rounds, sum(member.heard.work.items for member in job.members.values())
    world.lose(1)
    world.run_until(lambda: job.reduction.rounds > rounds)
    assert job.reduction.root_bytes
    world.run_until()
    assert sum(member.heard.work.items for member in job.members.values()) < mapped + 3 * 4
    assert not job.goals.has_sections


def test_a_late_driver_does_not_make_lost_items_go_out_in_long_spans(monkeypatch):
    monkeypatch.setattr(pieces.Pieces, "copy_s", lambda *_: 3.0)  # all but a millisecond of it in the driver's loop
    world, coordinator = started(healthy_job(8, 1, 800, 2.0, "even"), partial_bytes=MB // 16)
    world.clock.after(5.0, power_off, world, 4)
    world.clock.run(100, until=lambda: coordinator.safekeeping.is_on)
    assert coordinator.safekeeping.is_on and coordinator.sections.least_items == 1


def test_a_round_goes_on_with_the_chunks_that_a_lost_node_had_no_part_in():
    scenario = healthy_job(8, 1, 8, LONG_ITEM_S, "even")
    world, coordinator = started(scenario, kind="sparse", has_windows=True, line_items=1)
    world.clock.run(100, until=lambda: coordinator.reduction.is_final)
    world.clock.after(0.5, power_off, world, 3)
    world.clock.run(LONG_ITEM_S)
    world.clock.run(LONG_ITEM_S, until=lambda: coordinator.reduction.is_final)
    assert 0.65 < coordinator.reduction.root_bytes / scenario.jobs[0].partial_bytes <= 0.7  # its strip is the rest
    world.clock.run(10, until=world.all_ended)
    assert world.all_ended()


def test_a_guarded_jobs_merges_cost_the_driver_no_walk_over_all_pieces(monkeypatch):
    walks, tile, cover_orphans = Counter(), pieces.tile, Assignment.cover_orphans
    monkeypatch.setattr(pieces, "tile", lambda *given: walks.update(["tile"]) or tile(*given))
    monkeypatch.setattr(Assignment, "cover_orphans", lambda *given: walks.update(["cover"]) or cover_orphans(*given))
    world, coordinator = started(healthy_job(5, 1, 200, 2.0, "even"), partial_bytes=MB)
    world.clock.after(5.0, power_off, world, 4)
    world.clock.run(30)
    assert coordinator.safekeeping.is_on
    walks.clear()
    world.clock.run(200, until=lambda: coordinator.reduction.is_final)
    assert 1 <= walks["tile"] <= 3 and walks["cover"] <= 3


@pytest.mark.parametrize(("time_outs", "is_cut"), [(1, False), (1000, True)])
def test_one_time_out_of_a_new_source_does_not_cut_the_pair(monkeypatch, time_outs, is_cut):
    connect, tries = NodeJob.connect, {}

    def slow_at_first(job, peer, patience_s):
        pair = job.node.id, peer.id
        tries.setdefault(pair, time_outs * (job.node.clock.now > 1 and peer.id in coordinator.members))
        if tries[pair] > 0:
            tries[pair] -= 1
            struck.add(pair)
            yield patience_s
            raise TimeoutError
        return (yield from connect(job, peer, patience_s))

    struck = set()
    monkeypatch.setattr(NodeJob, "connect", slow_at_first)
    world, coordinator = started(healthy_job(8, 1, 8, 1.0, "even"), buffer_sizes=[600 * MB], partial_bytes=1000)
    world.clock.after(2.0, power_off, world, 1)
    world.clock.run(100, until=lambda: all(each.heard.has_inputs for each in coordinator.members.values() if each.live))
    live = {node for node, member in coordinator.members.items() if member.live}
    assert struck and len(live) == 7
    assert any(coordinator.members[node].cut_from & live for node in live) == is_cut
