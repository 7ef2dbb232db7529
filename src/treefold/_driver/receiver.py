"""Joins a job in sections to the thread that merges, saves or yields them."""

import asyncio
import contextlib
import functools
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import CancelledError, Future, InvalidStateError, wait
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from treefold._driver.collector import new_root
from treefold._driver.merger import Delivered, Encode, Taker
from treefold._driver.reporting import Tally
from treefold._engine.core import ranges
from treefold._engine.core.job.coordinator import TICK_S, Coordinator
from treefold._engine.core.job.goals import Agenda
from treefold._engine.core.job.remote_merge import CollectMerge
from treefold._engine.core.stand_ins import Makers
from treefold._engine.core.timings import DRIVER_PATIENCE_S
from treefold._engine.core.tree import Span
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.laters import saying_later
from treefold._engine.wire.pool import Cancelled, Pool, Scope, in_background
from treefold._engine.wire.protocol import PullPiece
from treefold._engine.wire.streams import pull_value, send_value
from treefold._shipping.call.parts import Held

LAST_SAVE_S = 2.0  # a failed job's error waits so long for the sections that had come
MOST_WAITING_BYTES = 256 << 20  # if two or more sections that take so much wait for the thread, no round begins


@dataclass
class _Request:
    """For a merge on a worker."""

    operands: dict[Span, Held]
    encode: Encode
    value: Future[memoryview] = field(default_factory=Future)


class Receiver:
    """Lives on the session's event loop, but for the methods that say otherwise."""

    def __init__(
        self,
        merger: Taker,
        coordinator: Coordinator,
        post: Callable[[Callable[[], None]], None],
        is_over: Callable[[], bool],
    ) -> None:
        """`post` has the loop call a function, and then decide."""
        self.merger, self._coordinator, self._post = merger, coordinator, post
        self.is_over, self._is_stopped = is_over, False
        self._thread: threading.Thread | None = None
        self._delivered = 0
        self._waiting_bytes = deque[int]()
        """Of each section that the thread has yet to take."""
        self._request: _Request | None = None
        self._serials = count(1)
        self._awaited: list[tuple[ranges.Ranges, asyncio.Future[bool]]] = []
        self._count_saved_items(self.merger.saved)

    def start(self, settle: Callable[[Callable[[], Any]], None]) -> None:
        """`settle` is called in the new thread, with a function that gives the root's value."""
        self._thread = in_background(settle, functools.partial(self.merger.run, self))

    def take(self, span: Span, stored: memoryview, makers: Makers) -> None:
        coordinator = self._coordinator
        self._delivered += 1
        coordinator.sections.unreceived += 1
        self._waiting_bytes.append(len(stored))
        self._hold_rounds_if_full()
        errors = coordinator.attempts.stand_ins.errors_in(makers)
        self.merger.inbox.put(Delivered(span, stored, coordinator.processor, errors))

    async def save_now(self) -> bool:
        """Whether all that had begun has been saved."""
        sections, outcome = self._coordinator.sections, asyncio.get_running_loop().create_future()
        sections.cadence = sections.cadence and sections.cadence._replace(longest_s=0.0)  # a time limit is near
        self._awaited.append((self._coordinator.goals.dealt, outcome))
        self._tell_the_waiting(is_final=self.is_over())
        return bool(await outcome)

    def end(self, tally: Tally) -> None:
        self.stop(CancelledError(), waits=False)
        self._tell_the_waiting(is_final=True)
        self._count_saved_items(self.merger.saved)
        self.merger.add_to(tally)

    def _tell_the_waiting(self, *, is_final: bool) -> None:
        for items, outcome in self._awaited:
            is_saved = not ranges.subtract(items, self.merger.saved or [])
            if (is_saved or is_final) and not outcome.done():
                outcome.set_result(is_saved)

    def _count_saved_items(self, saved: ranges.Ranges | None) -> None:
        if saved is not None:
            self._coordinator.items_saved = ranges.size(saved)

    def _hold_rounds_if_full(self) -> None:
        waiting = self._waiting_bytes
        self._coordinator.goals.may_deliver = len(waiting) < 2 or sum(waiting) < MOST_WAITING_BYTES

    # From any thread

    def stop(self, error: BaseException, *, waits: bool) -> None:
        self.merger.inbox.put(error)
        self._is_stopped = True
        if request := self._request:
            request.value.cancel()
        if waits and self._thread and self._thread is not threading.current_thread():
            self._thread.join(LAST_SAVE_S)

    # In the threads of transfers

    def serve(self, channel: Channel, pull: PullPiece, count_bytes: Callable[[int], None]) -> None:
        if not ((request := self._request) and (held := request.operands.get(pull.span))):
            raise Cancelled
        try:
            with saying_later(channel):
                stored = request.encode(held, pull.span)
        except Exception as error:
            with contextlib.suppress(InvalidStateError):
                request.value.set_exception(error)
            raise Cancelled from None
        send_value(channel, [stored], pull, count_bytes, next(self._serials))

    def collect(self, merge: CollectMerge, pool: Pool, scope: Scope) -> int:
        """It says how many bytes have come."""
        remote, pull = self._coordinator.remote_merge, PullPiece(self._coordinator.admit.job, merge.order.span)
        try:
            stored = pull_value(pool, merge.source, pull, DRIVER_PATIENCE_S, scope, new_root).value
        except OSError:
            self._post(functools.partial(remote.broke, merge.order))
            return 0

        def accept() -> None:
            if remote.accepts(merge.order) and self._request:
                with contextlib.suppress(InvalidStateError):
                    self._request.value.set_result(stored)
                self._request = None

        self._post(accept)
        return len(stored)

    # In the merger's thread

    def merge_on_a_worker(
        self, operands: dict[Span, Held], encode: Encode, meanwhile: Callable[[], None]
    ) -> memoryview | None:
        def begin() -> None:
            self._request = request
            if self._is_stopped:
                request.value.cancel()
            else:
                self._coordinator.remote_merge.request(sorted(operands))

        request = _Request(operands, encode)
        self._post(begin)
        while not (self._is_stopped or wait([request.value], TICK_S).done or request.value.done()):
            meanwhile()
        try:
            return None if self._is_stopped else request.value.result()
        except CancelledError:  # the reason is in the inbox
            return None

    def note_taken(self, sections: int, seconds: float) -> None:
        def note() -> None:
            if taken := len(self._waiting_bytes) - (self._delivered - sections):
                self._coordinator.sections.receiving_s = seconds
            for _ in range(taken):
                self._waiting_bytes.popleft()
            self._hold_rounds_if_full()

        self._post(note)

    def note_merged(self, sections: int) -> None:
        """Only now does `Progress` tell of a save, so that `read_checkpoint` has all of that."""
        saved, has_failed = self.merger.saved, self.merger.cannot_save

        def note() -> None:
            self._coordinator.sections.unreceived = self._delivered - sections
            self._count_saved_items(saved)
            self._tell_the_waiting(is_final=has_failed)

        self._post(note)

    def note_yielded(self, items: int) -> None:
        """In the thread that loops over `imap`."""
        self._post(functools.partial(setattr, self._coordinator.in_order, "taken", items))

    def map_again(self, items: ranges.Ranges) -> None:
        def go_on() -> None:
            goals = self._coordinator.goals
            agenda = Agenda.for_the_rest(goals.count, ranges.subtract(goals.delivered, items))
            self._coordinator.start_again(agenda, time.monotonic())

        self._post(go_on)
