"""The thread that shows what workers print and log, so that a slow reader holds up no job."""

import atexit
import contextlib
import functools
import logging
import os
import queue
import select
import sys
import threading
import time
import traceback
from collections.abc import Callable

from .._errors import JobError, JobTimeout
from .._report.output import OutputPrinter
from .._system.waiting import Latch, seconds_until
from .._wire.pool import in_background
from .._wire.protocol import Logged, Output, size_of

BRIEF_S, _STUCK_S = 1.0, 3.0
MOST_WAITING_BYTES = 16 << 20
IMPATIENT = (KeyboardInterrupt, JobTimeout)
"""After these, the caller waits only briefly for a reader."""


class Printing:
    def __init__(self) -> None:
        self._printer, self._pid, self._has_printed = OutputPrinter(), os.getpid(), False
        self._actions: queue.SimpleQueue[Callable[[], None] | Latch | None] = queue.SimpleQueue()
        self._ended = Latch()
        self._taken_bytes = self._shown_bytes = self._taken_records = self._handled_records = 0
        self._flushes: set[Latch] = set()
        self._busy_since: float | None = None
        atexit.register(self._flush_at_exit)
        self._thread = in_background(self._print)

    def show(self, node: str, output: Output | Logged) -> None:
        def show_it() -> None:
            self._shown_bytes += size_of(output)
            if isinstance(output, Output):
                self._printer.write(node, output.stream, output.text.decode(errors="surrogateescape"))
            else:
                try:
                    self._printer.log(node, output.record)
                finally:
                    self._handled_records += 1

        self._taken_records += isinstance(output, Logged)
        self._taken_bytes += size_of(output)
        self._put(show_it)

    def when_it_has_room(self, go_on: Callable[[], None]) -> None:
        """With so much waiting for the reader, workers wait too, as a loop would."""
        if self._taken_bytes - self._shown_bytes < MOST_WAITING_BYTES:
            go_on()
        else:
            self._put(go_on)

    def warn(self, text: str) -> None:
        self._put(functools.partial(logging.getLogger("treefold").warning, "treefold: %s", text))

    def flush(self, timeout: float | None = BRIEF_S, *, is_last: bool = False) -> bool:
        """Wait until what has come so far is out, and say whether it is. Only the last one waits for a stuck line."""
        if not self._has_printed or self._thread is threading.current_thread():
            return True
        self._flushes.add(flushed := Latch())
        self._actions.put(self._printer.flush)
        self._actions.put(flushed)
        deadline = None if timeout is None else time.monotonic() + timeout
        while not (self._ended.is_set or flushed.is_set):
            if (left_s := seconds_until(deadline)) == 0 or (not is_last and self._is_stuck()):
                return False
            flushed.wait(min(left_s or BRIEF_S, BRIEF_S))
        return True

    def wait_for_handlers(self, call: str, deadline: float | None) -> None:
        if self._handled_records < self._taken_records:
            self.flush(seconds_until(deadline))
        self.check_handlers(call)

    def has_handled_all(self, call: str) -> bool:
        """It waits for what has come so far, unless a handler is stuck."""
        return self.flush(None) and call not in self._printer.errors

    def check_handlers(self, call: str) -> None:
        if (error := self._printer.errors.get(call)) is not None:
            raise JobError(
                f"a log handler or filter failed on a worker's record, with {error!r}. Yours run in the calling "
                "process, in a thread of treefold's. Install one that is tied to a thread, or that is to raise into "
                "fn, in setup=."
            ) from error

    def _is_stuck(self) -> bool:
        """A stream or a log handler may want a lock that the waiting thread holds. A slow reader is not that."""
        since = self._busy_since
        return since is not None and time.monotonic() - since > _STUCK_S and not any(map(_is_full, (1, 2)))

    def close(self) -> None:
        """What has come is still shown."""
        self._actions.put(self._printer.flush)
        self._actions.put(None)

    def _put(self, action: Callable[[], None]) -> None:
        self._has_printed = True
        self._actions.put(action)

    def _flush_at_exit(self) -> None:
        is_impatient = isinstance(getattr(sys, "last_value", None), IMPATIENT)
        if self._pid == os.getpid() and not self.flush(BRIEF_S if is_impatient else None, is_last=True):
            with contextlib.suppress(OSError):
                os.write(2, b"treefold: nothing is reading the output, so the rest of the workers' is dropped\n")

    def _print(self) -> None:
        while action := self._actions.get():
            self._busy_since = time.monotonic()
            try:
                if isinstance(action, Latch):
                    self._flushes.discard(action)
                    action.set()
                else:
                    action()
            except BaseException:  # the caller's own stream or log handler, whose call may have ended
                with contextlib.suppress(Exception):
                    traceback.print_exc()
            self._busy_since = None
        self._ended.set()
        for flushed in self._flushes.copy():
            flushed.set()
        atexit.unregister(self._flush_at_exit)


def _is_full(descriptor: int) -> bool:
    try:
        return not select.select([], [descriptor], [], 0)[1]
    except OSError:
        return False
