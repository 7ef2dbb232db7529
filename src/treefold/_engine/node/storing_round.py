"""A node's part in a round whose result goes to storage. It sums and stages the boxes that it is asked for."""

import contextlib
import logging
from collections.abc import Callable

import numpy as np

from treefold._engine.core.grid import Box, Stage
from treefold._engine.core.messages import JobId, Peer, Round, Traffic
from treefold._engine.core.node.commands import ValueId
from treefold._engine.core.tree import Span
from treefold._engine.node.arena import Segment
from treefold._engine.node.checked_parts import CheckedParts
from treefold._engine.node.disk import OnDisk
from treefold._engine.partials.boxes import BoxSum, compacted, runs_within, shaped, touched_boxes
from treefold._engine.partials.fused import Flat, stored_flat
from treefold._engine.partials.layout import ArrayLeaf
from treefold._engine.partials.runs import Runs
from treefold._engine.partials.staging import stage_box
from treefold._engine.wire.box_frames import pull_runs, send_bytes
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.laters import saying_later
from treefold._engine.wire.pool import Cancelled, Pool, Scope, in_background
from treefold._engine.wire.protocol import BoxRequest, Later, PullRuns, SumBox, Summed, Survey, Surveyed, Working
from treefold._engine.wire.streams import keeping_alive
from treefold._values.arrays import Array

ROOM_AGAIN_S = 0.02
_log = logging.getLogger("treefold.node")


class StoringRound:
    def __init__(
        self,
        job: JobId,
        plan: Round,
        pieces: dict[Span, ValueId],
        values: dict[ValueId, Segment],
        pool: Pool,
        scope: Scope,
        traffic: Traffic,
        on_broken: Callable[[Peer, OSError], None],
        has_room: Callable[[], bool],
    ) -> None:
        self._job, self.plan, self._values, self._pool, self._scope = job, plan, values, pool, scope
        self._traffic, self._on_broken = traffic, on_broken
        self._pieces, self._has_room = pieces, has_room
        self._checked: dict[OnDisk, CheckedParts] = {}

    def serve(self, channel: Channel, request: BoxRequest) -> None:
        with self._scope.using(channel):
            if isinstance(request, Survey):
                self._survey(channel, request)
            elif isinstance(request, PullRuns):
                runs = compacted(*self._runs(request.span, request.array, request.box, keeping_alive(channel)))
                self._traffic.partials_sent += send_bytes(channel, runs.table) + send_bytes(channel, runs.elements)
            else:
                self._sum(channel, request)

    def _piece(self, span: Span, on_headway: Callable[[], object]) -> tuple[Flat, CheckedParts | None]:
        """From wherever it is now. Only `_runs` may read its elements."""
        if span not in self._pieces or not (segment := self._values.get(self._pieces[span])):  # just released
            raise Cancelled
        if (on_disk := segment.on_disk) and on_disk not in self._checked:
            self._checked.setdefault(on_disk, CheckedParts(on_disk, segment.view, on_headway))
        return stored_flat(segment.view), self._checked[on_disk] if on_disk else None

    def _runs(self, span: Span, array: int, box: Box, on_headway: Callable[[], object]) -> tuple[Runs, ArrayLeaf]:
        flat, checked = self._piece(span, on_headway)
        runs = runs_within(flat.arrays[array], leaf := flat.layout.arrays[array], box)
        if checked:
            checked.check_runs(array, runs, on_headway)
        return runs, leaf

    def _survey(self, channel: Channel, request: Survey) -> None:
        with saying_later(channel, Working):
            while not self._has_room():
                self._scope.cancelled.wait(ROOM_AGAIN_S)
                self._scope.check()
        flat, _ = self._piece(request.span, keeping_alive(channel, Working))
        with saying_later(channel, Working):
            arrays = zip(flat.arrays, flat.layout.arrays, request.grids, strict=False)
            touched = [touched_boxes(runs, leaf, grid) for runs, leaf, grid in arrays]
        channel.send(Surveyed())
        send_bytes(channel, np.frombuffer(flat.header, np.uint8))
        rows = [(array, *each) for array, boxes in enumerate(touched) for each in boxes.items()]
        send_bytes(channel, np.array(rows, np.int64))

    def _sum(self, channel: Channel, request: SumBox) -> None:
        like, _ = self._piece(request.like, keeping_alive(channel))
        peers, leaf, has_moved = dict(request.pieces), like.layout.arrays[request.array], False
        del like  # or its memory would stay if it were spilled

        def word() -> Later | Working:
            """If a disk hangs under a piece, the round is seen to stand still."""
            nonlocal has_moved
            said, has_moved = has_moved, False
            return Working() if said else Later()

        def note_headway() -> None:
            nonlocal has_moved
            has_moved = True

        def read(span: Span, slab: Box) -> Runs:
            self._scope.check()
            note_headway()
            if span in self._pieces:
                return self._runs(span, request.array, slab, note_headway)[0]
            pull = PullRuns(self._job, self.plan.id, span, request.array, slab)
            try:
                table, elements = pull_runs(self._pool, peers[span], pull, self.plan.patience_s, self._scope)
            except OSError as error:
                if not self._scope.cancelled.is_set():
                    self._on_broken(peers[span], error)
                raise
            self._traffic.partials_received += len(table) + len(elements)
            return Runs(np.frombuffer(table, np.int64).reshape(3, -1), np.frombuffer(elements, leaf.code))

        total = BoxSum(leaf, request.goal, [*peers], request.absent, read)
        with saying_later(channel, word):
            try:
                elements = total.compute(request.box)
            except OSError:
                elements = None
        if elements is None:
            channel.send(Summed(is_broken=True))
        elif request.stage:
            with saying_later(channel, Working):
                units = self._stage(request.stage, request, shaped(elements, request.box.shape, leaf))
            channel.send(Summed(total.flags, units))
        else:
            channel.send(Summed(total.flags))
            self._traffic.partials_sent += send_bytes(channel, elements)

    def _stage(self, stage: Stage, request: SumBox, numbers: Array) -> list[int] | None:
        """Whatever keeps it from that, such as another disk or a missing codec, the caller may be spared."""
        staged: list[list[int]] = []

        def write() -> None:
            try:
                staged.append(stage_box(stage, request.box, numbers))
            except Exception as error:
                _log.info("job %s cannot stage its result here: %r", self._job, error)

        with contextlib.suppress(RuntimeError):  # the system allows no more threads
            in_background(write).join(request.write_s)
        return staged[0] if staged else None
