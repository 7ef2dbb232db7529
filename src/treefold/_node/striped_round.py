"""A node's part in a striped round: chunks flow in, are combined with its own, and flow on.

Each outgoing flow has a thread, which computes its chunks as it goes. Every chunk is used once, so only
the last few are kept, for a connection that breaks.
"""

import contextlib
import threading
from collections import defaultdict, deque
from collections.abc import Callable, Iterator

from .._core.messages import Flow, Peer, Round, Traffic
from .._core.tree import Span, children
from .._values.stripes import Stripes
from .._wire.channel import Channel
from .._wire.frames import BadFrame
from .._wire.pool import Pool, Scope
from .._wire.protocol import Chunk, Done, Later, PullStripes, Ready
from .._wire.streams import KEEPALIVE_S, new_buffer, pull_stripes

LEAD_PERIODS = 2  # how far one outgoing flow may get ahead of another; further, and early levels starve late ones
INBOX_CHUNKS = 64
RESEND_BYTES = 4 << 20  # a flow; if a broken connection loses more, the round is planned again


class _Inbox:
    def __init__(self) -> None:
        self.changed = threading.Condition()
        self.chunks: dict[int, memoryview | None] = {}


class _Outbox:
    def __init__(self, numbers: list[int]) -> None:
        self.lock = threading.Lock()
        self.channel: Channel | None = None
        self.unsent = deque(numbers)
        self.recent: deque[tuple[int, memoryview | None]] = deque()
        self.forgotten = -1


class StripedRound:
    def __init__(
        self,
        job: str,
        plan: Round,
        pieces: dict[Span, memoryview],
        pool: Pool,
        scope: Scope,
        traffic: Traffic,
        on_broken: Callable[[Peer, OSError], None],
        start: Callable[..., None],
    ) -> None:
        self._job, self.plan, self._pool, self._scope = job, plan, pool, scope
        self._traffic, self._on_broken = traffic, on_broken
        self._pieces = {span: Stripes(view, plan.chunk_bytes) for span, view in pieces.items()}
        self._stripes = next(iter(self._pieces.values()))
        self._inboxes: dict[Span, dict[int, _Inbox]] = defaultdict(dict)
        self._moved = threading.Condition()
        self._outboxes = {(flow.span, flow.phases): _Outbox(self._numbers(flow)) for flow in plan.outbound}
        for flow in plan.inbound:
            inbox = _Inbox()
            self._inboxes[flow.span].update({p: inbox for p in range(plan.period) if flow.phases >> p & 1})
            start(self._receive, flow, inbox)

    def serve(self, channel: Channel, request: PullStripes) -> None:
        if not (outbox := self._outboxes.get((request.span, request.phases))):
            raise BadFrame("that flow is not this node's to send")
        first = request.first

        def send_what_was_lost() -> None:
            nonlocal first
            with self._moved:
                if first <= outbox.forgotten:
                    raise BadFrame("chunks were lost that cannot be sent again")
                lost = [(number, body) for number, body in outbox.recent if number >= first]
            for number, body in lost:
                self._send(channel, number, body, request.paced)
                first = number + 1

        with self._scope.using(channel), self._turn_at(outbox, channel, send_what_was_lost):
            send_what_was_lost()
            while outbox.unsent:
                number = outbox.unsent[0]
                self._wait(self._moved, lambda: self._is_in_step(number), channel)  # noqa: B023
                body = self._value(request.span, number, channel)
                with self._moved:
                    outbox.recent.append((number, body))
                    if len(outbox.recent) * self.plan.chunk_bytes > RESEND_BYTES:
                        outbox.forgotten, _ = outbox.recent.popleft()
                try:
                    self._send(channel, number, body, request.paced)
                finally:
                    with self._moved:
                        outbox.unsent.popleft()
                        self._moved.notify_all()
            channel.send(Done())

    @contextlib.contextmanager
    def _turn_at(self, outbox: _Outbox, channel: Channel, meanwhile: Callable[[], None]) -> Iterator[None]:
        """The thread of a broken connection first finishes its chunk, which may itself depend on the lost ones."""
        if earlier := outbox.channel:
            earlier.interrupt()
        while not outbox.lock.acquire(timeout=KEEPALIVE_S):
            meanwhile()
            channel.send(Later())
        try:
            outbox.channel = channel
            yield
        finally:
            outbox.channel = None
            outbox.lock.release()

    def _send(self, channel: Channel, number: int, body: memoryview | None, paced: bool) -> None:
        if paced and body:
            channel.send(Ready())
            channel.receive()
        self._traffic.partials_sent += len(body) if body else 0
        channel.send(Chunk(self._stripes.bounds[number][0], len(self._stripes.bounds), number), body)

    def _numbers(self, flow: Flow) -> list[int]:
        numbers = range(self.plan.skip, len(self._stripes.bounds))
        return [number for number in numbers if flow.phases >> number % self.plan.period & 1]

    def _is_in_step(self, number: int) -> bool:
        slowest = min(outbox.unsent[0] for outbox in self._outboxes.values() if outbox.unsent)
        return number < slowest + LEAD_PERIODS * self.plan.period

    def _value(self, span: Span, number: int, channel: Channel) -> memoryview | None:
        if span in self._pieces:
            return self._pieces[span].read(number)
        if inbox := self._inboxes.get(span, {}).get(number % self.plan.period):
            self._wait(inbox.changed, lambda: number in inbox.chunks, channel)
            with inbox.changed:
                if len(inbox.chunks) >= INBOX_CHUNKS:
                    inbox.changed.notify_all()
                return inbox.chunks.pop(number)
        left, right = (self._value(child, number, channel) for child in children(span))
        start, stop = self._stripes.bounds[number]
        return self._stripes.combine(number, left, right, new_buffer(stop - start))

    def _receive(self, flow: Flow, inbox: _Inbox) -> None:
        def read(channel: Channel, chunk: Chunk) -> None:
            body = channel.read_body(new_buffer(channel.body_bytes)) if channel.body_bytes else None
            self._traffic.partials_received += channel.body_bytes
            with inbox.changed:
                inbox.chunks[chunk.number] = body
                inbox.changed.notify_all()
            self._wait(inbox.changed, lambda: len(inbox.chunks) < INBOX_CHUNKS, None)

        try:
            request = PullStripes(self._job, self.plan.id, flow.span, flow.phases)
            pull_stripes(self._pool, flow.peer, request, self.plan.patience_s, self._scope, read)
        except OSError as error:
            if not self._scope.cancelled.is_set():
                self._on_broken(flow.peer, error)

    def _wait(self, condition: threading.Condition, ready: Callable[[], bool], to_reassure: Channel | None) -> None:
        while True:
            with condition:
                if condition.wait_for(ready, KEEPALIVE_S):
                    return
            self._scope.check()
            if to_reassure:
                with contextlib.suppress(OSError):  # a chunk that is half computed cannot be given up
                    to_reassure.send(Later())
