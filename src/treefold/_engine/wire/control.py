"""A connection for small messages, on an event loop. Bulk data has other connections, so these never wait behind it."""

import asyncio
import contextlib
import socket
import threading
from collections.abc import Callable
from typing import Any, cast, get_args

import msgspec
import numpy as np

from treefold._engine.core.messages import Message
from treefold._engine.wire.frames import BadFrame, MessageReader, decode
from treefold._engine.wire.handshake import Connection
from treefold._engine.wire.protocol import Undeliverable

BACKLOG_BYTES = 1 << 20
READ_BYTES = 64 << 10
_UNANSWERED_TRIES = 3


class _Opening(msgspec.Struct, array_like=True):
    """How every message about a job begins."""

    kind: str
    job: str


_OPENING = msgspec.msgpack.Decoder(_Opening)


class Control(asyncio.BufferedProtocol):
    def __init__(
        self,
        connection: Connection,
        decoder: msgspec.msgpack.Decoder[Any],
        *,
        on_open: Callable[[], None],
        on_message: Callable[[Any], None],
        on_close: Callable[[bool], None],
        on_undeliverable: Callable[[Undeliverable], None] | None = None,
    ) -> None:
        """`on_close` is also told whether it was the peer that closed.

        Without `on_undeliverable` the peer is told, so that such news always reaches the driver.
        """
        self._on_undeliverable = on_undeliverable
        self._connection, self._decoder = connection, decoder
        self._on_open, self._on_message, self._on_close = on_open, on_message, on_close
        self._reader = MessageReader(connection.receiving)
        self._buffer = np.empty(READ_BYTES, np.uint8).data
        self._aborted = False
        self._sending = threading.RLock()

    async def start(self) -> None:
        await asyncio.get_running_loop().create_connection(lambda: self, sock=self._connection.socket)

    @property
    def backed_up(self) -> bool:
        """The peer is not reading, so whatever can be dropped should be."""
        return self._transport.get_write_buffer_size() > BACKLOG_BYTES

    @property
    def is_unanswered(self) -> bool:
        """Even by the peer's kernel, which answers for a process that is paused."""
        with contextlib.suppress(OSError):
            _, _, retransmits, probes = self._connection.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
            return retransmits + probes >= _UNANSWERED_TRIES
        return True

    def send(self, message: Message) -> None:
        if self._transport.is_closing():
            return
        with self._sending:
            try:
                frame = self._connection.sending.seal(msgspec.msgpack.encode(message))
            except (TypeError, ValueError, OverflowError) as error:  # NotSerializable is a TypeError
                self._give_up(type(message).__name__, getattr(message, "job", ""), error)
            else:
                self._transport.write(frame)

    def interject(self, message: Message) -> None:
        """Send a tiny message from another thread, past the loop, unless others are queued.

        If the socket has no room for all of it, the connection is broken off. The peer is not reading, and dials again.
        """
        with self._sending, contextlib.suppress(OSError):
            if not (self._transport.is_closing() or self._transport.get_write_buffer_size()):
                frame, plain = self._connection.sending.seal(msgspec.msgpack.encode(message)), self._connection.socket
                sent = 0
                try:
                    sent = plain.send(frame, socket.MSG_NOSIGNAL)
                finally:
                    if sent < len(frame):
                        plain.shutdown(socket.SHUT_RDWR)

    def abort(self) -> None:
        self._aborted = True
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._on_open()

    def get_buffer(self, sizehint: int) -> memoryview:
        """Otherwise asyncio maps and unmaps 256 KiB for each read, which costs six times the read itself."""
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        try:
            messages = [self._decode(message) for message in self._reader.feed(bytes(self._buffer[:nbytes]))]
        except BadFrame:
            self.abort()
            return
        for message in filter(None, messages):
            self._on_message(message)

    def eof_received(self) -> None:
        self._transport.abort()  # a plain close would wait for unsent data

    def connection_lost(self, exc: Exception | None) -> None:
        with self._sending:  # the socket is closed next, and its number may be used again
            pass
        self._on_close(not self._aborted and (exc is None or isinstance(exc, ConnectionError)))
        del self._on_open, self._on_message, self._on_close, self._on_undeliverable  # they refer back to this

    def _decode(self, message: bytes) -> Any:
        """None for a job's message with a bad field, which is no reason to disturb the connection's other jobs."""
        try:
            return decode(self._decoder, message)
        except BadFrame as error:
            opening = decode(_OPENING, message)
            kinds = {kind.__name__: kind for kind in get_args(self._decoder.type)}
            if "job" not in getattr(kinds.get(opening.kind), "__struct_fields__", ()):
                raise
            self._give_up(opening.kind, opening.job, error)
            return None

    def _give_up(self, kind: str, job: str, error: Exception) -> None:
        (self._on_undeliverable or self.send)(Undeliverable(job, f"a message ({kind}) could not travel: {error}"))
