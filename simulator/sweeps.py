"""`benchmarks.aperture_job` with two workers a node, and what its rounds carry: `python -m simulator.sweeps`.

Links are charged for the bytes that Windows cover. Processors and connections cost nothing.
"""

import argparse
from collections.abc import Sequence
from dataclasses import replace
from random import Random
from typing import NamedTuple

import numpy as np

from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.reduction import CollectRoot
from treefold._engine.core.tree import Span

from .scale import MEMORY
from .scenario import KB, Scenario, draw
from .streams import streamed_job
from .world import World

PACKED_MODEL_BYTES, IMAGE_BYTES, LINK_RATE, LINES = 700_000_000, 400_000_000, 62.5e6, 1095
COSTLY_SHARE, COSTLY_FACTOR = 0.05, 10


class Delivery(NamedTuple):
    goal: Span
    at: float
    pieces: int
    received: list[float]
    """By each node, in images."""


def sweep(nodes: int, each: int, item_s: float, costly_at: Sequence[float] = (), **changes) -> Scenario:
    """A worker has `each` items. The costly ones begin at these shares of all."""
    count = 2 * nodes * each
    costs = item_s * np.random.default_rng(0).lognormal(-0.02, 0.2, count)
    for at in costly_at:
        costs[int(count * at) : int(count * (at + COSTLY_SHARE / len(costly_at)))] *= COSTLY_FACTOR
    changes = {"elapsed_s": [0.0, *costs.cumsum().tolist()], "buffer_sizes": [KB, PACKED_MODEL_BYTES]} | changes
    image = {"partial_bytes": IMAGE_BYTES, "kind": "sparse", "has_windows": True, "line_items": count // LINES or 1}
    return replace(streamed_job(nodes, 2, each, **image | changes), link_rate=LINK_RATE)


def draw_sweep(seed: int) -> Scenario:
    """The nodes and faults of that seed, spread over a sweep that outlasts its waves. Few other jobs do."""
    drawn, random = draw(seed), Random(f"{seed} sweep")
    nodes = [replace(node, workers=min(node.workers, 3), memory=MEMORY) for node in drawn.nodes[:12]]
    costly_at = [random.uniform(0, 0.95) for _ in range(random.randrange(3))]
    scenario = sweep(len(nodes), random.randint(20, 40), random.uniform(1, 2), costly_at)
    faults = [
        replace(fault, delay_s=fault.delay_s + random.uniform(0, 40))
        for fault in drawn.faults
        if fault.job == 0 and max(fault.nodes) < len(nodes)
    ]
    return replace(scenario, seed=seed, nodes=nodes, faults=faults, heal_at=random.uniform(30, 80))


def play(scenario: Scenario) -> tuple[float, list[Delivery]]:
    """Its seconds over the ideal, and its rounds."""
    job, deliveries = scenario.jobs[0], list[Delivery]()

    class Watched(Coordinator):
        def decide(self, now: float) -> list:
            commands = super().decide(now)
            for collect in (each for each in commands if isinstance(each, CollectRoot)):
                parts = filter(None, (member.ordered.round for member in self.members.values()))
                received = [
                    sum(job.strip_of(flow.span)[1] * flow.phases.bit_count() / part.period for flow in part.inbound)
                    for part in parts
                ]
                deliveries.append(Delivery(collect.goal, now, len(self.reduction.holders), received))
            return commands

    (world := World(scenario, coordinator_type=Watched)).run_jobs()
    return world.clock.now - job.elapsed_s[-1] / sum(node.workers for node in scenario.nodes), deliveries


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m simulator.sweeps", description=__doc__)
    parser.add_argument("--nodes", type=int, default=37)
    parser.add_argument("--each", type=int, default=125, help="items for each worker")
    parser.add_argument("--item-s", type=float, default=0.6)
    parser.add_argument("--costly-at", type=float, nargs="*", default=[0.37])
    parser.add_argument("--aperture", type=float, default=0.2, help="0 for no stream")
    overhead_s, deliveries = play(sweep(**vars(parser.parse_args())))
    for goal, at, pieces, received in deliveries:
        print(
            f"{at:.1f} s: {goal} in {pieces} pieces; images a node: {np.mean(received):.2f}, most {max(received):.2f}"
        )
    print(f"{overhead_s:.1f} s over the ideal")


if __name__ == "__main__":
    main()
