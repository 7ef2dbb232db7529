"""Opens all of a driver's connections."""

import contextlib
import os
import socket
import weakref
from collections.abc import Callable
from typing import ParamSpec

from treefold._engine.wire.handshake import Connection, NotForwarded, dial
from treefold._engine.wire.protocol import Welcome

_Arguments = ParamSpec("_Arguments")
_Dialled = tuple[Connection, Welcome]
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _noting_sockets(opener: Callable[_Arguments, _Dialled]) -> Callable[_Arguments, _Dialled]:
    def open_and_note(*args: _Arguments.args, **options: _Arguments.kwargs) -> _Dialled:
        connection, welcome = opener(*args, **options)
        _sockets.add(connection.socket)
        return connection, welcome

    return open_and_note


dial_as_driver = _noting_sockets(dial)


def _close_in_child() -> None:
    """Otherwise a process pool that outlives the caller keeps its connections open, and so its jobs alive."""
    for each in list(_sockets):
        each.close()


os.register_at_fork(after_in_child=_close_in_child)


def find_way(
    dial_by: Callable[[str, float], _Dialled], gateways: list[str], last: str | None, brief_s: float, timeout_s: float
) -> tuple[Connection, Welcome, str]:
    """To a node, and by which gateway, or "" if by none. `last` is the way that has worked before, if any has."""
    if gateways:
        with contextlib.suppress(OSError):  # A refusal may be a firewall's, so the head is asked.
            return *dial_by("", brief_s), ""
    for gateway in gateways:
        with contextlib.suppress(NotForwarded):
            way = *dial_by(gateway, timeout_s), gateway
            with contextlib.suppress(OSError):
                if last == "":  # It may have come back just now.
                    way, forwarded = (*dial_by("", brief_s), ""), way[0]
                    forwarded.socket.close()
            return way
    try:
        return *dial_by("", timeout_s), ""
    except OSError:
        if last:  # A refusal is then a firewall's, and does not show that the node has gone.
            raise NotForwarded(f"the head at {last} no longer leads to it") from None
        raise
