"""A round whose result goes to storage, after `_driver/storer.py` and `_node/storing_round.py`.

A node's steps run in the driver's threads, and go on only while it answers. A staged box is the pieces that it was
summed from, with their bits and makings.
"""

from collections.abc import Callable, Generator

from treefold._core import ranges
from treefold._core.job.coordinator import Coordinator
from treefold._core.job.reduction import CollectRoot
from treefold._core.job.storing import BOX_COPIES, BoxId, Storing
from treefold._core.messages import NodeId
from treefold._core.tree import Span

from .clock import Scope, Signal, Steps
from .driver_state import DriverState
from .network import Route
from .values import Violation, tree

LOOK_AGAIN_S = 1.0


class Storer:
    def __init__(self, driver: DriverState, coordinator: Coordinator) -> None:
        self._driver, self._coordinator, self._job = driver, coordinator, coordinator.admit.job
        self._spec, self._clock = driver.world.specs[self._job], driver.clock
        self._storing, self._changed = Storing(), Signal()
        self._staged: dict[BoxId, dict[Span, tuple[int, int]]] = {}
        self.sums = 0

    def store(self, plan: CollectRoot, scope: Scope, progress: list[Span], on_root: Callable[[int], None]) -> None:
        self._plan, self._progress, self._on_root = plan, progress, on_root
        self._lanes, self._bits = Scope(self._driver), {}
        scope.start(self._ending_together())

    def _ending_together(self) -> Steps:
        lanes = self._lanes
        for span, node in self._plan.storing.holders.items():
            lanes.start(self._talking_to(node, self._survey, span))
        try:
            yield Signal(), 1e9
        finally:
            lanes.cancel()

    def _talking_to(self, node: NodeId, talk: Callable[..., Steps], *args) -> Steps:
        part, lanes = self._plan.part, self._lanes
        route = Route([self._driver, self._driver.world.hosts[node]], part.patience_s)
        try:
            yield from route.answer()
            yield from talk(route, *args)
        except OSError as error:
            source = None if isinstance(error, ConnectionAbortedError) else node
            self._coordinator.collection_broke(part.id, source, self._clock.now)
            self._driver.after(0, lanes.cancel)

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
            self._storing.begin(storing, touched, [(0, box) for box in range(self._spec.boxes)], self._clock.now)
            self._staged = {box: self._staged[box] for box in self._storing.staged}
            for writer, lanes in storing.lanes.items():
                for _ in range(lanes):
                    self._lanes.start(self._talking_to(writer, self._run_lane))

    def _run_lane(self, route: Route) -> Steps:
        storing, node = self._storing, route.source
        while not storing.is_complete:
            if not (box := storing.take(node.id, self._clock.now)):
                yield self._changed, LOOK_AGAIN_S
                continue
            node.memory.set(lane := object(), BOX_COPIES * self._spec.box_bytes)
            try:
                staged = yield from self._stage(route, box)
            finally:
                node.memory.set(lane, 0)
            if storing.finished(node.id, box, self._clock.now):
                self._staged[box] = staged
                self._progress.append((1, 2))
        if self._bits:
            self._check()
            bits, self._bits = self._bits, {}
            self._on_root(tree(bits, self._plan.goal.span))
            self._driver.after(0, self._lanes.cancel)

    def _stage(self, route: Route, box: BoxId) -> Generator:
        yield from route.answer()
        job, node, staged = (yield from self._joined(route)), route.source, {}
        self.sums += 1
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
        written_at = self._clock.now + self._spec.box_s
        yield from self._work_while(route, lambda: self._clock.now < written_at or "round" in node.stalled)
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
