"""A head passes a caller's connection on to a member. Those two shake hands through it, so it only copies bytes."""

import asyncio
import contextlib
import socket
from collections.abc import Container
from typing import cast

from .._core.timings import DIAL_S
from .._wire.channel import Channel
from .._wire.handshake import Connection, connect
from .._wire.protocol import Forwarded


def forward(caller: Connection, target: str, members: Container[str], loop: asyncio.AbstractEventLoop) -> None:
    """On the thread that has seen the caller prove the key. The copying needs none, since a caller has hundreds."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
        undo.enter_context(caller.socket)
        try:
            if target not in members:
                raise OSError("it is no member of the head's cluster")
            node = undo.enter_context(connect(target, DIAL_S))
        except OSError as error:
            Channel(caller).send(Forwarded(str(error), isinstance(error, ConnectionRefusedError)))
        else:
            Channel(caller).send(Forwarded())
            asyncio.run_coroutine_threadsafe(_join(caller.socket, node), loop)
            undo.pop_all()


async def _join(caller: socket.socket, node: socket.socket) -> None:
    near, far = _End(), _End()
    near.other, far.other = far, near
    await asyncio.get_running_loop().create_connection(lambda: near, sock=caller)
    await asyncio.get_running_loop().create_connection(lambda: far, sock=node)
    for end in (near, far):
        end.transport.resume_reading()


class _End(asyncio.Protocol):
    other: "_End"

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.pause_reading()

    def data_received(self, data: bytes) -> None:
        self.other.transport.write(data)

    def pause_writing(self) -> None:
        self.other.transport.pause_reading()

    def resume_writing(self) -> None:
        self.other.transport.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self.other.transport.close()
