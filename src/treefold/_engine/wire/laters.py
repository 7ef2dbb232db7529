"""One thread says `Later` on all the connections whose answers are being made. Most answers come before it is due."""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterator

from treefold._engine.core.timings import KEEPALIVE_S, PING_S
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.protocol import Later, Working

MANY_WAITS = 100  # a busy caller then says it less often
Word = Callable[[], Later | Working]


class _Wait:
    def __init__(self, channel: Channel, word: Word) -> None:
        self.channel, self.word, self.sending = channel, word, threading.Lock()
        self.due = time.monotonic() + KEEPALIVE_S


class _Laters:
    def __init__(self) -> None:
        self._lock, self._waits, self._has_a_thread = threading.Lock(), set[_Wait](), False

    @contextlib.contextmanager
    def saying_later(self, channel: Channel, word: Word = Later) -> Iterator[None]:
        """While a value is being made. A puller that gave up would only ask again, and lengthen the queue."""
        with self._lock:
            if not self._has_a_thread:
                in_background(self._say_later)
            self._waits.add(wait := _Wait(channel, word))
            self._has_a_thread = True
        try:
            yield
        finally:
            with wait.sending, self._lock:
                self._waits.discard(wait)

    def _say_later(self) -> None:
        while True:
            time.sleep(KEEPALIVE_S)
            with self._lock:
                if not (waits := [*self._waits]):
                    self._has_a_thread = False
                    return
            for wait in (each for each in waits if each.due <= time.monotonic()):
                with wait.sending, contextlib.suppress(OSError):
                    wait.due = time.monotonic() + PING_S * (len(waits) > MANY_WAITS)
                    if wait in self._waits and wait.channel.has_room():  # One peer must not hold up the others.
                        wait.channel.send(wait.word())


_laters = _Laters()
saying_later = _laters.saying_later
os.register_at_fork(after_in_child=lambda: vars(_laters).update(vars(_Laters())))
