"""Pulls the root of the tree into the caller's memory."""

import functools
import threading
from collections.abc import Callable

import numpy as np

from .._core.form import Form
from .._core.messages import Flow, JobId, NodeId, Round
from .._errors import OutOfMemory
from .._launch.resources import available_memory
from .._sizes import format_size
from .._wire.channel import Channel
from .._wire.pool import Pool, Scope, in_background_for
from .._wire.protocol import Chunk, PullPiece, PullStripes
from .._wire.streams import new_buffer, pull_stripes, pull_value
from . import borrowing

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
    return new_buffer(nbytes)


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
        self._scope = Scope()
        self._thread: threading.Thread | None = None
        self._signature = b""
        self._root = memoryview(b"")
        self._have: set[int] = set()
        self._chunk_count = 0
        self._prefix = (b"", 0)
        self.received_bytes = 0

    def collect(self, part: Round, form: Form, root: bytes, may_borrow: bool) -> None:
        """`root` is the whole value, if that has come already. `may_borrow`: it will be a piece of our own node's."""
        self._scope.cancel()
        self._scope = Scope()
        if root:
            self.received_bytes += len(root)
            self._in_background(self._on_root, memoryview(root))
        else:
            self._thread = self._in_background(self._collect, part, form, may_borrow, self._scope, self._thread)

    def prefix(self) -> tuple[bytes, int]:
        """The signature of the striped root, and how many of its first chunks are here."""
        return self._prefix

    def close(self) -> None:
        self._scope.cancel()
        self._thread, self._root = None, memoryview(b"")

    def _collect(
        self, part: Round, form: Form, may_borrow: bool, scope: Scope, earlier: threading.Thread | None
    ) -> None:
        if earlier:
            earlier.join()  # only one round at a time may write to the result
        try:
            scope.check()
            root = self._borrow(part, form, scope) if may_borrow and form.nbytes >= borrowing.LEAST_BYTES else None
            if root is None:
                root = (
                    self._collect_stripes(part, form, scope) if part.chunk_bytes else self._collect_whole(part, scope)
                )
        except OSError:
            self._on_broken(part.id, None if part.chunk_bytes else part.inbound[0].peer.id)
            return
        self._on_root(root)

    def _borrow(self, part: Round, form: Form, scope: Scope) -> memoryview | None:
        """None if that fails in any way. The socket then serves, or shows who is at fault."""
        if part.skip:  # the caller has no room for a second root
            return None
        flow = part.inbound[0]
        try:
            with (
                self._pool.channel(flow.peer, part.patience_s, scope) as channel,
                borrowing.borrow(channel, PullPiece(self._job, flow.span, borrow=True), scope) as loan,
            ):
                check_room_for(loan.nbytes)
                root = loan.copy_densely(form.dense_bytes) if part.chunk_bytes and form.sparse else loan.copy()
        except OSError:
            return None
        self.received_bytes += loan.nbytes
        return root

    def _collect_whole(self, part: Round, scope: Scope) -> memoryview:
        self._signature, self._root, self._prefix = b"", memoryview(b""), (b"", 0)
        (flow,) = part.inbound
        root = pull_value(self._pool, flow.peer, PullPiece(self._job, flow.span), part.patience_s, scope, _new_root)
        self.received_bytes += len(root)
        return root

    def _collect_stripes(self, part: Round, form: Form, scope: Scope) -> memoryview:
        if form.signature != self._signature:
            self._root = np.zeros(form.dense_bytes, np.uint8).data
            self._signature, self._have, self._prefix = form.signature, set(), (form.signature, 0)
        root, lock = self._root, threading.Lock()
        at_once = min(max(IN_FLIGHT_BYTES // part.chunk_bytes, 3), 16)
        turns = threading.Semaphore(at_once) if len(part.inbound) > max(at_once, UNPACED_FLOWS) else None
        receive = functools.partial(self._in_background, self._receive, part)
        others = [receive(flow, root, lock, turns, scope) for flow in part.inbound[1:]]
        self._receive(part, part.inbound[0], root, lock, turns, scope)
        for thread in others:
            thread.join()
        if not self._have or len(self._have) < self._chunk_count:
            raise ConnectionError("the round ended with chunks missing")
        return root

    def _receive(
        self,
        part: Round,
        flow: Flow,
        root: memoryview,
        lock: threading.Lock,
        turns: threading.Semaphore | None,
        scope: Scope,
    ) -> None:
        def read(channel: Channel, chunk: Chunk) -> None:
            if nbytes := channel.body_bytes:
                again = chunk.number in self._have
                channel.read_body(new_buffer(nbytes) if again else root[chunk.offset : chunk.offset + nbytes])
            with lock:
                self.received_bytes += nbytes
                self._chunk_count = chunk.total
                self._have.add(chunk.number)
                while self._prefix[1] in self._have:
                    self._prefix = (self._signature, self._prefix[1] + 1)

        try:
            request = PullStripes(self._job, part.id, flow.span, flow.phases)
            pull_stripes(self._pool, flow.peer, request, part.patience_s, scope, read, turns)
        except OSError:
            self._on_broken(part.id, flow.peer.id)
