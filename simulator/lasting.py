"""A run of calls whose items build state that stays in workers: live values, or a cache's entries for random batches.

It follows `_driver/placing.py` and `_worker/live.py`. The nodes and the faults are those of a chain's seed.
"""

from collections import Counter
from dataclasses import dataclass, replace
from random import Random

from treefold._engine.core.blocks import BlockKey, blocks_of
from treefold._engine.core.form import Checking
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.messages import Admit
from treefold._engine.core.node import commands as do
from treefold._engine.core.whereabouts import Whereabouts

from . import faults
from .chains import Chain, Step, draw_chain
from .network import POLL_S
from .parcels import ParcelNode, ParcelWorkers
from .persist import ChainWorld
from .run import Run
from .scenario import JobSpec, Scenario
from .values import Violation
from .workers import Worker
from .world import TIDY_S

FIRST_WITH_STATE = 650_000_000


@dataclass(frozen=True)
class Inversion:
    scenario: Scenario
    batches: list[list[int]]
    """For each job, its items' contents."""
    building_s: float
    is_live: bool
    """The first job then builds all values, and every job carries their recipe as its last buffer."""


def draw_inversion(seed: int) -> Inversion:
    random, scenario = Random(seed), draw_chain(seed).scenario
    first, is_live = scenario.jobs[0], random.random() < 0.5
    same = {"buffer_sizes": first.buffer_sizes, "model": 0, "code": 0, "page_items": 0, "page_bytes": 0}
    jobs = [replace(job, **same) for job in scenario.jobs]
    nodes = [replace(node, memory=max(node.memory, *(job.enough_memory for job in jobs))) for node in scenario.nodes]
    shots = range(first.count * (1 if is_live else random.choice([1, 2])))
    batches = [[*shots] if is_live else random.sample(shots, first.count) for _ in jobs]
    building_s = first.elapsed_s[-1] / first.count * random.choice([0.1, 1, 5])
    return Inversion(replace(scenario, jobs=jobs, nodes=nodes), batches, building_s, is_live)


class BuildingWorkers(ParcelWorkers):
    def __init__(self, node) -> None:
        super().__init__(node)
        self.state: dict[Worker, set[int]] = {}
        self.recipes: dict[Worker, set[BlockKey]] = {}
        self.building_s: dict[int, float] = {}
        """By task."""

    def _compute(self, worker: Worker, spec: JobSpec, operands: list[int]) -> None:
        world, task = self._node.world, worker.task
        if worker.killed or task.kind != "map" or task.job not in self._node.jobs:
            return super()._compute(worker, spec, operands)
        batch, state = world.inversion.batches[world.salt(task.job)], self.state.setdefault(worker, set())
        if not (lacking := {*batch[slice(*task.span)]} - state):
            return super()._compute(worker, spec, operands)
        if world.inversion.is_live:
            blocks = self._node.jobs[task.job].broadcast.blocks
            self.recipes[worker] = {blocks[number].key for number in _recipes_blocks(spec)}
        state |= lacking
        world.builds.update(lacking)
        self.building_s[task.id] = len(lacking) * world.inversion.building_s * self._node.machine.cpu_slowdown
        return self._node.after(self.building_s[task.id], super()._compute, worker, spec, operands)

    def release(self, worker: Worker) -> None:
        world = self._node.world
        if world.live.is_used:
            raise Violation(f"{self._node.id} has released live values that are in use")
        self.recipes.pop(worker, None)

    def holding(self) -> list[Worker]:
        return [worker for worker in self.recipes if not worker.killed]

    def check_unmapped(self, blocks: list[BlockKey]) -> None:
        super().check_unmapped(blocks)
        in_memory = {key for key in blocks if self._node.memory.users.get(key)}
        if any(self.recipes[worker] & in_memory for worker in self.holding()):
            raise Violation(f"memory: {self._node.id} counts on that of a block which live values point into")


class BuildingNode(ParcelNode):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.workers = BuildingWorkers(self)

    def task_done(self, task: do.Task, worker, bits: int, seconds: float, *more) -> bool:
        return super().task_done(task, worker, bits, seconds + self.workers.building_s.get(task.id, 0.0), *more)

    def checking_of(self, task: do.Task) -> Checking:
        return Checking(may_have_written=False, building_s=self.workers.building_s.pop(task.id, 0.0))

    def _carry_out(self, command: do.Command) -> None:
        if not isinstance(command, do.ReleaseLive):
            super()._carry_out(command)
        elif worker := self.workers.processes.get(command.worker):
            self.workers.release(worker)


class PlacedRun(Run):
    def _adapt(self, admit: Admit, policy: Policy) -> Policy:
        world = self._world
        self.keys = world.inversion.batches[world.salt(self.id)]
        if world.inversion.is_live:
            blocks = _recipes_blocks(self.spec)
            admit.live, admit.builds = {world.live.id: (blocks.start, blocks.stop)}, not world.salt(self.id)
        admit.has_state = bool(admit.live) or world.whereabouts.has_state(admit.kind)
        self.placement = world.whereabouts.place(admit.kind, self.keys if admit.has_state else ())
        return replace(policy, placement=self.placement, homes=self.placement.homes if policy.rebalance else {})

    def _candidates(self) -> list:
        return []


class InversionWorld(ChainWorld):
    node_type = BuildingNode

    def __init__(self, inversion: Inversion, **options) -> None:
        super().__init__(Chain(inversion.scenario, [Step()] * len(inversion.batches)), **options)
        self.inversion, self.whereabouts, self.builds = inversion, Whereabouts(), Counter[int]()
        self.live = self._driver.holdings.begin(0, "live", [], self)
        self.live.is_live = True

    def _take_step(self, number: int) -> None:
        PlacedRun(self._driver, f"job{number}")

    def _end_step(self, run: PlacedRun, outcome: set[int] | Exception) -> None:
        admit, number = run.coordinator.admit, self.salt(run.id)
        self.whereabouts.learn(admit.kind, run.keys, run.placement, only_builds=admit.builds)
        self.errors += [outcome] * isinstance(outcome, Exception)
        if self.errors or number + 1 == len(self._steps):
            self._is_over = True
            self._driver.holdings.release(self.live, self)
            self._driver.decide()
        else:
            self._driver.after(0.01, self._take_step, number + 1)

    def _tidy_up(self) -> None:
        """Released values go while their caller lives."""
        faults.heal(self, [machine for machine in self.machines if machine.host])
        nodes, deadline = [machine.host for machine in self.machines if machine.host], self.clock.now + TIDY_S
        while keeping := [node.id for node in nodes if node.alive and node.workers.holding()]:
            if self.clock.now > deadline:
                raise Violation(f"left behind: {keeping} keep live values that were released")
            self.clock.run(POLL_S)
        super()._tidy_up()


def _recipes_blocks(spec: JobSpec) -> range:
    return blocks_of(spec.buffer_sizes, [len(spec.buffer_sizes) - 1])[0]
