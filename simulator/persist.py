"""Plays a chain of calls over persisted values, after `_driver/custody.py`, `persist.py` and `repair.py`."""

from dataclasses import replace

from treefold._engine.core import ranges
from treefold._engine.core.holdings import CancelRepair, Holdings, SendKeep
from treefold._engine.core.job.coordinator import ASSUMED_LINK_RATE
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.messages import Admit, JobId, Message, NodeId
from treefold._engine.core.parcels import Holds, SeriesId, Source
from treefold._engine.core.repairs import Repair
from treefold._engine.core.series import Series
from treefold._engine.core.tree import cover

from . import faults
from .chains import Chain
from .driver import Driver
from .driver_state import Link
from .network import POLL_S
from .parcels import ParcelNode, digests_of
from .run import Cancelled, Run
from .scenario import SectionsSpec
from .values import Violation
from .world import LONGEST_S, TIDY_S, World


class Custodian(Driver):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.holdings = Holdings()

    def locate(self, admit: Admit, page: int, asker: NodeId, failed: list[Source]) -> list[Source] | None:
        for parcel, source in failed:
            self.holdings.not_fetched(asker, parcel, source)
        sources = self.holdings.locate(*self.holdings.of_a_page(admit, page), asker)
        self.after(0, self.decide)
        return sources

    def decide(self) -> None:
        answering = {node: link.node.machine.address for node, link in self.links.items() if not link.silent}
        self.holdings.note_nodes(answering)
        self.holdings.least_memory = min((link.node.spec.memory for link in self.links.values()), default=0)
        for command in self.holdings.decide():
            self.world.trace(self.id, "does", command)
            match command:
                case SendKeep(node, keep) if node in self.links:
                    self.links[node].send(keep)
                case Repair():
                    self.world.start_repair(command)
                case CancelRepair(repair):
                    if run := self.runs.get(next(job for job, each in self.world.repairs if each is repair)):
                        run.call_off(is_put_off=repair.has_lost_inputs)

    def _adopt(self, link: Link) -> None:
        super()._adopt(link)
        self.holdings.connected(link.node.id)
        self.decide()

    def _heard(self, link: Link, message: Message) -> None:
        if isinstance(message, Holds):
            self.holdings.heard(link.node.id, message)
            self.decide()
        else:
            super()._heard(link, message)

    def _ping(self) -> None:
        super()._ping()
        self.decide()

    def _forget(self, link: Link) -> None:
        super()._forget(link)
        self.holdings.gone(link.node.id)
        self.decide()


class PersistingRun(Run):
    def __init__(self, driver: Custodian, job: JobId, read: list[Series], made: Series | None) -> None:
        self.read, self.made, self.began_at = read, made, driver.clock.now
        super().__init__(driver, job)

    def _adapt(self, admit: Admit, policy: Policy) -> Policy:
        admit.keeps, admit.reads = self.made.id if self.made else 0, [series.id for series in self.read]
        admit.held_bytes = sum(series.nbytes // series.count for series in self.read)
        policy = replace(policy, written=self.made.written) if self.made else policy
        return replace(policy, homes=self._driver.holdings.homes(self.read, 1)) if policy.rebalance else policy

    def call_off(self, *, is_put_off: bool) -> None:
        self._outcome, self.coordinator.repeats.is_put_off = Cancelled(), is_put_off
        self.coordinator.wind_down(self._clock.now, is_called_off=True)
        self._decide_soon()

    def _candidates(self) -> list:
        return []


class ChainWorld(World):
    node_type, driver_type = ParcelNode, Custodian

    def __init__(self, chain: Chain, **options) -> None:
        super().__init__(chain.scenario, **options)
        self._steps, self._driver, self._is_over = chain.steps, self.drivers[0], False
        self._kind = chain.is_one_kind or None
        self.series: dict[int, Series] = {}
        """By the step that made it."""
        self.value_bytes: dict[SeriesId, int] = {}
        self.repairs: list[tuple[JobId, Repair]] = []
        self.errors: list[Exception] = []

    def start(self) -> None:
        for machine in self.machines:
            self.join(machine)
        self._driver.after(self.scenario.jobs[0].starts_at, self._take_step, 0)

    def run_jobs(self) -> None:
        self.start()
        self.clock.run(self.scenario.heal_at, until=self.all_ended)
        self.healed = True
        faults.heal(self, self.machines[:1])
        self.clock.run(LONGEST_S, until=self.all_ended)
        if not self.all_ended():
            raise Violation(f"hang: {sorted(self._driver.runs)} did not end")

    def all_ended(self) -> bool:
        return self._is_over and not self._driver.runs

    def start_repair(self, repair: Repair) -> None:
        series, job = repair.series, f"job{len(self.specs)}"
        done = ranges.subtract([(0, series.count)], repair.items)
        spans, done = (
            [span for items in each for span in cover(*items, series.count)] for each in (repair.items, done)
        )
        spec = replace(self.specs[series.recipe], sections=SectionsSpec(spans, done=done))
        if len(specs := [self.specs[link.recipe] for link in repair.links]) > 1:
            elapsed_s = [*map(sum, zip(*(each.elapsed_s for each in specs), strict=True))]
            sizes = [size for each in specs for size in each.buffer_sizes]
            spec = replace(spec, elapsed_s=elapsed_s, buffer_sizes=sizes, model=len(self.specs), page_bytes=0)
            spec = replace(
                spec, page_items=spec.page_items * bool(repair.inputs), writes=any(it.writes for it in specs)
            )
        self.specs[job] = spec
        self.sections[job] = self._sections_of(job)
        self.repairs.append((job, repair))
        PersistingRun(self._driver, job, repair.inputs, series)

    def job_ended(self, run: PersistingRun, outcome: set[int] | Exception) -> None:
        super().job_ended(run, outcome)
        self._driver.after(0, self._repaired if run.sections else self._end_step, run, outcome)

    def _repaired(self, run: PersistingRun, outcome: set[int] | Exception) -> None:
        repair = dict(self.repairs)[run.id]
        if (repeats := run.coordinator.repeats).is_put_off:
            repair.series.put_off(repeats.unmended())
        has_failed = isinstance(outcome, Exception) and type(outcome) is not Cancelled
        if self._driver.holdings.repaired(repair, has_failed=has_failed, is_final=len(repair.links) == 1):
            self.errors.append(outcome)
            for reader in [*self._driver.runs.values()]:
                reader.end(Cancelled())
        self._driver.decide()

    def _take_step(self, number: int) -> None:
        step, job, holdings = self._steps[number], f"job{number}", self._driver.holdings
        read, made = [self.series[each] for each in step.reads], None
        for series in read:
            series.users.add(job)
        if step.value_bytes:
            made = self.series[number] = holdings.begin(self.specs[job].count, job, read, job)
            made.recipe, self.value_bytes[made.id] = job, step.value_bytes
            made.kind, made.recipe_bytes = self._kind, sum(self.specs[job].buffer_sizes)
        self._driver.decide()
        PersistingRun(self._driver, job, read, made)

    def _end_step(self, run: PersistingRun, outcome: set[int] | Exception) -> None:
        number, driver, holdings = self.salt(run.id), self._driver, self._driver.holdings
        self.errors += [outcome] * isinstance(outcome, Exception)
        if (made := run.made) and not self.errors:
            made.written = run.coordinator.writers.items()
            digests, seconds = digests_of(made.id, (0, made.count)), self.clock.now - run.began_at
            holdings.finish(made, digests, seconds, driver.link_rate or ASSUMED_LINK_RATE)
        for series in filter(None, [*run.read, made]):
            holdings.release(series, run.id)
        self._is_over = bool(self.errors) or number + 1 == len(self._steps)
        for each in self.series if self._is_over else self._steps[number].releases:
            holdings.release(self.series[each], None)
        driver.decide()
        if not self._is_over:
            driver.after(self._steps[number].pause_s, self._take_step, number + 1)

    def _tidy_up(self) -> None:
        """Released values go while their caller lives."""
        faults.heal(self, [machine for machine in self.machines if machine.host])
        nodes, deadline = [machine.host for machine in self.machines if machine.host], self.clock.now + TIDY_S
        while keeping := [node.id for node in nodes if node.alive and node.store.parcels(self._driver.id)]:
            if self.clock.now > deadline:
                raise Violation(f"left behind: {keeping} keep values that were released")
            self.clock.run(POLL_S)
        super()._tidy_up()
