"""The thread that shows what workers print and log, so that a slow reader holds up no job."""

import atexit
import contextlib
import functools
import logging
import math
import os
import queue
import sys
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable

from treefold._engine.wire.pool import in_background
from treefold._engine.wire.protocol import Logged, Output, size_of
from treefold._errors import JobError, JobTimeout
from treefold._report import whole_lines
from treefold._report.output import ANY_JOB, OutputPrinter
from treefold._report.streams import Streams
from treefold._report.transcript import Line, Transcript
from treefold._report.whole_lines import STUCK_S, has_a_slow_reader
from treefold._system.waiting import Latch, seconds_until

BRIEF_S, DEADLOCK_S = 1.0, 120.0
LONGEST_UNSAVED_S = 100.0
"""A save waits so long for a line of the script's, behind which its items' output is put by."""
_LOOK_S = 0.01
MOST_WAITING_BYTES = 16 << 20
IMPATIENT = (KeyboardInterrupt, JobTimeout)
"""After these, the caller waits only briefly for a reader."""


class Printing:
    def __init__(self, do_jobs_queue: Callable[[], bool] = lambda: False) -> None:
        self._do_jobs_queue = do_jobs_queue
        self._printer, self._pid, self._has_printed = OutputPrinter(), os.getpid(), False
        self._actions: queue.SimpleQueue[Callable[[], None] | Latch | None] = queue.SimpleQueue()
        self._ended = Latch()
        self._taken_bytes = self._shown_bytes = self._flushed_bytes = 0
        self._held_up: deque[tuple[int, Callable[[], None]]] = deque()
        """What goes on once so many bytes have been shown."""
        self._room, self._counting = threading.Lock(), threading.Lock()
        self._flushes: dict[Latch, Callable[[], float]] = {}
        """With each, how long a line of the script's may stay open."""
        self._behind_lines: dict[Latch, Callable[[], bool]] = {}
        self._next_cut_at = 0.0
        self._busy_since: float | None = None
        atexit.register(self._flush_at_exit)
        self._thread = in_background(self._print)

    def show(self, node: str, output: Output | Logged) -> None:
        def show_it() -> None:
            if isinstance(output, Output):
                text = output.text.decode(errors="surrogateescape")
                self._printer.write(node, output.stream, text, output.jobs, output.task)
            else:
                self._printer.log(node, output.record, output.task)

        self._take(size_of(output), show_it)

    def direct(self, job: str, streams: Streams) -> None:
        self._printer.streams[job] = streams

    def keep(self, call: str, transcript: Transcript) -> None:
        self._printer.keep(call, transcript)

    def play(self, call: str, meanwhile: Callable[[], None], line: Line, has_been_here: bool) -> None:
        """A saved one. It waits for a slow reader."""
        self._take(len(line.data), functools.partial(self._printer.play, call, line, has_been_here))
        self.when_it_has_room((room := Latch()).set)
        while not (room.is_set or self._ended.is_set):
            room.wait(BRIEF_S)
            meanwhile()

    def _take(self, nbytes: int, show: Callable[[], None]) -> None:
        def count_and_show() -> None:
            self._shown_bytes += nbytes
            self._go_on()
            show()

        with self._counting:
            self._taken_bytes += nbytes
        self._put(count_and_show)

    def when_it_has_room(self, go_on: Callable[[], None]) -> None:
        """With so much waiting for the reader, workers wait too, as a loop would."""
        self._held_up.append((self._taken_bytes - MOST_WAITING_BYTES, go_on))
        self._go_on()

    def _go_on(self) -> None:
        with self._room:
            while self._held_up and self._held_up[0][0] <= self._shown_bytes:
                self._held_up.popleft()[1]()

    def warn(self, text: str) -> None:
        self._put(functools.partial(logging.getLogger("treefold").warning, "treefold: %s", text))

    def flush(
        self,
        timeout: float | None = BRIEF_S,
        *,
        stuck_s: float = STUCK_S,
        patience_s: Callable[[], float] = lambda: whole_lines.LONGEST_LINE_S,
    ) -> bool:
        """Wait until what has come so far is out, and say whether it is. One line may take up to `stuck_s`."""
        if not self._has_printed or self._thread is threading.current_thread():
            return True
        self._flushes[flushed := Latch()] = patience_s
        self._actions.put(self._flush_streams)
        self._actions.put(flushed)
        deadline = None if timeout is None else time.monotonic() + timeout
        while not (self._ended.is_set or flushed.is_set):
            if (left_s := seconds_until(deadline)) == 0 or self._is_stuck(stuck_s):
                return False
            flushed.wait(min(left_s or BRIEF_S, BRIEF_S))
        return True

    def _flush_streams(self) -> None:
        self._printer.flush()
        if not whole_lines.is_any_put_by():
            self._flushed_bytes = self._shown_bytes

    def _patience_s(self, call: str, deadline: float | None = None) -> float:
        """A job whose end nobody can see may as well wait for the script's line."""
        if deadline is not None and deadline - time.monotonic() < BRIEF_S:
            return 0.0
        is_awaited = self._do_jobs_queue() or self._printer.streams.get(call, Streams()).is_awaited()
        return whole_lines.LONGEST_LINE_S if is_awaited else math.inf

    def finish(self, call: str, called_at: float, deadline: float | None) -> None:
        """A call succeeds only once what has come so far is written and flushed."""
        is_out = self._flushed_bytes == self._taken_bytes or _holds_a_handlers_lock()
        patience_s = functools.partial(self._patience_s, call, deadline)
        is_out = is_out or self.flush(seconds_until(deadline), stuck_s=DEADLOCK_S, patience_s=patience_s)
        self.check(call, called_at)
        if not is_out and seconds_until(deadline) == 0:
            raise JobTimeout("the job timed out while the caller was writing what its items had printed and logged")
        if not is_out:
            raise JobError(
                f"a stream or a log handler has taken no line of the items' output for {DEADLOCK_S:.0f} s. It runs "
                "in a thread of treefold's, so do not wait for a job while you hold a lock that it needs."
            )

    def has_handled_all(self, call: str, called_at: float) -> bool:
        """It waits for what has come so far, unless a handler is stuck."""
        is_out = self.flush(None, patience_s=lambda: min(self._patience_s(call), LONGEST_UNSAVED_S))
        return is_out and call not in self._printer.errors and self._failure_since(call, called_at) is None

    def _failure_since(self, call: str, moment: float) -> BaseException | None:
        failures = filter(None, map(self._printer.failures.get, (call, ANY_JOB)))
        return next((error for failed_at, error in failures if failed_at >= moment), None)

    def check(self, call: str, called_at: float) -> None:
        if (error := self._failure_since(call, called_at)) is not None:
            raise JobError(f"the caller could not write what items had printed: {error!r}") from error
        if (error := self._printer.errors.get(call)) is not None:
            raise JobError(
                f"a log handler or filter failed on a worker's record, with {error!r}. Yours run in the calling "
                "process, in a thread of treefold's. Install one that is tied to a thread, or that is to raise into "
                "fn, in setup=."
            ) from error

    def _is_stuck(self, stuck_s: float) -> bool:
        """A stream or a log handler may want a lock that the waiting thread holds. A slow reader is not that."""
        since = self._busy_since
        return since is not None and time.monotonic() - since > stuck_s and not has_a_slow_reader()

    def close(self) -> None:
        """What has come is still shown."""
        self._actions.put(self._printer.flush)
        self._actions.put(None)

    def _put(self, action: Callable[[], None]) -> None:
        self._has_printed = True
        self._actions.put(action)

    def _flush_at_exit(self) -> None:
        is_impatient = isinstance(getattr(sys, "last_value", None), IMPATIENT)
        if self._pid == os.getpid() and not self.flush(BRIEF_S if is_impatient else None, stuck_s=math.inf):
            with contextlib.suppress(OSError):
                os.write(2, b"treefold: nothing is reading the output, so the rest of the workers' is dropped\n")

    def _print(self) -> None:
        is_closed = False
        while not is_closed or self._behind_lines:
            try:
                is_behind = self._behind_lines or whole_lines.is_any_put_by()
                action = self._actions.get(timeout=_LOOK_S if is_behind else None)
            except queue.Empty:
                action = self._look_at_the_lines
            is_closed |= action is None
            self._busy_since = time.monotonic()
            try:
                if action is None or isinstance(action, Latch):
                    self._behind_lines[action or Latch()] = whole_lines.mark_what_is_put_by()
                else:
                    action()
                self._look_at_the_lines()
            except BaseException:  # the caller's own stream or log handler, whose call may have ended
                with contextlib.suppress(Exception):
                    traceback.print_exc()
            self._busy_since = None
        self._ended.set()
        for flushed in self._flushes.copy():
            flushed.set()
        atexit.unregister(self._flush_at_exit)

    def _look_at_the_lines(self) -> None:
        if time.monotonic() >= self._next_cut_at:
            whole_lines.cut_overdue_lines(min((each() for each in self._flushes.copy().values()), default=math.inf))
            self._next_cut_at = time.monotonic() + _LOOK_S
        for flushed in [each for each, is_out in self._behind_lines.items() if is_out()]:
            del self._behind_lines[flushed]
            self._flushes.pop(flushed, None)
            flushed.set()


def _holds_a_handlers_lock() -> bool:
    """Records cannot be handled before this thread's call returns. They stay queued until it lets go."""
    locks = [getattr(each(), "lock", None) for each in vars(logging)["_handlerList"].copy()]
    return any(getattr(each, "_is_owned", bool)() for each in locks)
