"""What one driver's workers have printed and logged, until the driver says that it has it."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from treefold._engine.core.timings import KEEPALIVE_S
from treefold._engine.wire.protocol import OUTPUT_WINDOW_BYTES, Logged, Output, size_of

MOST_KEPT_BYTES = 4 << 20
UNREAD_S = 10.0
"""Workers that have waited for so long give way to other callers, and their items are mapped again."""


class Outbox:
    """Workers wait for a driver that answers, so that their output cannot hold up the node's status. For a silent one
    they go on a little longer. Nothing is dropped.
    """

    def __init__(self, send: Callable[[Output | Logged], None], is_silent: Callable[[], bool]) -> None:
        self._send, self._is_silent = send, is_silent
        self._kept: deque[Output | Logged] = deque()
        self._bytes = 0
        self._number = time.monotonic_ns()  # above those of a driver's earlier outbox
        self._waiting: list[Callable[[], None]] = []
        self._waiting_since = 0.0

    @property
    def is_full(self) -> bool:
        return self._bytes > (MOST_KEPT_BYTES if self._is_silent() else OUTPUT_WINDOW_BYTES)

    @property
    def is_empty(self) -> bool:
        return not self._kept

    @property
    def held_up_s(self) -> float:
        """For how long workers have now been waiting for room."""
        return time.monotonic() - self._waiting_since if self._waiting else 0.0

    def add(self, message: Output | Logged) -> None:
        self._number += 1
        message.number = self._number
        self._kept.append(message)
        self._bytes += size_of(message)
        self._send(message)

    def received(self, number: int) -> None:
        while self._kept and self._kept[0].number <= number:
            self._bytes -= size_of(self._kept.popleft())
        self._wake()

    def send_again(self) -> None:
        for message in self._kept:
            self._send(message)

    def when_it_has_room(self, go_on: Callable[[], None]) -> None:
        self._waiting.append(go_on)
        if len(self._waiting) == 1:
            self._waiting_since = time.monotonic()
            self._look_later()

    def _look_later(self) -> None:
        def look() -> None:
            self._wake()
            if self._waiting is waiting:
                self._look_later()

        waiting = self._waiting
        asyncio.get_running_loop().call_later(KEEPALIVE_S, look)

    def _wake(self) -> None:
        if self._waiting and not self.is_full:
            waiting, self._waiting = self._waiting, []
            for go_on in waiting:
                go_on()
