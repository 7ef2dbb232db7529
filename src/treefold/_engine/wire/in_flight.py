"""Limits what a stream of stripes has in the network.

Left to itself, TCP fills every queue on its way. The first level of a round does that at once, and each later level's
chunks then wait behind it, one full queue for each hop.
"""

import socket
import time
from typing import Self

from treefold._engine.wire.window import ASSUMED_RATE

LEAST_SEGMENTS = 4  # a receiver may delay its acknowledgement of a single one
WAKE_S = 0.001  # for the sender's thread to refill the buffer
STEP = 1.5
_SO_BUF_LOCK = 72


class InFlightLimit:
    """It is the socket's send buffer, so it costs a frame no system call. Afterwards the kernel tunes that again."""

    def __init__(self, plain: socket.socket, chunk_bytes: int, round_trip_s: float) -> None:
        self._socket, self._round_trip_s = plain, round_trip_s
        segment_bytes = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        self._least_bytes = max(chunk_bytes // 2, LEAST_SEGMENTS * segment_bytes)
        self._tuned_bytes = self._buffer_bytes()
        self._began, self._sent_bytes, self._nbytes = time.monotonic(), 0, 0.0
        self._is_on = True

    def __enter__(self) -> Self:
        try:
            self._socket.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK)
        except OSError:  # before Linux 5.14 the limit could never be lifted
            self._is_on = False
        self.sent(0)
        return self

    def __exit__(self, *_: object) -> None:
        self._lift()

    def sent(self, nbytes: int) -> None:
        """It allows for what fills the link's delay twice over, so while it is the limit, it grows."""
        self._sent_bytes += nbytes
        rate = self._sent_bytes / (time.monotonic() - self._began + self._round_trip_s + 1e-3)
        wanted = max(self._least_bytes, rate * WAKE_S) + 2 * self._round_trip_s * max(rate, ASSUMED_RATE)
        if self._is_on and wanted > STEP * self._nbytes:
            self._nbytes = wanted
            self._set_buffer(int(wanted))
            if self._buffer_bytes() < wanted / STEP:  # the system lets only its own tuning go so far
                self._lift()

    def _lift(self) -> None:
        if self._is_on:
            self._is_on = False
            self._set_buffer(self._tuned_bytes)
            self._socket.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, 0)

    def _buffer_bytes(self) -> int:
        return self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)

    def _set_buffer(self, nbytes: int) -> None:
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, min(nbytes // 2, 1 << 30))  # Linux doubles it
