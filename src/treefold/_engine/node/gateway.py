"""A head passes a caller's connection on to a member. Those two shake hands through it, so it only copies bytes."""

import asyncio
import contextlib
import socket
from collections.abc import Container

from treefold._engine.core.timings import DIAL_S
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.handshake import Connection, connect
from treefold._engine.wire.protocol import Forwarded
from treefold._system.threads import unawaited

_READ_BYTES = 256 << 10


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
            unawaited(asyncio.run_coroutine_threadsafe(_join(caller.socket, node), loop))
            undo.pop_all()


async def _join(caller: socket.socket, node: socket.socket) -> None:
    with caller, node:
        caller.setblocking(False)
        node.setblocking(False)
        try:
            async with asyncio.TaskGroup() as directions:
                directions.create_task(_copy(caller, node))
                directions.create_task(_copy(node, caller))
        except* (OSError, EOFError):
            pass


async def _copy(source: socket.socket, target: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    while data := await loop.sock_recv(source, _READ_BYTES):
        await loop.sock_sendall(target, data)
        await asyncio.sleep(0)  # Neither call yields while its socket is ready.
    raise EOFError
