"""A head passes a caller's connection on to a member. Those two shake hands through it, so it only copies bytes."""

import asyncio
import contextlib
import functools
import socket
from collections.abc import Container

from treefold._engine.core.timings import DIAL_S
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.handshake import Connection, connect
from treefold._engine.wire.protocol import Forwarded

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
            loop.call_soon_threadsafe(_Pair, caller.socket, node)
            undo.pop_all()


class _Pair:
    """Its sockets stay registered with the loop. A task for each direction cost several times as much a heartbeat."""

    def __init__(self, caller: socket.socket, node: socket.socket) -> None:
        self._loop, self._other = asyncio.get_running_loop(), {caller: node, node: caller}
        try:
            for source in self._other:
                source.setblocking(False)
                self._loop.add_reader(source, self._copy, source)
        except OSError:
            self._close()

    def _copy(self, source: socket.socket, backlog: memoryview | None = None) -> None:
        """`source` is not read again until its `backlog` has gone."""
        loop, target = self._loop, self._other[source]
        try:
            if not (data := backlog or _buffer()[: source.recv_into(_buffer())]):
                raise EOFError
            with contextlib.suppress(BlockingIOError):
                data = data[target.send(data) :]
            if data:
                loop.remove_reader(source)
                loop.add_writer(target, self._copy, source, data if backlog else memoryview(bytes(data)))
            elif backlog:
                loop.remove_writer(target)
                loop.add_reader(source, self._copy, source)
        except BlockingIOError:
            pass
        except (OSError, EOFError):
            self._close()

    def _close(self) -> None:
        for each in self._other:
            self._loop.remove_reader(each)
            self._loop.remove_writer(each)
            each.close()


@functools.cache
def _buffer() -> memoryview:
    """For all pairs, since they take turns on one loop."""
    return memoryview(bytearray(_READ_BYTES))
