"""Pulls the root of the tree into the caller's memory."""

import contextlib
import functools
import threading
from collections.abc import Callable
from itertools import accumulate

import numpy as np

from .._core.form import Form
from .._core.job.reduction import Collect
from .._core.messages import Flow, JobId, NodeId, Round
from .._core.tree import Span
from .._errors import OutOfMemory
from .._launch.resources import available_memory
from .._sizes import format_size
from .._values.joined import lay_out
from .._values.layout import aligned
from .._wire.channel import Channel
from .._wire.frames import BadFrame
from .._wire.pool import Pool, Scope, in_background, in_background_for
from .._wire.protocol import Chunk, PullPiece, PullStripes
from .._wire.streams import new_buffer, pull_stripes, pull_value

IN_FLIGHT_BYTES = 2 << 20
"""Dozens of flows left to themselves overflow the queue of the driver's link, and heartbeats are lost with them."""
UNPACED_FLOWS = 8
_memory_bytes = functools.cache(available_memory)


def check_room_for(result_bytes: int) -> None:
    if result_bytes > _memory_bytes():
        raise OutOfMemory(
            f"the result takes {format_size(result_bytes)}, and the calling process may use"
            f" {format_size(_memory_bytes())} of memory. If fn returns a Window, check its shape."
        )


def _new_root(nbytes: int) -> memoryview:
    check_room_for(nbytes)
    return np.zeros(nbytes, np.uint8).data


def _root_bytes(form: Form, side_bytes: int) -> int:
    return aligned(form.dense_bytes) + side_bytes if side_bytes else form.dense_bytes


def _into(place: memoryview) -> Callable[[int], memoryview]:
    def allocate(nbytes: int) -> memoryview:
        if nbytes != len(place):  # the node has made it anew
            raise BadFrame("a piece has another size than was planned for")
        return place

    return allocate


class Collector:
    def __init__(
        self,
        job: JobId,
        pool: Pool,
        on_root: Callable[[memoryview], None],
        on_broken: Callable[[int, NodeId | None], None],
        on_error: Callable[[BaseException], None],
    ) -> None:
        self._in_background = functools.partial(in_background_for, on_error)
        self._job, self._pool, self._on_root, self._on_broken = job, pool, on_root, on_broken
        self._scope, self._lock = Scope(), threading.Lock()
        self._thread: threading.Thread | None = None
        self._root = memoryview(b"")
        self._have: set[int] = set()
        self._chunk_count = 0
        self._prefix = (0, 0)
        self.received_bytes = 0

    def collect(self, plan: Collect, root: bytes) -> None:
        """`root` is the whole value, if that has come already."""
        self._scope.cancel()
        self._scope = Scope()
        if root:
            self.received_bytes += len(root)
            self._in_background(self._on_root, memoryview(root))
        else:
            self._thread = self._in_background(self._collect, plan, self._scope, self._thread)

    def prefix(self) -> tuple[int, int]:
        """The `first_round` of the striped root, and how many of its first chunks are here."""
        return self._prefix

    def close(self) -> None:
        self._scope.cancel()
        self._thread, self._root = None, memoryview(b"")

    def _collect(self, plan: Collect, scope: Scope, earlier: threading.Thread | None) -> None:
        if earlier:
            earlier.join()  # only one round at a time may write to the result
        part = plan.part
        try:
            scope.check()
            root = self._collect_striped(plan, scope) if part.chunk_bytes else self._collect_whole(plan, scope)
        except OSError:
            self._on_broken(part.id, None)
            return
        self._on_root(root)

    def _collect_whole(self, plan: Collect, scope: Scope) -> memoryview:
        self._root, self._prefix = memoryview(b""), (0, 0)
        part = plan.part
        if not plan.sizes:
            return self._pull_piece(part, part.inbound[0], _new_root, scope)
        root = _new_root(plan.form.nbytes)
        places: dict[Span, memoryview] = {}
        lay_out(root, (0, max(stop for _, stop in plan.sizes)), plan.sizes, places)

        def pull(number: int) -> None:
            flow = part.inbound[number]
            self._pull_piece(part, flow, _into(places[flow.span]), scope)

        _share_out(pull, len(part.inbound), min(len(part.inbound), UNPACED_FLOWS), scope)
        return root

    def _pull_piece(self, part: Round, flow: Flow, allocate: Callable[[int], memoryview], scope: Scope) -> memoryview:
        try:
            request = PullPiece(self._job, flow.span, only_sides=bool(part.chunk_bytes))
            piece = pull_value(self._pool, flow.peer, request, part.patience_s, scope, allocate)
        except OSError:
            self._on_broken(part.id, flow.peer.id)
            raise
        with self._lock:
            self.received_bytes += len(piece)
        return piece

    def _collect_striped(self, plan: Collect, scope: Scope) -> memoryview:
        """The arrays come in stripes, and meanwhile each piece's sides come straight from its node."""
        form, sizes = plan.form, [nbytes for _, nbytes in plan.sides]
        nbytes, starts = _root_bytes(form, sum(sizes)), list(accumulate(sizes, initial=aligned(form.dense_bytes)))
        if plan.first_round != self._prefix[0]:
            self._root = memoryview(b"")  # so that two never take up memory at once
            self._root, self._have, self._prefix = _new_root(nbytes), set(), (plan.first_round, 0)
        root = self._root

        def pull(number: int) -> None:
            if number == 0:
                self._collect_stripes(plan.part, root, scope)
            else:
                place = _into(root[starts[number - 1] : starts[number]])
                self._pull_piece(plan.part, plan.sides[number - 1][0], place, scope)

        _share_out(pull, 1 + len(sizes), 1 + min(len(sizes), UNPACED_FLOWS), scope)
        return root

    def _collect_stripes(self, part: Round, root: memoryview, scope: Scope) -> None:
        at_once = min(max(IN_FLIGHT_BYTES // part.chunk_bytes, 3), 16)
        turns = threading.Semaphore(at_once) if len(part.inbound) > max(at_once, UNPACED_FLOWS) else None
        receive = functools.partial(self._in_background, self._receive, part)
        others = [receive(flow, root, turns, scope) for flow in part.inbound[1:]]
        self._receive(part, part.inbound[0], root, turns, scope)
        for thread in others:
            thread.join()
        if not self._have or len(self._have) < self._chunk_count:
            raise ConnectionError("the round ended with chunks missing")

    def _receive(
        self,
        part: Round,
        flow: Flow,
        root: memoryview,
        turns: threading.Semaphore | None,
        scope: Scope,
    ) -> None:
        def read(channel: Channel, chunk: Chunk) -> None:
            if nbytes := channel.body_bytes:
                again = chunk.number in self._have
                channel.read_body(new_buffer(nbytes) if again else root[chunk.offset : chunk.offset + nbytes])
            with self._lock:
                self.received_bytes += nbytes
                self._chunk_count = chunk.total
                self._have.add(chunk.number)
                while self._prefix[1] in self._have:
                    self._prefix = (self._prefix[0], self._prefix[1] + 1)

        try:
            request = PullStripes(self._job, part.id, flow.span, flow.phases)
            pull_stripes(self._pool, flow.peer, request, part.patience_s, scope, read, turns)
        except OSError:
            self._on_broken(part.id, flow.peer.id)


def _share_out(work: Callable[[int], None], count: int, most_threads: int, scope: Scope) -> None:
    """Call `work` with each number below `count`. The first exception is raised once all threads have ended."""
    numbers = iter(range(count))
    errors: list[BaseException] = []

    def take_turns() -> None:
        try:
            while not errors and (number := next(numbers, None)) is not None:
                scope.check()
                work(number)
        except BaseException as error:
            errors.append(error)

    threads = []
    with contextlib.suppress(RuntimeError):  # the system allows no more
        for _ in range(most_threads - 1):
            threads.append(in_background(take_turns))
    take_turns()
    for thread in threads:
        thread.join()
    try:
        if errors:
            raise errors[0]
    finally:
        errors.clear()  # or a cycle would keep the buffer
