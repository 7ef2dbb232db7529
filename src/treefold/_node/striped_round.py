"""A node's part in a striped round: chunks flow in, are combined with its own, and flow on.

Each outgoing flow has a thread, which computes its chunks as it goes. Every chunk is used once, so none is stored.
"""

import threading
from collections import defaultdict, deque
from collections.abc import Callable

from .._core.messages import Flow, Peer, Round, Traffic
from .._core.tree import Span, children
from .._values.stripes import Stripes
from .._wire.channel import Channel
from .._wire.frames import BadFrame
from .._wire.pool import Pool, Scope, in_background
from .._wire.protocol import Chunk, Done, Later, PullStripes
from .._wire.streams import KEEPALIVE_S, chunks, new_buffer

LEAD_PERIODS = 2  # how far one outgoing flow may get ahead of another; further, and early levels starve late ones
INBOX_CHUNKS = 64


class _Inbox:
    def __init__(self) -> None:
        self.changed = threading.Condition()
        self.chunks: dict[int, memoryview | None] = {}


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
    ) -> None:
        self._job, self.plan, self._pool, self._scope = job, plan, pool, scope
        self._traffic, self._on_broken = traffic, on_broken
        self._pieces = {span: Stripes(view, plan.chunk_bytes) for span, view in pieces.items()}
        self._stripes = next(iter(self._pieces.values()))
        self._inboxes: dict[Span, dict[int, _Inbox]] = defaultdict(dict)
        self._moved = threading.Condition()
        self._unsent = {(flow.span, flow.phases): deque(self._numbers(flow)) for flow in plan.outbound}
        self._served: set[tuple[Span, int]] = set()
        for flow in plan.inbound:
            inbox = _Inbox()
            self._inboxes[flow.span].update({p: inbox for p in range(plan.period) if flow.phases >> p & 1})
            in_background(self._receive, flow, inbox)

    def serve(self, channel: Channel, request: PullStripes) -> None:
        flow = (request.span, request.phases)
        with self._moved:
            if flow not in self._unsent or flow in self._served:
                raise BadFrame("that flow is not this node's to send")
            self._served.add(flow)
        unsent, bounds = self._unsent[flow], self._stripes.bounds
        with self._scope.using(channel):
            while unsent:
                number = unsent[0]
                self._wait(self._moved, lambda: self._is_in_step(number), channel)  # noqa: B023
                body = self._value(request.span, number, channel)
                self._traffic.partials_sent += len(body) if body else 0
                channel.send(Chunk(bounds[number][0], len(bounds), number), body)
                with self._moved:
                    unsent.popleft()
                    self._moved.notify_all()
            channel.send(Done())

    def _numbers(self, flow: Flow) -> list[int]:
        numbers = range(self.plan.skip, len(self._stripes.bounds))
        return [number for number in numbers if flow.phases >> number % self.plan.period & 1]

    def _is_in_step(self, number: int) -> bool:
        slowest = min(unsent[0] for unsent in self._unsent.values() if unsent)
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
        try:
            with self._pool.channel(flow.peer, self.plan.patience_s, self._scope) as channel:
                channel.send(PullStripes(self._job, self.plan.id, flow.span, flow.phases))
                for chunk in chunks(channel):
                    body = channel.read_body(new_buffer(channel.body_bytes)) if channel.body_bytes else None
                    self._traffic.partials_received += channel.body_bytes
                    with inbox.changed:
                        inbox.chunks[chunk.number] = body
                        inbox.changed.notify_all()
                    self._wait(inbox.changed, lambda: len(inbox.chunks) < INBOX_CHUNKS, None)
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
                to_reassure.send(Later())
