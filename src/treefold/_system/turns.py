"""A machine's processes take turns at a brief step on a file, with no lock that the user's own could meet."""

import contextlib
import errno
import os
import socket
import time
import zlib
from collections.abc import Iterator

LONGEST_WAIT_S = 5.0
"""A paused worker must not stop the others."""


@contextlib.contextmanager
def in_turn(step: str, real_path: str) -> Iterator[None]:
    """The kernel frees an abstract socket's name when its process ends."""
    name, ends_at = (
        b"\0treefold %s %x" % (step.encode(), zlib.crc32(os.fsencode(real_path))),
        time.monotonic() + LONGEST_WAIT_S,
    )
    with socket.socket(socket.AF_UNIX) as turn:
        while not _takes(turn, name) and time.monotonic() < ends_at:
            time.sleep(0.001)
        yield


def _takes(turn: socket.socket, name: bytes) -> bool:
    try:
        turn.bind(name)
    except OSError as error:
        return error.errno != errno.EADDRINUSE
    return True
