"""What one driver's workers have printed and logged, until the driver says that it has it."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from .._core.timings import KEEPALIVE_S
from .._wire.protocol import OUTPUT_WINDOW_BYTES, Logged, Output, size_of

MOST_KEPT_BYTES = 4 << 20


class Outbox:
    """Workers wait for a driver that answers, so that their output cannot hold up the node's status. They do not wait
    for a silent one, and what does not fit then is counted and dropped.
    """

    def __init__(self, send: Callable[[Output | Logged], None], is_silent: Callable[[], bool]) -> None:
        self._send, self._is_silent = send, is_silent
        self._kept: deque[Output | Logged] = deque()
        self._bytes = self._dropped_lines = 0
        self._number = time.monotonic_ns()  # above those of a driver's earlier outbox
        self._waiting: list[Callable[[], None]] = []

    @property
    def is_full(self) -> bool:
        return self._bytes > OUTPUT_WINDOW_BYTES and not self._is_silent()

    def add(self, message: Output | Logged) -> None:
        if self._bytes > MOST_KEPT_BYTES and self._is_silent():
            self._dropped_lines += message.text.count(b"\n") if isinstance(message, Output) else 1
            return
        self._number += 1
        message.number = self._number
        self._kept.append(message)
        self._bytes += size_of(message)
        self._send(message)

    def received(self, number: int) -> None:
        while self._kept and self._kept[0].number <= number:
            self._bytes -= size_of(self._kept.popleft())
        if self._dropped_lines and not self._is_silent():
            count, self._dropped_lines = self._dropped_lines, 0
            note = f"treefold: {count:,} lines of output were dropped while the caller was silent\n"
            self.add(Output(2, note.encode()))
        self._wake()

    def send_again(self) -> None:
        for message in self._kept:
            self._send(message)

    def when_it_has_room(self, go_on: Callable[[], None]) -> None:
        self._waiting.append(go_on)
        if len(self._waiting) == 1:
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
