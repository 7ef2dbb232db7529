"""A node that keeps persisted values, after `_engine/node/parcels.py` and `_worker/parcelling.py`."""

from collections.abc import Generator

from treefold._engine.core import ranges
from treefold._engine.core.blocks import DIGEST_BYTES, digest
from treefold._engine.core.messages import DRIVER, DriverId, Peer
from treefold._engine.core.node import commands as do
from treefold._engine.core.parcels import Parcel, SeriesId, Source
from treefold._engine.core.timings import DRIVER_PATIENCE_S, HEIRS_PATIENCE_S
from treefold._engine.core.tree import Span

from .clock import Scope, Steps
from .network import POLL_S, Control, Route
from .node import Node
from .scenario import MB, JobSpec
from .transfers import Transfers
from .values import Violation
from .workers import Worker, Workers

STRAY_SHARE = 0.05
"""Of tasks that also leave a parcel of other values, as an attempt does that never counts."""


def digests_of(series: SeriesId, span: Span) -> bytes:
    return b"".join((series << 32 | item).to_bytes(DIGEST_BYTES) for item in range(*span))


def parcel_of(series: SeriesId, span: Span, value_bytes: int) -> Parcel:
    return Parcel(series, *span, digest(memoryview(digests_of(series, span))), (span[1] - span[0]) * value_bytes)


class ParcelNode(Node):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.workers, self.store, self.fetched_bytes = ParcelWorkers(self), self.scheduler.store, 0
        self._copies: dict[DriverId, Scope] = {}

    def accept(self, driver: DriverId) -> Control:
        control = super().accept(driver)
        self.store.connected(driver)
        self.decide_soon()
        return control

    def reserve(self, driver: DriverId, parcel: Parcel) -> int:
        value, on_disk = self.scheduler.place_parcel(driver, parcel.nbytes)
        self.memory.set(value, 0 if on_disk else parcel.nbytes)
        self.decide_soon()
        return value

    def keep(self, value: int, parcel: Parcel) -> None:
        if self.store.stored(value, parcel):
            self.values[value] = 0
        self.decide_soon()

    def fetch(self, driver: DriverId, parcel: Parcel, source: Peer) -> Generator:
        if source.id == self.id:
            return False
        hosts, value = self.world.hosts, self.reserve(driver, parcel)
        route, has_come = Route([self, *[hosts[driver]] * source.via_driver, hosts[source.id]], HEIRS_PATIENCE_S), False
        try:
            yield self.network.latency_s
            yield from route.answer()
            if parcel in route.source.store.parcels(driver):
                for sent in range(0, parcel.nbytes, MB):
                    route.source.store.note_sending(self.clock.now)
                    yield from route.carry(min(MB, parcel.nbytes - sent))
                has_come, self.fetched_bytes = True, self.fetched_bytes + parcel.nbytes
        except OSError:
            pass
        finally:
            self.keep(value, parcel) if has_come else self.post(self.store.abandon, value)
        return has_come

    def _copy(self, command: do.FetchParcels) -> Steps:
        unreached = set()
        for parcel, source in command.sources:
            if source not in unreached and not (yield from self.fetch(command.driver, parcel, source)):
                unreached.add(source)
            self.post(self.store.not_fetched, command.driver, parcel)

    def _carry_out(self, command: do.Command) -> None:
        match command:
            case do.SendHolds(driver, holds):
                if control := self.clients.get(driver):
                    control.send(holds)
            case do.FetchParcels():
                self._copies.setdefault(command.driver, Scope(self)).start(self._copy(command))
            case do.ForgetDriver(driver):
                self._copies.pop(driver, Scope(self)).cancel()
                super()._carry_out(command)
            case do.Open(driver, admit, traffic):
                self.jobs[admit.job] = ParcelTransfers(self, driver, admit, traffic)
            case _:
                super()._carry_out(command)


class ParcelTransfers(Transfers):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.parcels: dict[int, list[Parcel]] = {}
        """By page."""

    def _fetch_page(self, command: do.FetchPage) -> Steps:
        node, failed = self.node, []
        self.parcels[command.page] = at_hand = node.store.at_hand(self.driver, self.admit, command.page)
        while at_hand is None:
            sources, failed = (yield from self._locate(command.page, failed)), []
            for parcel, source in sources:
                if not (
                    parcel in node.store.parcels(self.driver) or (yield from node.fetch(self.driver, parcel, source))
                ):
                    failed = [(parcel, source)]
                    break
            else:
                self.parcels[command.page] = [parcel for parcel, _ in sources]
                break
        if self.spec.page_bytes:
            yield from super()._fetch_page(command)
        else:
            node.post(node.fetched, self.id, command.value, command.page, 0, False, ())

    def _locate(self, page: int, failed: list[Source]) -> Generator:
        while True:
            try:
                route = yield from self.connect(Peer(DRIVER), DRIVER_PATIENCE_S)
                route.source.serve(self.id)
                sources = route.source.locate(self.admit, page, self.node.id, failed)
                while sources is None:
                    yield POLL_S / 5
                    yield from route.answer()
                    route.source.serve(self.id)
                    sources = route.source.locate(self.admit, page, self.node.id, [])
                return sources
            except OSError:
                yield 0.1
                self.broke(Peer(DRIVER), 0, unreachable=True)


class ParcelWorkers(Workers):
    def _check_inputs(self, task: do.Task, spec: JobSpec) -> None:
        super()._check_inputs(task, spec)
        node, job = self._node, self._node.jobs[task.job]
        for series in job.admit.reads if task.kind == "map" else ():
            parcels = [
                each for page in job.admit.pages_of(task.span) for each in job.parcels[page] if each.series == series
            ]
            if any(each.name != parcel_of(series, each.span, 0).name for each in parcels):
                raise Violation(f"wrong values: {node.id} gave {task} a parcel that does not count")
            if not ranges.contains(ranges.union(each.span for each in parcels), task.span):
                raise Violation(f"early: {node.id} began {task} without values of series {series}")
            held = node.store.parcels(job.driver)
            is_lost = any(ranges.touching([task.span], each.span) and each not in held for each in parcels)
            if is_lost and task.job not in node.world.ended:
                raise Violation(f"dropped: {node.id} has lost values that {task} reads")

    def _mapped(self, worker: Worker, mapping: tuple, seconds: float) -> None:
        node = self._node
        job = mapping is worker.mapping and not worker.killed and node.jobs.get(worker.task.job)
        if job and (series := job.admit.keeps):
            start, stop, value_bytes = worker.task.span[0], mapping[3], node.world.value_bytes[series]
            step = max(MB // value_bytes, 1)
            parcels = [parcel_of(series, (at, min(at + step, stop)), value_bytes) for at in range(start, stop, step)]
            parcels += [Parcel(series, start, start + 1, b"stray", value_bytes)] * (
                node.world.random.random() < STRAY_SHARE
            )
            for parcel in parcels:
                node.keep(node.reserve(job.driver, parcel), parcel)
        super()._mapped(worker, mapping, seconds)
