"""Healthy jobs on large clusters: `python -m simulator.scale driver`, or `... balance --items 1250000`."""

import argparse
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from random import Random

from treefold._engine.core.job.coordinator import Coordinator, Send
from treefold._engine.core.job.sections import SAVES
from treefold._engine.core.messages import NodeId, Status
from treefold._engine.core.tree import cover

from .run import Run
from .scenario import MB, JobSpec, NodeSpec, Scenario, SectionsSpec, item_costs
from .world import World

LINK_RATE = 1.25e9
MEMORY = 1 << 38


def healthy_job(nodes: int, workers: int, items: int, item_s: float, costs: str, seed: int = 0) -> Scenario:
    job = JobSpec(items, item_costs(Random(seed), items, item_s, costs), [4 * MB], 400 * MB)
    return Scenario(seed, [NodeSpec(workers, MEMORY)] * nodes, [job], LINK_RATE)


def in_sections(scenario: Scenario, items: int, **options) -> Scenario:
    """Of so many items each, or as it is with 0."""
    job = scenario.jobs[0]
    sections = SectionsSpec(list(cover(0, job.count, job.count, items)), **options) if items else None
    return replace(scenario, jobs=[replace(job, sections=sections)])


def with_saves(scenario: Scenario, **options) -> Scenario:
    return replace(scenario, jobs=[replace(scenario.jobs[0], sections=SectionsSpec(cadence=SAVES, **options))])


def driver_cost(scenario: Scenario, meter: Callable[[], float] = time.process_time) -> Counter[str]:
    """Messages, and how far `meter` advances inside the coordinator, with heartbeats counted apart."""
    totals: Counter[str] = Counter()
    last_news: dict[NodeId, object] = {}

    def metered(account: str, call: Callable, *args, **options):
        began = meter()
        result = call(*args, **options)
        totals[account] += meter() - began
        return result

    class Metered(Coordinator):
        def node_connected(self, *args, **options) -> None:
            metered("cost", super().node_connected, *args, **options)

        def heard(self, node: NodeId, status: Status, now: float) -> None:
            news = (status.state, len(status.pieces), bool(status.unstarted), bool(status.running))
            is_heartbeat, last_news[node] = last_news.get(node) == news, news
            totals["heartbeats" if is_heartbeat else "messages"] += 1
            metered("heartbeat cost" if is_heartbeat else "cost", super().heard, node, status, now)

        def accepts(self, *args) -> bool:
            return metered("cost", super().accepts, *args)

        def decide(self, now: float) -> list:
            commands = metered("cost", super().decide, now)
            totals["messages"] += sum(isinstance(command, Send) for command in commands)
            return commands

    world = _run(World(scenario, coordinator_type=Metered))
    totals["job_s"] = world.clock.now
    return totals


def balance(scenario: Scenario) -> tuple[float, Counter[NodeId]]:
    """The share of cores that were busy from the first node's start to the round's, and each node's pieces."""
    run: Run = _run(World(scenario)).ended["job0"]
    coordinator, cores = run.coordinator, sum(node.workers for node in scenario.nodes)
    map_s = coordinator.reduction.reducing_since - min(member.heard.ready_at for member in coordinator.members.values())
    return run.spec.elapsed_s[-1] / cores / map_s, Counter(coordinator.reduction.holders.values())


def _run(world: World) -> World:
    world.drivers[0].link_rate = world.scenario.link_rate  # which the broadcast of a large model would have measured
    world.run_jobs()
    return world


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m simulator.scale", description=__doc__)
    parser.add_argument("table", choices=["driver", "balance"])
    parser.add_argument("--costs", choices=["even", "noisy", "clustered"], default="even")
    parser.add_argument("--item-s", type=float, default=0.1, help="what an item costs on average")
    parser.add_argument("--items", type=int, default=1_200_000, help="for balance, at 300 nodes of 32 workers")
    parser.add_argument("--sections", type=int, default=0, help="for driver: at least so many")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if options.table == "balance":
        busy, pieces = balance(healthy_job(300, 32, options.items, options.item_s, options.costs, options.seed))
        print(
            f"{options.items} items, {options.costs}: {busy:.1%} busy, {pieces.total()} pieces on {len(pieces)} nodes,"
            f" at most {max(pieces.values())} on one"
        )
        return
    print("nodes  job s  messages  CPU s  heartbeats  their CPU s")
    for nodes in (10, 100, 300, 1000):
        job = healthy_job(nodes, 2, 100 * nodes, options.item_s, options.costs, options.seed)
        cost = driver_cost(in_sections(job, options.sections and 100 * nodes // options.sections))
        print(
            f"{nodes:5} {cost['job_s']:6.1f} {cost['messages']:9} {cost['cost']:6.3f}"
            f" {cost['heartbeats']:11} {cost['heartbeat cost']:12.3f}"
        )


if __name__ == "__main__":
    main()
