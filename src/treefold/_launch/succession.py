"""A node that ssh starts first ends the one that it replaces, whose host may never hear that its login has broken.

They meet at a socket that the launcher names, and that only their own account is served at.
"""

import contextlib
import os
import signal
import socket
import struct
import threading
import time

from treefold._engine.core.timings import REDIAL_S, STOP_S

LOGIN = "TREEFOLD_LOGIN"


def take_over() -> None:
    if not (login := os.environ.pop(LOGIN, "")):
        return
    name = f"\0treefold-login-{login}"
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as earlier:
        earlier.settimeout(STOP_S)
        earlier.connect(name)
        earlier.recv(1)  # until it has exited
    with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
        listener = undo.enter_context(socket.socket(socket.AF_UNIX))
        listener.bind(name)
        listener.listen()
        threading.Thread(target=_give_way, args=[listener], name="treefold-login", daemon=True).start()
        undo.pop_all()


def _give_way(listener: socket.socket) -> None:
    with listener:
        while not _meets_its_successor(listener):
            pass
    os.kill(os.getpid(), signal.SIGINT)


def _meets_its_successor(listener: socket.socket) -> bool:
    try:
        with listener.accept()[0] as peer:
            _, user, _ = struct.unpack("iII", peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
            if user == os.geteuid():
                peer.detach()  # It stays open until this process ends.
                return True
    except OSError:  # The node is short of descriptors.
        time.sleep(REDIAL_S)
    return False
