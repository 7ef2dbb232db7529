"""Chains of `persist`, in the simulator: what moves, and what a loss costs."""

import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial
from itertools import pairwise
from random import Random
from types import SimpleNamespace

import pytest

from simulator.chains import FIRST_WITH_PERSIST, Chain, Step
from simulator.persist import ChainWorld
from simulator.scenario import KB, MB, Fault, JobSpec, NodeSpec, Scenario
from simulator.seeds import try_seed
from simulator.values import Violation
from treefold._driver.custody import Custody
from treefold._engine.core import holdings, ranges
from treefold._engine.core.parcels import Parcel
from treefold._engine.core.series import Series

ITEMS = 16


def begin(
    links,
    item_s=0.1,
    value_bytes=8 * MB,
    nodes=4,
    memory=1 << 36,
    rate=125e6,
    model_bytes=KB,
    writes=False,
    is_one_kind=False,
):
    """Each link is made from the last, which is then released. It returns in a pause before the final sum."""
    job = JobSpec(ITEMS, [item * item_s for item in range(ITEMS + 1)], [model_bytes], 64, "whole", writes=writes)
    jobs = [job, *(replace(job, page_items=1, model=number) for number in range(1, links + 1))]
    steps = [Step((), value_bytes), *(Step((last,), value_bytes, (last,)) for last in range(links - 1))]
    steps = [*steps[:-1], replace(steps[-1], pause_s=20), Step((links - 1,))]
    world = ChainWorld(Chain(Scenario(0, [NodeSpec(1, memory)] * nodes, jobs, rate, heal_at=1e5), steps, is_one_kind))
    world.start()
    world.clock.run(1e4, until=lambda: f"job{links - 1}" in world.ended)
    return world


def play(links, faults=(), **options):
    world = begin(links, **options)
    for fault in faults:
        world.clock.after(10, world._strike, fault)
    return finish(world)


def finish(world):
    world.clock.run(1e4, until=world.all_ended)
    assert world.all_ended() and not world.errors
    return world


def fault(kind, *nodes):
    return Fault(kind, "map", 0, None, nodes, 0, notice_s=30)


def mapped_again(world):
    return [ranges.size(repair.items) for _, repair in world.repairs]


def fetched_bytes(world):
    return sum(getattr(host, "fetched_bytes", 0) for host in world.hosts.values())


@pytest.mark.parametrize("first", [10, 70])
def test_seeds_with_persist_keep_every_promise(first):
    assert not [*filter(None, map(try_seed, range(FIRST_WITH_PERSIST + first, FIRST_WITH_PERSIST + first + 10)))]


def test_a_driver_that_takes_any_parcel_is_found(monkeypatch):
    monkeypatch.setattr(Series, "counts", lambda series, parcel: True)
    assert any("wrong values" in try_seed(FIRST_WITH_PERSIST + seed) for seed in range(20))


def test_values_that_are_never_dropped_are_found(monkeypatch):
    monkeypatch.setattr(holdings.Holdings, "_keep_only", lambda *_: None)
    with pytest.raises(Violation, match="left behind"):
        play(2)._tidy_up()


def test_in_a_short_healthy_chain_no_value_moves():
    world = play(2)
    assert not (fetched_bytes(world) or world.repairs)


@pytest.mark.parametrize(("value_bytes", "moves"), [(8 * MB, True), (800 * MB, False)])
def test_a_slow_nodes_values_move_only_where_that_pays(value_bytes, moves):
    slow = replace(fault("slow_node", 0), slowdown=10)
    assert bool(fetched_bytes(play(1, [slow], value_bytes=value_bytes))) == moves


@pytest.mark.parametrize("kind", ["kill", "power_off", "pause", "isolate"])
def test_a_loss_costs_that_nodes_items_in_each_link(kind):
    assert mapped_again(play(2, [fault(kind, 1)])) == [ITEMS // 4] * 2


@pytest.mark.parametrize("kind", ["drain", "terminate", "reach_only_driver"])
def test_nothing_is_mapped_again_for_a_node_that_can_still_send(kind):
    faults = [fault(kind, 1), fault(kind, 2), replace(fault("slow_node", 1), slowdown=20)]
    world = play(2, faults)
    assert fetched_bytes(world) and not world.repairs


@pytest.mark.parametrize("links", [20, 23])
@pytest.mark.parametrize(("value_bytes", "most"), [(KB, holdings.SHORTEST_CHAIN), (8 * MB, holdings.LONGEST_CHAIN)])
def test_a_long_chains_repair_starts_from_second_copies(links, value_bytes, most):
    assert len(play(links, [fault("kill", 1)], value_bytes=value_bytes).repairs) < most


def test_one_survivor_goes_back_to_the_start():
    assert len(play(9, [fault("kill", 1, 2, 3)]).repairs) == 9


@pytest.mark.parametrize(
    ("options", "lengths"),
    [
        ({}, [9]),
        ({"writes": True}, [1] * 9),
        ({"memory": 800 * MB, "model_bytes": 22 * MB}, [4, 4, 1]),
        ({"item_s": 30}, [2, 2, 2, 2, 1]),
    ],
    ids=["plain", "writes", "large", "long"],
)
def test_one_repair_goes_through_as_many_links_as_fit(options, lengths):
    world = play(9, [fault("kill", 1, 2, 3)], value_bytes=KB, is_one_kind=True, **options)
    assert [len(repair.links) for _, repair in world.repairs] == lengths


def test_what_a_series_lacks_follows_each_change():
    random, series, nodes = Random(0), Series(1, 200, "values", []), {}
    for _ in range(3000):
        start, node, draw = random.randrange(200), random.choice("abcd"), random.random()
        if draw < 0.4:
            series.add(Parcel(1, start, min(start + random.choice([1, 3, 20]), 200), b"", 1), node)
        elif draw < 0.8 and series.holders:
            series.remove(parcel := random.choice([*series.holders]), random.choice(series.holders[parcel]))
        elif draw < 0.85:
            nodes = dict.fromkeys(random.sample("abcd", random.randrange(5)))
        else:
            assert series.to_repair(nodes) == series.missing(nodes)


def test_all_who_wait_share_one_look():
    async def decisions_while_they_wait():
        keeper, decisions = Custody(SimpleNamespace(by_node={}, heads=[]), None, print), []
        keeper.holdings.finish(series := keeper.holdings.begin(200, "values", [], "call"), b"", 1.0, 1e9)
        keeper.decide, looks = lambda **_: decisions.append(1), Counter()

        def is_over(item):
            looks[item] += 1
            return looks[item] > 5

        waits = (keeper.locate([series], [(item, item + 1)], "a", [], partial(is_over, item)) for item in range(200))
        await asyncio.gather(*waits, return_exceptions=True)
        assert {*looks.values()} == {6}
        return len(decisions)

    assert asyncio.run(decisions_while_they_wait()) == 200 + 5


def test_a_repair_of_minutes_is_no_stall():
    assert mapped_again(play(2, [fault("kill", 1)], item_s=40))


def test_a_repair_gets_the_memory_of_the_job_that_waits_for_it():
    world = play(2, [fault("kill", 1)], nodes=2, memory=450 * MB, model_bytes=250 * MB, rate=1e9)
    assert len(world.repairs) == 2


def test_a_long_repair_keeps_its_progress_through_further_losses():
    links, world = 20, begin(20, value_bytes=KB)
    world.clock.after(10, world._strike, replace(fault("kill", 1, 2, 3), lasts_s=1))
    for node, link in enumerate([8, 11, 14, 17]):
        world.clock.run(1e4, until=lambda link=link: any(repair.series.id == link for _, repair in world.repairs))
        world._strike(replace(fault("kill", node), lasts_s=0.1))
    order = [repair.series.id for _, repair in finish(world).repairs]
    assert len(order) > links and max(a - b for a, b in pairwise(order)) < 2 * holdings.SHORTEST_CHAIN
    world._tidy_up()


@pytest.mark.parametrize("writes", [False, True])
@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_a_repair_that_loses_its_inputs_does_not_wait_for_the_one_behind_it(kind, writes):
    world = begin(2, item_s=1, writes=writes)
    world.clock.after(10, world._strike, fault("kill", 3))

    def repairing():
        job = world.repairs[1][0] if len(world.repairs) > 1 else None
        busy = ((at, machine.host.scheduler.workers.busy) for at, machine in enumerate(world.machines) if machine.host)
        return [at for at, workers in busy if any(each.task.job == job for each in workers.values())]

    world.clock.run(1e4, until=repairing)
    world._strike(fault(kind, repairing()[-1]))
    struck_at = world.clock.now
    assert finish(world).clock.now < struck_at + 30
    assert not any(series.unmended for series in world.series.values())
