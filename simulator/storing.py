"""A round whose result goes to storage, after `_driver/storer.py` and `_engine/node/storing_round.py`.

A node's steps run in the driver's threads, and go on only while it answers. A staged box is the pieces that it was
summed from, with their bits and makings.
"""

from collections.abc import Callable, Generator

from treefold._engine.core import ranges
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.reduction import CollectRoot
from treefold._engine.core.job.storing import BOX_COPIES, BoxId, Storing, Writers
from treefold._engine.core.messages import NodeId
from treefold._engine.core.tree import Span

from .clock import Scope, Signal, Steps
from .driver_state import DriverState
from .network import Route
from .values import Violation, tree


class Storer:
    def __init__(self, driver: DriverState, coordinator: Coordinator) -> None:
        self._driver, self._coordinator, self._job = driver, coordinator, coordinator.admit.job
        self._spec, self._clock = driver.world.specs[self._job], driver.clock
        self._storing, self._writers = Storing(), Writers(self._spec.box_bytes)
        self._staged: dict[BoxId, dict[Span, tuple[int, int]]] = {}
        self.sums = self.by_the_caller = 0

    def store(self, plan: CollectRoot, scope: Scope, progress: list[Span], on_root: Callable[[int], None]) -> None:
        self._plan, self._lanes, self._progress, self._on_root, self._bits = plan, scope, progress, on_root, {}
        for span, node in plan.storing.holders.items():
            scope.start(self._talking_to(node, self._survey, span))

    def _talking_to(self, node: NodeId, talk: Callable[..., Steps], *args) -> Steps:
        part = self._plan.part
        route = Route([self._driver, self._driver.world.hosts[node]], part.patience_s)
        try:
            yield from route.answer()
            yield from talk(route, *args)
        except OSError as error:
            source = None if isinstance(error, ConnectionAbortedError) else node
            self._coordinator.collection_broke(part.id, source, self._clock.now)

    def _joined(self, route: Route) -> Generator:
        source, round_id = route.source, self._plan.part.id
        while not (job := source.jobs.get(self._job)) or not job.storing or job.storing.id < round_id:
            yield from route.wait(source.pieces_changed)
        if job.storing.id > round_id:
            raise ConnectionResetError
        return job

    def _work_while(self, route: Route, is_busy: Callable[[], bool]) -> Steps:
        job = route.source.jobs.get(self._job)
        part = job and job.storing
        while part and job.storing is part and is_busy():
            route.source.decide_soon()
            self._coordinator.reduction.moved(self._clock.now)
            yield from route.wait(Signal())
        if not part or job.storing is not part:
            raise ConnectionResetError

    def _survey(self, route: Route, span: Span) -> Steps:
        job, node, storing = (yield from self._joined(route)), route.source, self._plan.storing
        yield from self._work_while(route, lambda: not node.scheduler.has_room_to_store(self._job))
        node.decide_soon()
        self._bits[span] = node.values[job.pieces[span]]
        if len(self._bits) == len(storing.holders):
            touched = {each: {(0, box): 1 for box in self._spec.boxes_of(each)} for each in storing.holders}
            self._storing.begin(storing, touched, [(0, box) for box in range(self._spec.boxes)])
            self._staged = {box: self._staged[box] for box in self._storing.staged}
            for writer, lanes in storing.lanes.items():
                for _ in range(lanes):
                    self._lanes.start(self._talking_to(writer, self._run_lane))

    def _run_lane(self, route: Route) -> Steps:
        storing, node = self._storing, route.source
        while box := storing.take(node.id):
            staged = yield from self._stage(route, box)
            storing.finished(box)
            self._staged[box] = staged
            self._progress.append((1, 2))
        if self._bits and storing.is_complete:
            self._check()
            bits, self._bits = self._bits, {}
            self._on_root(tree(bits, self._plan.goal))

    def _stage(self, route: Route, box: BoxId) -> Generator:
        node, writers = route.source, self._writers
        while writers.may_stage(node.id, began := self._clock.now):
            staged = yield from self._sum(route, box)
            if (yield from self._write(route)):
                writers.staged(node.id, self._clock.now - began)
                return staged
            writers.refused(node.id, self._clock.now)
        staged = yield from self._sum(route, box)
        yield from route.carry(self._spec.box_bytes)
        self.by_the_caller += 1
        return staged

    def _write(self, route: Route) -> Generator:
        """False if the node's disk hangs."""

        def is_written() -> bool:
            return self._clock.now >= began + self._spec.box_s and "round" not in route.source.stalled

        began, write_s = self._clock.now, self._writers.patience_s
        yield from self._work_while(route, lambda: not is_written() and self._clock.now < began + write_s)
        return is_written()

    def _sum(self, route: Route, box: BoxId) -> Generator:
        yield from route.answer()
        job, node, staged = (yield from self._joined(route)), route.source, {}
        self.sums += 1
        node.memory.set(("boxes", self._job), self._plan.storing.lanes[node.id] * BOX_COPIES * self._spec.box_bytes)
        for span, holder in self._storing.sources(box).pieces:
            source, peer = job, self._plan.storing.reach(node.id, holder)
            try:
                if holder != node.id:
                    pull = yield from job.connect(peer, self._plan.part.patience_s)
                    source = yield from self._joined(pull)
                    yield from pull.carry(self._spec.box_bytes, source.traffic)
            except OSError as error:
                yield from route.answer()
                job.broke(peer, self._plan.part.id, unreachable=not isinstance(error, ConnectionResetError))
                raise ConnectionAbortedError from None
            if not (source.storing and source.storing.id == self._plan.part.id):
                raise ConnectionAbortedError
            piece = source.node.scheduler.jobs[self._job].folding.shelf.pieces[span]
            staged[span] = source.node.values[piece.value], piece.form.making
        return staged

    def _check(self) -> None:
        """Each box has every item that touches it, from the attempt that counts."""
        forms = self._plan.storing.forms
        for box in range(self._spec.boxes):
            staged = self._staged[0, box]
            final = {span: form.making for span, form in forms.items() if box in self._spec.boxes_of(span)}
            items = [item for span in final for item in range(*span) if box in self._spec.boxes_of((item, item + 1))]
            if ranges.subtract(ranges.union((item, item + 1) for item in items), ranges.union(staged)):
                raise Violation(f"box {box} of {self._job} lacks an item")
            for span, (bits, making) in staged.items():
                if span in final and (bits, making) != (self._bits[span], final[span]):
                    raise Violation(f"box {box} of {self._job} has another attempt at {span}")
