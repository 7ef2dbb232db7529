"""What losses cost a large job's rounds: `python -m simulator.late_losses paused`, or `... last`.

paused  Machines of seven nodes stop for good, one every 8 s, under a job of twelve short items a worker.
last    The main job with apertures. A tenth of the nodes go: early, in the map, and one in the last round.
"""

import argparse
import gc
import json
import math
import multiprocessing
from collections.abc import Callable
from dataclasses import asdict, dataclass, fields, replace
from random import Random

import numpy as np

from treefold._engine.core import ranges

from . import faults, stripes
from . import node as node_module
from .scenario import MB, Fault, JobSpec, NodeSpec, Scenario
from .world import World


@dataclass(frozen=True)
class Trial:
    losses: str = "paused"
    nodes: int = 140
    together: int = 7
    """So many nodes share a machine."""
    gap_s: float = 8.0
    """Between losses, or from the last round's start to its loss. With 0 the job is healthy."""
    from_s: float = 0.0
    until_s: float = math.inf
    earlier: int = 1
    """Whether nodes go before the last round."""
    lag_s: float = 0.0
    """Of the nodes' loops. It puts off the moment at which a silent one is counted lost."""
    latency_s: float = 1e-4
    stream: int = 0
    dense: int = 0
    limit_s: float = 300.0
    seed: int = 0
    shows: int = 0


def _scenario(trial: Trial) -> Scenario:
    if trial.losses == "paused":
        items = np.arange(48 * trial.nodes)
        costs = np.where(items % 97, 0.5 + items * 31 % 17 / 50, 4.0)
        model, image, rate, aperture = 100 * MB, 20 * MB, 20e6, 0.08
    else:
        costs = 0.6 * np.random.default_rng(trial.seed).lognormal(-0.02, 0.2, 480 * trial.nodes)
        costs[len(costs) * 37 // 100 : len(costs) * 42 // 100] *= 10
        model, image, rate, aperture = 700 * MB, 400 * MB, 62.5e6, 0.2
    job = JobSpec(len(costs), [0.0, *costs.cumsum().tolist()], [1024, model], image)
    if not trial.dense:
        job = replace(job, kind="sparse", has_windows=True, line_items=math.isqrt(len(costs)))
    if trial.stream:
        job = replace(job, aperture=aperture, had_waves=True)
    never = Fault("power_off", "map", 1e6, None, (0,), 0)  # or the world would allow no item to be mapped twice
    nodes = [NodeSpec(4, 1 << 38, lag_s=trial.lag_s)] * trial.nodes
    return Scenario(trial.seed, nodes, [job], rate, trial.latency_s, [never], heal_at=1e5)


class Losing(World):
    """The trial's job, which has begun."""

    def __init__(self, trial: Trial) -> None:
        super().__init__(_scenario(trial))
        self.trial, self._together = trial, trial.together if trial.losses == "paused" else 1
        self.overlaps.began = lambda *_: None  # it compares each task with all others
        self.drivers[0].link_rate = self.scenario.link_rate
        for at, machine in enumerate(self.machines):
            machine.address = f"host{at // self._together}:{at % self._together}"
        random, machines = Random(trial.seed), trial.nodes // self._together
        self.victims = random.sample(range(machines), machines - 1)
        self.start()
        self.clock.run(0.1)
        self.coordinator = self.drivers[0].runs["job0"].coordinator
        if trial.gap_s and trial.losses == "paused":
            self.clock.after(trial.from_s + random.uniform(0, trial.gap_s), self._keep_losing)
        elif trial.gap_s and trial.earlier:
            self.clock.after(4, self.lose, trial.nodes // 20 - 1)
            self.clock.after(60, self.lose, trial.nodes // 20)
        if trial.shows:
            self._show()

    def lose(self, machines: int) -> None:
        for victim in (self.victims.pop() for _ in range(machines) if self.victims):
            nodes = tuple(range(victim * self._together, (victim + 1) * self._together))
            faults.strike(self, Fault("pause", "map", 0, None, nodes, 0))

    def run_until(self, is_over: Callable[[], bool] = bool) -> float:
        """Or until the job has ended, whose answer the world checks. Gives the time, or inf at the limit."""
        self.clock.run(self.trial.limit_s - self.clock.now, until=lambda: is_over() or self.all_ended())
        return self.clock.now if is_over() or self.all_ended() else math.inf

    def _keep_losing(self) -> None:
        if self.clock.now < self.trial.until_s:
            self.lose(1)
            self.clock.after(self.trial.gap_s, self._keep_losing)

    def _show(self) -> None:
        job, reduction = self.coordinator, self.coordinator.reduction
        done = [member.heard.done for member in job.members.values() if member.live]
        print(
            f"{self.clock.now:.1f} s: {len(done)} nodes, {job.goals.count - job.items_done()} items left,"
            f" {ranges.size(ranges.union(*done)) - ranges.size(ranges.overlaps(done))} on one node,"
            f" {len(job.pieces.transfers())} copies, {len(job.goals.open)} goals; round {reduction.current}"
            f" of {reduction.goal} has {len(reduction.holders)} pieces and {reduction.root_bytes // MB} MB",
            flush=True,
        )
        self.clock.after(1.0, self._show)


def play(trial: Trial) -> dict:
    world = Losing(trial)
    reduction = world.coordinator.reduction
    mapped_s = world.run_until(lambda: reduction.is_final)
    if trial.gap_s and trial.losses == "last":
        world.clock.after(trial.gap_s, world.lose, 1)
    wall_s, members = world.run_until(), world.coordinator.members.values()
    sent = sum(member.heard.status.traffic.partials_sent for member in members if member.heard.status)
    figures = {
        "wall_s": wall_s,
        "last_round_at": mapped_s,
        "rounds": reduction.rounds,
        "lost": sum(not member.live for member in members),
        "images_sent": sent / world.scenario.jobs[0].partial_bytes / trial.nodes,
    }
    changed = {name: value for name, value in asdict(trial).items() if value != getattr(Trial, name)}
    return changed | {name: round(it, 2) for name, it in figures.items()}


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser("python -m simulator.late_losses", description=__doc__, formatter_class=formatter)
    parser.add_argument("losses", choices=["paused", "last"])
    parser.add_argument("--seeds", type=int, default=1, help="how many, from --seed on")
    parser.add_argument("--processes", type=int, default=2)
    for each in fields(Trial)[1:]:
        parser.add_argument("--" + each.name.replace("_", "-"), type=each.type, default=each.default)
    options = vars(parser.parse_args())
    seeds, processes, first = (options.pop(name) for name in ("seeds", "processes", "seed"))
    node_module.BUSY_TICK_S = 0.3
    stripes.BATCHES = 24  # with few, filling the pipeline would take most of the round
    gc.set_threshold(100_000, 50, 1000)
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        for figures in pool.imap(play, [Trial(**options, seed=seed) for seed in range(first, first + seeds)]):
            print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
