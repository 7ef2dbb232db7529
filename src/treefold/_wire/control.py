"""A connection for small messages, on an event loop. Bulk data has other connections, so these never wait behind it."""

import asyncio
from collections.abc import Callable
from typing import Any, cast

import msgspec

from .._core.messages import Message
from .frames import BadFrame, MessageReader, decode
from .handshake import Connection

BACKLOG_BYTES = 1 << 20


class Control(asyncio.Protocol):
    def __init__(
        self,
        connection: Connection,
        decoder: msgspec.msgpack.Decoder[Any],
        *,
        on_open: Callable[[], None],
        on_message: Callable[[Any], None],
        on_close: Callable[[bool], None],
    ) -> None:
        """`on_close` is also told whether it was the peer that closed."""
        self._connection, self._decoder = connection, decoder
        self._on_open, self._on_message, self._on_close = on_open, on_message, on_close
        self._reader = MessageReader(connection.receiving)
        self._aborted = False

    async def start(self) -> None:
        await asyncio.get_running_loop().create_connection(lambda: self, sock=self._connection.socket)

    @property
    def backed_up(self) -> bool:
        """The peer is not reading, so whatever can be dropped should be."""
        return self._transport.get_write_buffer_size() > BACKLOG_BYTES

    def send(self, message: Message) -> None:
        if not self._transport.is_closing():
            self._transport.write(self._connection.sending.seal(msgspec.msgpack.encode(message)))

    def abort(self) -> None:
        self._aborted = True
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._on_open()

    def data_received(self, data: bytes) -> None:
        try:
            messages = [decode(self._decoder, message) for message in self._reader.feed(data)]
        except BadFrame:
            self.abort()
            return
        for message in messages:
            self._on_message(message)

    def eof_received(self) -> None:
        self._transport.abort()  # a plain close would wait for unsent data

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_close(not self._aborted and (exc is None or isinstance(exc, ConnectionError)))
        del self._on_open, self._on_message, self._on_close  # they refer back to this object
