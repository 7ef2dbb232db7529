"""The driver's part in a round whose result goes to storage. It has nodes sum and stage each box."""

import contextlib
import functools
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from treefold._driver.collector import check_room_for, memory_bytes, new_root, share_out
from treefold._driver.source import Recipient
from treefold._engine.core.grid import Box, Grid, Stage
from treefold._engine.core.job.reduction import CollectRoot, Reduction
from treefold._engine.core.job.storing import BoxId, Storing, StoringPlan, Writers, is_sooner_striped, lane_bytes
from treefold._engine.core.messages import DRIVER, JobId, NodeId
from treefold._engine.core.tree import Span, children
from treefold._engine.partials.layout import Layout, add_flags, combine_headers
from treefold._engine.wire.box_frames import exchange, receive_bytes
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.pool import Cancelled, Pool, Scope
from treefold._engine.wire.protocol import Later, SumBox, Summed, Survey, Surveyed, Working
from treefold._errors import OutOfMemory
from treefold._sizes import format_size
from treefold._stores.out.out import Out
from treefold._stores.out.remainder import Remainder
from treefold._stores.out.zarr_folder import ZarrFolder
from treefold._values.arrays import aligned

SURVEYS_AT_ONCE = 64
IN_FLIGHT_BYTES = 64 << 20  # of the boxes that the caller stages itself
_Result = TypeVar("_Result")


def box_bytes_for(out: Out | None, nodes: int, node_memory: int) -> int:
    """0 if the result goes to the caller."""
    if not (out and out.may_bypass_the_caller) or is_sooner_striped(out.nbytes, nodes, memory_bytes()):
        return 0
    if lane_bytes(out.unit_bytes) > node_memory:
        raise OutOfMemory(
            f"a chunk or shard of out= takes {format_size(out.unit_bytes)}, and a node needs room for two. The largest"
            f" has {format_size(node_memory)}"
        )
    return out.box_bytes


class Storer:
    """One round at a time uses it."""

    def __init__(
        self,
        job: JobId,
        pool: Pool,
        recipient: Recipient,
        out: Out,
        on_broken: Callable[[int, NodeId | None], None],
        on_refused: Callable[[BaseException], None],
    ) -> None:
        """`on_refused` gets an error that is the call's own, such as a wrong shape or a full disk."""
        self._job, self._pool, self._out, self._on_broken, self._on_refused = job, pool, out, on_broken, on_refused
        self._moment, self._codec, self._readers = recipient.moment, recipient.originals(), recipient.readers
        self._storing, self._lock = Storing(), threading.Lock()
        self._remainder: Remainder | None = None
        self._signature = b""
        self._plan: StoringPlan
        self._staged: dict[BoxId, tuple[Any, int]] = {}
        """Each with the floating-point flags that its sum has raised."""
        self._writers = Writers(out.box_bytes)
        self._room = threading.Semaphore(max(IN_FLIGHT_BYTES // out.box_bytes, 1))
        self._progress: tuple[int, list[Span]] = (0, [])
        """A round, and a span as long as each box that it has staged."""
        self._is_working = False
        self.received_bytes = 0

    def store(self, plan: CollectRoot, scope: Scope) -> tuple[memoryview, memoryview]:
        """Gives the root, with an empty array for each that has been staged, and the part of it that is for sides."""
        assert plan.storing
        self._plan = plan.storing
        present = [span for span in sorted(self._plan.holders) if not self._plan.forms[span].is_absent]
        self._progress, headers, touched = (plan.part.id, []), {}, {}
        remainder, side_bytes = self._remainder_for(plan, present[0], scope), sum(size for _, size in plan.sides)

        def survey(number: int) -> None:
            headers[present[number]], touched[present[number]] = self._survey(
                plan, present[number], remainder.grids, scope
            )

        share_out(survey, len(present), min(len(present), SURVEYS_AT_ONCE), scope)
        self._storing.begin(plan.storing, touched, remainder.boxes_to_write())
        for box in self._staged.keys() - self._storing.staged:
            if target := remainder.targets.get(box[0]):
                target.discard(target.grid[box[1]])
            del self._staged[box]
        likes = {self._plan.holders[span]: span for span in present}
        lanes = [(node, span) for node, span in likes.items() for _ in range(self._plan.lanes[node])]
        share_out(lambda lane: self._run_lane(plan, remainder, *lanes[lane], scope), len(lanes), len(lanes), scope)
        if not self._storing.is_complete:
            raise ConnectionError("the round ended with boxes missing")
        root = new_root(aligned(remainder.nbytes) + side_bytes if side_bytes else remainder.nbytes)
        header = _sum_of_headers(remainder.layout, headers, plan.goal, self._plan.holders)
        assert header is not None
        for _, flags in self._staged.values():
            add_flags(header, flags)
        return root, remainder.write_into(root, header, {box: each for box, (each, _) in self._staged.items()})

    def tell(self, reduction: Reduction, now: float) -> None:
        reduction.collected(*self._progress, now)
        if self._is_working:
            self._is_working = False
            reduction.moved(now)

    def note_delivery(self) -> int:
        """Its last root is the one that counts. Gives the bytes that it has staged."""
        self._out.by_nodes = self._remainder.paths if self._remainder else set()
        return sum(self._out.targets[path].nbytes for path in self._out.by_nodes)

    def _remainder_for(self, plan: CollectRoot, span: Span, scope: Scope) -> Remainder:
        if not self._remainder or plan.form.signature != self._signature:
            header, _ = self._survey(plan, span, [], scope)
            match = functools.partial(Remainder, self._out, header, self._codec, has_sides=bool(plan.sides))
            with self._readers.reading(), self._for_the_caller():
                self._remainder = self._moment.run(match)
            self._signature, self._storing, self._staged = plan.form.signature, Storing(), {}
            check_room_for(self._remainder.nbytes)
        return self._remainder

    def _survey(
        self, plan: CollectRoot, span: Span, grids: list[Grid], scope: Scope
    ) -> tuple[memoryview, dict[BoxId, int]]:
        def talk(channel: Channel) -> tuple[memoryview, dict[BoxId, int]]:
            channel.send(Survey(self._job, plan.part.id, span, grids))
            self._reply(channel, Surveyed)
            header, rows = receive_bytes(channel), np.frombuffer(receive_bytes(channel), np.int64).reshape(-1, 3)
            return header, {(array, box): nbytes for array, box, nbytes in rows.tolist()}

        return self._exchange(plan, self._plan.holders[span], scope, talk)

    def _run_lane(self, plan: CollectRoot, remainder: Remainder, node: NodeId, like: Span, scope: Scope) -> None:
        while True:
            with self._lock:
                if not (box := self._storing.take(node)):
                    return
            try:
                staged = self._stage(plan, remainder, node, like, box, scope)
            except OSError:  # The other lanes go on until the round is planned again, and their boxes may count.
                self._on_broken(plan.part.id, None)
                return
            with self._lock:
                self._storing.finished(box)
                self._staged[box] = staged
                self._progress[1].append((1, 1 + self._out.box_bytes))

    def _stage(
        self, plan: CollectRoot, remainder: Remainder, node: NodeId, like: Span, which: BoxId, scope: Scope
    ) -> tuple[Any, int]:
        (array, number), (pieces, absent) = which, self._storing.sources(which)
        box, target = remainder.grids[array][number], remainder.targets.get(array)
        sources = [(span, self._plan.reach(node, holder)) for span, holder in pieces]

        def request(part: Box) -> SumBox:
            return SumBox(self._job, plan.part.id, plan.goal, like, array, part, sources, absent)

        def have_it_staged(stage: Stage, channel: Channel) -> Summed:
            channel.send(replace(request(box), stage=stage, write_s=self._writers.patience_s))
            return self._reply(channel, Summed)

        def have_it_sent(part: Box, channel: Channel) -> tuple[Any, Summed]:
            channel.send(request(part))
            reply = self._reply(channel, Summed)
            return None if reply.is_broken else receive_bytes(channel, self._count), reply

        flags = 0

        def fetch(part: Box) -> Any:
            nonlocal flags
            elements, reply = self._exchange(plan, node, scope, functools.partial(have_it_sent, part))
            _check(reply)
            self._is_working, flags = True, flags | reply.flags
            return elements

        has_room = node not in self._plan.small
        while isinstance(target, ZarrFolder) and has_room and self._writers.may_stage(node, began := time.monotonic()):
            with contextlib.ExitStack() as unless_staged:
                unless_staged.callback(target.discard, box)
                stage = target.new_stage(box)
                _check(reply := self._exchange(plan, node, scope, functools.partial(have_it_staged, stage)))
                if reply.units is not None and target.can_read(stage, reply.units):
                    unless_staged.pop_all()
                    self._writers.staged(node, time.monotonic() - began)
                    return (stage, reply.units), reply.flags
            self._writers.refused(node, time.monotonic())
        with self._room:
            numbers = remainder.gather(array, box, fetch)
            with self._for_the_caller():
                return target.stage(box, numbers) if target else numbers, flags

    def _exchange(self, plan: CollectRoot, node: NodeId, scope: Scope, talk: Callable[[Channel], _Result]) -> _Result:
        try:
            return exchange(self._pool, self._plan.reach(DRIVER, node), plan.part.patience_s, scope, talk)
        except OSError:
            if scope.cancelled.is_set():
                raise Cancelled from None
            self._on_broken(plan.part.id, node)
            raise

    def _reply(self, channel: Channel, kind: type[_Result]) -> _Result:
        while not isinstance(reply := channel.receive(), kind):
            if not isinstance(reply, Later | Working):
                raise BadFrame(f"{type(reply).__name__} came in a storing round")
            self._is_working |= isinstance(reply, Working)
        return reply

    @contextlib.contextmanager
    def _for_the_caller(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._on_refused(error)
            raise Cancelled from None

    def _count(self, nbytes: int) -> None:
        with self._lock:
            self.received_bytes, self._is_working = self.received_bytes + nbytes, True


def _check(reply: Summed) -> None:
    if reply.is_broken:  # The node's status says whom it could not reach.
        raise ConnectionError("a node has failed to pull from another")


def _sum_of_headers(
    layout: Layout, headers: dict[Span, memoryview], span: Span, pieces: dict[Span, NodeId]
) -> memoryview | None:
    if span in pieces:
        return headers.get(span)
    left, right = (_sum_of_headers(layout, headers, child, pieces) for child in children(span))
    if left and right:
        combine_headers(layout, left, right, left)
    return left or right
