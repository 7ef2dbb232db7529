"""Opens all of a driver's connections."""

import os
import socket
import weakref
from typing import Literal

from .._wire.handshake import Connection, Credentials, dial
from .._wire.protocol import Welcome

_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def dial_as_driver(
    address: str,
    keys: Credentials,
    role: Literal["control", "pull", "serve"],
    timeout_s: float,
    driver: str = "",
    owner: str = "",
    greeting_s: float = 0.0,
) -> tuple[Connection, Welcome]:
    connection, welcome = dial(address, keys, role, timeout_s, driver, owner, greeting_s)
    _sockets.add(connection.socket)
    return connection, welcome


def _close_in_child() -> None:
    """Otherwise a process pool that outlives the caller keeps its connections open, and so its jobs alive."""
    for each in list(_sockets):
        each.close()


os.register_at_fork(after_in_child=_close_in_child)
