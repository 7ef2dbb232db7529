"""A node's part in a striped round: chunks flow in, are combined with its own, and flow on.

Each stream has a thread. An outgoing one computes the chunks whose operands have come, lowest numbers first. Every
chunk is used once, so only the last few are kept, for a connection that breaks. Whatever the limits on running ahead,
the node's lowest unsent chunk and its operands may always move, so nodes cannot wait for each other in a circle.
"""

import heapq
import itertools
import threading
import time
from bisect import bisect_left, bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from math import gcd, inf
from operator import itemgetter
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.messages import Flow, JobId, Peer, Round, Traffic
from treefold._engine.core.timings import KEEPALIVE_S
from treefold._engine.core.tree import Span, children
from treefold._engine.partials.stripes import Stripes
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.in_flight import InFlightLimit
from treefold._engine.wire.pool import Cancelled, Pool, Scope
from treefold._engine.wire.protocol import Done, Later, PullStripes, Ready, StripeFrame
from treefold._engine.wire.streams import new_buffer
from treefold._engine.wire.stripe_frames import (
    Stream,
    chunks_in,
    leave_out_zeros,
    padded,
    pull_stripes,
    read_body,
    streams_of,
)

LEAD_PERIODS, LEAD_S = 2, 0.1
"""How far one outgoing flow may get ahead of another, by the larger. Further, and early levels starve late ones.

Blank chunks starve nobody, so they do not count.
"""
FRAME_S = 0.005
"""A frame is what the node moves in this time. Less costs processor time, and more fills the pipeline late."""
LEAST_FRAME_BYTES, MOST_FRAME_BYTES, MOST_FRAME_CHUNKS = 32 << 10, 1 << 20, 256
GOLDEN_SECTION = 0.618


class _Sent(NamedTuple):
    frame: StripeFrame
    body: memoryview | None
    """None if it is a view of a piece, which would keep that in memory after it has been spilled."""
    nbytes: int


class _Outbox:
    def __init__(self, stream: Stream, unsent: list[deque[int]], lock: threading.Lock, most_bytes: float) -> None:
        self.stream, self.unsent, self.most_bytes = stream, unsent, most_bytes
        self.operands: list[list[tuple[Span, int]]] = []
        """For each flow, the inbound values that it is made from, and in which phases."""
        self.changed = threading.Condition(lock)
        self.turn = threading.Lock()
        self.channel: Channel | None = None
        self.recent: deque[_Sent] = deque()
        self.recent_bytes = self.forgotten = 0


class _Inbox:
    def __init__(self, stream: Stream, owed: list[deque[int]], lock: threading.Lock, most_bytes: float) -> None:
        self.stream, self.owed, self.most_bytes = stream, owed, most_bytes
        self.changed = threading.Condition(lock)
        self.held_bytes = 0


class StripedRound:
    def __init__(
        self,
        job: JobId,
        plan: Round,
        stripes_of: Callable[[Span], Stripes],
        pool: Pool,
        scope: Scope,
        traffic: Traffic,
        on_broken: Callable[[Peer, OSError], None],
        start: Callable[..., None],
    ) -> None:
        self.plan, self._stripes_of, self._pool, self._scope = plan, stripes_of, pool, scope
        self._traffic, self._on_broken = traffic, on_broken
        self._pieces, self._bounds = set(plan.pieces), stripes_of(plan.pieces[0]).bounds
        self._chunks = [chunk for chunk in _spread_out(len(self._bounds)) if plan.brings(self._bounds[chunk])]
        """Which of the result's chunks travels under each number."""
        self._absent, self._zeros, self._flags = set(plan.absent), set(plan.zeros), 0
        self._number_of = {chunk: number for number, chunk in enumerate(self._chunks)}
        blanks = {flow.span: flow.blank for flow in (*plan.inbound, *plan.outbound)}
        self._check_blanks()
        outside = {blank: self._numbers_outside(blank) for blank in set(blanks.values())}
        self._travelling = {span: outside[blank] for span, blank in blanks.items()}
        self._inbound: dict[Span, int] = {}
        """The phases of each value that come from other nodes."""
        for flow in plan.inbound:
            self._inbound[flow.span] = self._inbound.get(flow.span, 0) | flow.phases
        self._lock = threading.Lock()
        self._making = threading.Lock()
        """Threads that made frames at once would hand the GIL to and fro at every call of numpy."""
        self._with_zeros: memoryview | None = None
        """The last merge's result, if an operand was zeros. Adding further zeros would change no bit of it."""
        self._arrived: dict[tuple[Span, int], tuple[memoryview | None, _Inbox]] = {}
        self._outboxes = {
            (stream.peer.id, stream.lane): _Outbox(stream, numbers, self._lock, most_bytes)
            for stream, numbers, most_bytes in self._streams(plan.outbound)
        }
        self._users: dict[Span, list[tuple[int, _Outbox]]] = defaultdict(list)
        for outbox in self._outboxes.values():
            outbox.operands = [list(self._operands_of(flow.span, flow.phases)) for flow in outbox.stream.flows]
            for operand, phases in itertools.chain(*outbox.operands):
                self._users[operand].append((phases, outbox))
        self._period_bytes = plan.chunk_bytes * sum(flow.phases.bit_count() for flow in plan.outbound)
        self._began, self._moved_bytes = time.monotonic(), 0
        unsent = [numbers for outbox in self._outboxes.values() for numbers in outbox.unsent if numbers]
        self._slowest: float = min((numbers[0] for numbers in unsent), default=0)
        with_blanks = len(self._chunks) * self._period_bytes / plan.chunk_bytes / plan.period
        self._travelling_share = min((sum(map(len, unsent)) + 1) / (with_blanks + 1), 1)
        self._made = self._made_bytes = 0
        self._horizon: float = self._slowest + LEAD_PERIODS * plan.period / self._travelling_share
        self._held_back: set[_Outbox] = set()
        self._full: set[_Inbox] = set()
        for stream, numbers, most_bytes in self._streams(plan.inbound):
            request = PullStripes(job, plan.id, plan.participant, stream.lane)
            start(self._receive, _Inbox(stream, numbers, self._lock, most_bytes), request)

    def serve(self, channel: Channel, request: PullStripes) -> None:
        if not (outbox := self._outboxes.get((request.puller, request.lane))):
            raise BadFrame("that stream is not this node's to send")
        with self._lock:
            earlier, outbox.channel = outbox.channel, channel
            if earlier:
                earlier.interrupt()
                outbox.changed.notify_all()
        try:
            with self._scope.using(channel), outbox.turn, channel.limit_in_flight(self.plan.chunk_bytes) as limit:
                self._send_all(outbox, channel, request, limit)
        finally:
            with self._lock:
                if outbox.channel is channel:
                    outbox.channel = None

    def _streams(self, flows: list[Flow]) -> Iterator[tuple[Stream, list[deque[int]], float]]:
        """Each with its flows' chunks and its share of the buffers. Frames under way take a third of those."""
        phases, period = sum(flow.phases.bit_count() for flow in flows), self.plan.period
        for stream in streams_of(flows):
            numbers = [deque(stream.numbers(flow, period, self._travelling[flow.span])) for flow in stream.flows]
            yield stream, numbers, self.plan.buffer_bytes / 3 * stream.phases / phases

    def _check_blanks(self) -> None:
        """A piece that has been made anew since the plan may lie elsewhere. The round breaks, as if it were gone."""
        pieces = sorted(self._pieces)
        for span, blank in {flow.span: flow.blank for flow in self.plan.outbound if flow.blank}.items():
            for piece in ranges.touching(pieces, span):
                if ranges.intersect(self._stripes_of(piece).extents(), [*blank]):
                    raise Cancelled

    def _numbers_outside(self, blank: tuple[Span, ...]) -> set[int]:
        """Those of the chunks that have any byte outside these ranges."""
        bounds = self._bounds
        within = [
            (bisect_left(bounds, start, key=itemgetter(0)), bisect_right(bounds, stop, key=itemgetter(1)))
            for start, stop in blank
        ]
        others = ranges.subtract([(0, len(bounds))], [(first, stop) for first, stop in within if first < stop])
        return {self._number_of[chunk] for each in others for chunk in range(*each) if chunk in self._number_of}

    def _operands_of(self, span: Span, phases: int) -> Iterator[tuple[Span, int]]:
        if inbound := phases & self._inbound.get(span, 0):
            yield span, inbound
        if phases != inbound and not (span in self._pieces or span in self._absent or span in self._zeros):
            for child in children(span):
                yield from self._operands_of(child, phases & ~inbound)

    # Sending

    def _send_all(self, outbox: _Outbox, channel: Channel, request: PullStripes, limit: InFlightLimit) -> None:
        if request.first < outbox.forgotten:
            raise BadFrame("chunks were lost that cannot be sent again")
        for sent in list(outbox.recent)[request.first - outbox.forgotten :]:
            self._send(channel, *self._again(outbox, sent), request.paced)
        while any(outbox.unsent):
            with self._lock:
                outbox.changed.wait_for(lambda: outbox.channel is not channel or self._ready(outbox), KEEPALIVE_S)
            self._scope.check()
            if outbox.channel is not channel:
                raise Cancelled
            # A paced frame waits for a round trip, so it takes all that is ready.
            most_bytes = min(inf if request.paced else self._rate() * FRAME_S, outbox.most_bytes / 4, MOST_FRAME_BYTES)
            with self._making:
                frame, body, is_view = self._make_frame(outbox, max(int(most_bytes), LEAST_FRAME_BYTES))
            if frame.chunks:
                self._send(channel, frame, self._keep(outbox, frame, body, is_view), request.paced)
                limit.sent(outbox.recent[-1].nbytes)
            else:
                channel.send(Later())
        channel.send(Done())

    def _send(self, channel: Channel, frame: StripeFrame, body: memoryview, paced: bool) -> None:
        if paced and body:
            channel.send(Ready(len(body)))
            channel.receive()
        self._traffic.partials_sent += len(body)
        channel.send(frame, body)

    def _keep(self, outbox: _Outbox, frame: StripeFrame, body: memoryview, is_view: bool) -> memoryview:
        """Gives what travels for `body`."""
        travels = leave_out_zeros(frame, body)
        outbox.recent.append(_Sent(frame, None if is_view and travels is body else travels, len(travels)))
        outbox.recent_bytes += len(travels)
        while outbox.recent_bytes > outbox.most_bytes and len(outbox.recent) > 1:
            outbox.recent_bytes -= outbox.recent.popleft().nbytes
            outbox.forgotten += 1
        return travels

    def _rate(self) -> float:
        """Bytes a second so far. What has come tells that better than what has gone, which may be in a queue."""
        return self._moved_bytes / (time.monotonic() - self._began + 1e-3)

    def _again(self, outbox: _Outbox, sent: _Sent) -> tuple[StripeFrame, memoryview]:
        if sent.body is not None:
            return sent.frame, sent.body
        ((flow, number, _),) = sent.frame.chunks
        return sent.frame, self._stripes_of(outbox.stream.flows[flow].span).read(self._chunks[number]) or memoryview(
            b""
        )

    def _ready(self, outbox: _Outbox) -> list[tuple[int, int]]:
        """The number and flow of each flow's next chunk, if it can be made now."""
        return [(numbers[0], flow) for flow, numbers in enumerate(outbox.unsent) if self._can_make(outbox, flow)]

    def _can_make(self, outbox: _Outbox, flow: int) -> bool:
        if not (numbers := outbox.unsent[flow]):
            return False
        if (number := numbers[0]) >= self._horizon:
            self._held_back.add(outbox)
            return False
        phase = 1 << number % self.plan.period
        for span, phases in outbox.operands[flow]:
            if phases & phase and number in self._travelling[span] and (span, number) not in self._arrived:
                return False
        return True

    def _make_frame(self, outbox: _Outbox, most_bytes: int) -> tuple[StripeFrame, memoryview, bool]:
        """With its body, and whether that is a view of a piece."""
        frame, used = StripeFrame([], len(self._chunks)), list[tuple[Span, int]]()
        room = body = memoryview(b"")
        is_view = False
        with self._lock:
            heapq.heapify(ready := self._ready(outbox))
        while ready and len(frame.chunks) < MOST_FRAME_CHUNKS and not is_view:
            number, flow = ready[0]
            span, (start, stop), at = (
                outbox.stream.flows[flow].span,
                self._bounds[self._chunks[number]],
                padded(len(body)),
            )
            if len(room) < at + stop - start:
                if body:
                    break
                room = new_buffer(max(most_bytes, stop - start))
            place = room[at : at + stop - start]
            chunk = self._value(span, number, place, used)
            if chunk and span in self._pieces and not frame.chunks and 2 * len(chunk) > most_bytes:
                body, is_view = chunk, True
            elif chunk:
                if span in self._pieces:
                    place[:] = chunk
                room[len(body) : at] = bytes(at - len(body))
                body = room[: at + len(chunk)]
            frame.chunks.append((flow, number, len(chunk) if chunk else 0))
            frame.bounds.append((start, stop))
            with self._lock:
                outbox.unsent[flow].popleft()
                if self._can_make(outbox, flow):
                    heapq.heapreplace(ready, (outbox.unsent[flow][0], flow))
                else:
                    heapq.heappop(ready)
        frame.flags = self._flags
        self._made, self._made_bytes = self._made + len(frame.chunks), self._made_bytes + len(body)
        self._release(used, 0 if self.plan.inbound else len(body))
        # The body may be kept for a while, and would keep all of the room.
        return frame, body if is_view or 2 * len(body) > len(room) else memoryview(bytes(body)), is_view

    def _value(
        self, span: Span, number: int, out: memoryview | None, used: list[tuple[Span, int]]
    ) -> memoryview | None:
        """A merge's result is in `out`, if that is given."""
        if span in self._pieces:
            return self._stripes_of(span).read(self._chunks[number])
        if span in self._zeros:
            return None
        if self._inbound.get(span, 0) >> number % self.plan.period & 1:
            if number not in self._travelling[span]:
                return None
            used.append((span, number))
            return self._arrived[span, number][0]
        operands: list[memoryview | None] = []
        for child in children(span):
            if child not in self._absent:  # A chain of merges works in one place, since new pages cost more than adds.
                operands.append(self._value(child, number, None if any(operands) else out, used))
        if len(operands) == 1 or not any(operands):
            return operands[0]
        (left, right), stripes = operands, self._stripes_of(self.plan.pieces[0])
        if stripes.only_adds and not (left and right) and (left or right) is self._with_zeros:
            return self._with_zeros
        merged = stripes.combine(self._chunks[number], left, right, out or new_buffer(len(left or right or b"")))
        self._with_zeros = None if left and right else merged
        with self._lock:
            self._flags |= stripes.flags
        return merged

    def _release(self, used: list[tuple[Span, int]], moved_bytes: int) -> None:
        """Forget operands, and wake whoever waited for room or for the slowest flow."""
        with self._lock:
            self._moved_bytes += moved_bytes
            for key in used:
                chunk, inbox = self._arrived.pop(key)
                inbox.held_bytes -= len(chunk) if chunk else 0
            unsent = (numbers[0] for outbox in self._outboxes.values() for numbers in outbox.unsent if numbers)
            self._slowest = min(unsent, default=inf)
            ahead_bytes = min(self._rate() * LEAD_S, self.plan.buffer_bytes)
            filled = min((self._made_bytes + self.plan.chunk_bytes) / (self._made + 1) / self.plan.chunk_bytes, 1)
            filled *= self._travelling_share
            horizon = self._slowest + self.plan.period * max(LEAD_PERIODS, ahead_bytes / self._period_bytes) / filled
            if horizon > self._horizon:
                self._horizon = horizon
                held_back, self._held_back = self._held_back, set()
                for outbox in held_back:
                    if self._ready(outbox):
                        outbox.changed.notify_all()
            for inbox in self._full:
                if self._has_room(inbox):
                    inbox.changed.notify()

    # Receiving

    def _receive(self, inbox: _Inbox, request: PullStripes) -> None:
        def read(channel: Channel, frame: StripeFrame) -> None:
            body, users = read_body(channel, frame), set[_Outbox]()
            self._traffic.partials_received += channel.body_bytes
            with self._lock:
                self._moved_bytes += len(body)
                self._flags |= frame.flags
                for flow, number, chunk in chunks_in(frame, body):
                    if not inbox.owed[flow] or inbox.owed[flow].popleft() != number:
                        raise BadFrame("a chunk came out of turn")
                    span = inbox.stream.flows[flow].span
                    self._arrived[span, number] = chunk, inbox
                    inbox.held_bytes += len(chunk) if chunk else 0
                    users.update(user for phases, user in self._users[span] if phases >> number % self.plan.period & 1)
                for outbox in users:
                    if self._ready(outbox):
                        outbox.changed.notify_all()
                self._full.add(inbox)
                while not inbox.changed.wait_for(lambda: self._has_room(inbox), KEEPALIVE_S):
                    self._scope.check()
                self._full.remove(inbox)

        try:
            pull_stripes(self._pool, inbox.stream.peer, request, self.plan.patience_s, self._scope, read)
        except OSError as error:
            if not self._scope.cancelled.is_set():
                self._on_broken(inbox.stream.peer, error)

    def _has_room(self, inbox: _Inbox) -> bool:
        owed = min((numbers[0] for numbers in inbox.owed if numbers), default=0)
        return inbox.held_bytes < inbox.most_bytes or owed <= self._slowest


def _spread_out(count: int) -> list[int]:
    """An order that spreads neighbouring chunks over the round. Otherwise each strip's few nodes would work in turn."""
    apart = next(step for step in itertools.count(round(GOLDEN_SECTION * count)) if gcd(step, count) == 1)
    return sorted(range(count), key=lambda chunk: chunk * apart % count)
