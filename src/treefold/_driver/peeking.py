"""`job.peek()`. It reads the sections that the driver has and the pieces that nodes have, and takes none away."""

import contextlib
import time
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

from treefold._driver.collector import new_root
from treefold._driver.job import Job
from treefold._driver.merger import Merger
from treefold._driver.outcome import Outcome
from treefold._engine.core import ranges
from treefold._engine.core.job.coordinator import TICK_S, Coordinator
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import Peer
from treefold._engine.core.timings import PATIENCE_S
from treefold._engine.core.tree import Span
from treefold._engine.wire.pool import Pool, Scope, in_background
from treefold._engine.wire.protocol import PullPiece
from treefold._engine.wire.streams import pull_value
from treefold._report.preview import Preview
from treefold._shipping.call.packed_job import PackedJob
from treefold._values.collect import with_lists
from treefold._values.window import densify

FIRST_PIECES_S = 5.0


class _Piece(NamedTuple):
    span: Span
    member: Member

    def is_there(self) -> bool:
        return self.member.holds and self.span in self.member.heard.pieces


class Peek:
    def __init__(self, packed: PackedJob, coordinator: Coordinator, merger: Merger | None, pool: Pool) -> None:
        self._packed, self._coordinator, self._merger, self._pool = packed, coordinator, merger, pool
        self._scope, self._is_over = Scope(), False
        self._awaited: _Piece | None = None
        """One that has been asked for, and has not begun to come."""
        self._spans: list[Span] = []
        self._bad_items: dict[int, str] = {}

    def of(self, job: Job[Any]) -> Preview | None:
        """In the user's thread."""
        in_background((outcome := Outcome[Preview | None]()).settle, self._take)
        try:
            while not job.done():
                with contextlib.suppress(TimeoutError):
                    outcome.exception(TICK_S)
                if outcome.done() and not job.done():
                    return outcome.result()
                scope, piece = self._scope, self._awaited
                if piece and not piece.is_there():  # Its node has merged it since, and would wait for it for ever.
                    scope.cancel()
        finally:
            self._is_over = True
            in_background(self._scope.cancel)
        return None

    def _take(self) -> Preview | None:
        with contextlib.suppress(ConnectionAbortedError), self._packed.readers.reading():
            self._packed.take_callers_settings()
            if total := self._packed.sections.fold(self._values()):
                spans = ranges.union(self._spans)
                bad_items = self._packed.bad_items() | self._bad_items
                bad_items = {at: bad_items[at] for at in sorted(bad_items) if ranges.contains(spans, (at, at + 1))}
                items = [range(*span) for span in spans]
                return Preview(densify(with_lists(total[0])), items, self._packed.count, bad_items)
        return None

    def _values(self) -> Iterator[Any]:
        """In the items' order. A checkpoint has all but the last seconds' work, so its nodes are left alone."""
        here = self._merger.copies() if self._merger else {}
        has_saves = self._merger and self._merger.saved is not None
        if not has_saves:
            self._ask_for_pieces()
        wanted = [] if has_saves else ranges.union(piece.span for piece in self._pieces([(0, self._packed.count)]))
        reached = 0
        for span in [*here, (self._packed.count, self._packed.count)]:
            yield from self._from_nodes((reached, span[0]), wanted)
            if span in here:
                self._spans.append(span)
                yield here.pop(span)
            reached = span[1]

    def _ask_for_pieces(self) -> None:
        """The first time, it waits a little for those of the work that is done."""
        if not (safekeeping := self._coordinator.safekeeping).is_watched:
            safekeeping.is_watched, deadline = True, time.monotonic() + FIRST_PIECES_S
            members = [each for each in [*self._coordinator.members.values()] if each.heard.work.items]
            while time.monotonic() < deadline and not self._is_over:
                if all(each.heard.pieces or not each.live for each in members):
                    break
                time.sleep(TICK_S)

    def _from_nodes(self, gap: Span, wanted: ranges.Ranges) -> Iterator[Any]:
        """Only pieces with a `wanted` item, or it would follow the job to its end."""
        (reached, stop), failed = gap, set[_Piece]()
        pieces = self._pieces(ranges.intersect(wanted, [gap])) if reached < stop else deque()
        while pieces and not self._is_over:
            if (piece := pieces.popleft()) in failed or piece.span[0] < reached or piece.span[1] > stop:
                continue
            if value := self._pull(piece):
                self._spans.append(piece.span)
                reached = piece.span[1]
                yield value.pop()
            else:
                failed.add(piece)
                pieces = self._pieces(ranges.intersect(wanted, [gap]))

    def _pieces(self, items: ranges.Ranges) -> deque[_Piece]:
        """Those with any of the items, from the left, and the longest first."""
        members = (each for each in [*self._coordinator.members.values()] if each.live)
        found = (_Piece(span, each) for each in members for span in each.heard.pieces.copy())
        touching = (piece for piece in found if ranges.touching(items, piece.span))
        return deque(sorted(touching, key=lambda piece: (piece.span[0], -piece.span[1])))

    def _pull(self, piece: _Piece) -> list[Any]:
        def allocate(nbytes: int) -> memoryview:
            self._awaited = None
            return new_root(nbytes)

        if not (piece.is_there() and piece.member.live):
            return []
        self._scope, self._awaited = Scope(), piece
        peer, request = Peer(piece.member.id, piece.member.address), PullPiece(self._coordinator.admit.job, piece.span)
        try:
            stored, makers = pull_value(self._pool, peer, request, PATIENCE_S, self._scope, allocate)
        except OSError:
            return []
        finally:
            self._awaited = None
        self._bad_items |= self._coordinator.attempts.stand_ins.errors_in(makers)
        return [self._packed.sections.copy_of(stored, piece.span)]
