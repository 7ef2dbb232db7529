"""How `treefold run` hears from its script: by a socket that has no file for a cleaner to remove."""

import contextlib
import itertools
import os
import secrets
import socket
import struct
import threading
from collections.abc import Callable

from treefold._engine.core.timings import HANDSHAKE_S
from treefold._system.under_run import UNDER_RUN

_NEXT_NUMBER = b"n"
_own_numbers = itertools.count(1)


def note_caller() -> None:
    with contextlib.suppress(KeyError, OSError):
        _say(b"")


def next_call_number() -> int:
    """Among all the script's processes. One that cannot reach `run`, as on another machine, counts its own."""
    with contextlib.suppress(KeyError, OSError, ValueError):
        return int(_say(_NEXT_NUMBER))
    return next(_own_numbers)


def _say(word: bytes) -> bytes:
    with socket.socket(socket.AF_UNIX) as run:
        run.settimeout(HANDSHAKE_S)
        run.connect(f"\0{os.environ[UNDER_RUN]}")
        return run.recv(32) if word and run.send(word) else b""


class Callers:
    """The processes that have called treefold. The kernel names them, so none can pass for another."""

    def __init__(self) -> None:
        self.pids: frozenset[int] = frozenset()
        self.name = f"treefold-run-{secrets.token_hex(16)}"
        self._socket, self._numbers = socket.socket(socket.AF_UNIX), itertools.count(1)
        self._socket.bind(f"\0{self.name}")
        self._socket.listen(socket.SOMAXCONN)

    def start(self, is_the_scripts: Callable[[int], bool]) -> None:
        threading.Thread(target=self._serve, args=[is_the_scripts], daemon=True).start()

    def _serve(self, is_the_scripts: Callable[[int], bool]) -> None:
        while True:
            with contextlib.suppress(OSError), self._socket.accept()[0] as caller:
                pid, user, _ = struct.unpack("iII", caller.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
                if user == os.geteuid() or is_the_scripts(pid):
                    self.pids |= {pid}
                    caller.settimeout(HANDSHAKE_S)
                    if caller.recv(1) == _NEXT_NUMBER:
                        caller.send(b"%d" % next(self._numbers))
