"""What it costs a job that its nodes keep being replaced: `python -m simulator.churn --life 60 --notice 30`."""

import argparse
import gc
import json
import multiprocessing
from dataclasses import asdict, dataclass, fields, replace

import numpy as np

from treefold._engine.core import ranges
from treefold._engine.core.job.sections import SAVES

from . import node as node_module
from . import quiet, stripes
from .run import Run
from .scenario import Churn, JobSpec, NodeSpec, Scenario, SectionsSpec
from .survey import Timed, draw_costs
from .world import World


@dataclass(frozen=True)
class Trial:
    nodes: int = 8
    workers: int = 2
    items: int = 960
    item_s: float = 1.0
    shape: str = "slight"
    """Of the items' costs, as in `simulator.survey`."""
    model_mb: float = 40.0
    partial_mb: float = 40.0
    gbit: float = 1.0
    kind: str = "striped"
    checkpoint: int = 0
    life: float = 0.0
    """The mean seconds that a node lasts. With 0, all last."""
    notice: float = 0.0
    lasting: int = 0
    random: int = 0
    limit_s: float = 600.0
    seed: int = 0


class _Watched(World):
    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario, coordinator_type=Timed)
        self.outcome: object = "no end"
        self.at_risk_s: list[float] = []
        """For each node that was replaced."""

    def job_ended(self, run: Run, outcome: set[int] | Exception) -> None:
        self.outcome = outcome if isinstance(outcome, Exception) else "right"
        if isinstance(outcome, Exception):
            self.ended[run.id] = run
        else:
            super().job_ended(run, outcome)

    def trace(self, who: str, verb: str, what: object) -> None:
        super().trace(who, verb, what)
        if verb == "replaces":
            self.at_risk_s.append(self._at_risk_s(what))

    def _at_risk_s(self, address: str) -> float:
        """How long the node there has taken over the finished items that no other node has, nor the driver."""
        run, nodes = self.drivers[0].runs["job0"], [machine.host for machine in self.machines if machine.host]
        done = {node.machine.address: job.folding.done() for node in nodes for job in node.scheduler.jobs.values()}
        own = ranges.subtract(done.pop(address, []), ranges.union(run.coordinator.goals.delivered, *done.values()))
        return sum(run.spec.elapsed_s[stop] - run.spec.elapsed_s[start] for start, stop in own) / nodes[0].spec.workers


def play(trial: Trial) -> dict:
    costs = draw_costs(trial.shape, trial.items, np.random.default_rng(trial.seed)) * trial.item_s
    nbytes, rate = int(trial.partial_mb * 1e6), trial.gbit * 125e6
    job = JobSpec(trial.items, [0.0, *costs.cumsum().tolist()], [int(trial.model_mb * 1e6)], nbytes, trial.kind)
    job = replace(job, scratch_bytes=nbytes, merge_s=nbytes / 20e9)
    if trial.checkpoint:
        job = replace(job, sections=SectionsSpec(cadence=SAVES))
    churn = Churn(trial.life, trial.notice, trial.lasting, bool(trial.random)) if trial.life else None
    nodes = [NodeSpec(trial.workers, 1 << 38)] * trial.nodes
    world = _Watched(Scenario(trial.seed, nodes, [job], rate, churn=churn))
    world.overlaps.began = lambda *_: None  # it compares each task with all others
    world.drivers[0].link_rate = rate  # which the broadcast of a large model would have measured
    world.start()
    world.clock.run(trial.limit_s, until=world.all_ended)
    coordinator = (world.ended.get("job0") or world.drivers[0].runs["job0"]).coordinator
    statuses = [member.heard.status for member in coordinator.members.values() if member.heard.status]
    later_s = world.at_risk_s[1:] or [0.0]
    figures = {
        "wall_s": world.clock.now,
        "ideal_s": costs.sum() / trial.nodes / trial.workers,
        "losses": len(world.at_risk_s),
        "times_mapped": sum(status.work.items for status in statuses) / trial.items,
        "mean_at_risk_s": np.mean(later_s),
        "most_at_risk_s": max(later_s),
        "rounds": coordinator.reduction.rounds,
        "partials_sent": sum(status.traffic.partials_sent for status in statuses) / nbytes / trial.nodes,
        "deciding_share": coordinator.cpu_s / world.clock.now,
    }
    changed = {name: value for name, value in asdict(trial).items() if value != getattr(Trial, name)}
    return changed | {"outcome": str(world.outcome)} | {name: round(float(it), 3) for name, it in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m simulator.churn", description=__doc__)
    parser.add_argument("--seeds", type=int, default=1, help="how many, from --seed on")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--quiet", action="store_true", help="simulate no heartbeats")
    for each in fields(Trial):
        parser.add_argument("--" + each.name.replace("_", "-"), type=each.type, default=each.default)
    options = vars(parser.parse_args())
    seeds, processes, first = (options.pop(name) for name in ("seeds", "processes", "seed"))
    node_module.BUSY_TICK_S = 0.3
    if options.pop("quiet"):
        quiet.silence()
    stripes.BATCHES = 24  # with few, filling the pipeline would take most of the round
    gc.set_threshold(100_000, 50, 1000)  # or the driver would be charged for the whole world
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        for figures in pool.imap(play, [Trial(**options, seed=seed) for seed in range(first, first + seeds)]):
            print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
