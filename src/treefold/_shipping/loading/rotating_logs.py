"""Workers that each have a rotating handler for one file take turns, and follow each other's rotations.

Otherwise one goes on writing to the file that another has compressed and removed.
"""

import contextlib
import fcntl
import io
import logging
import os
import sys
import time
import weakref
from typing import Any

from treefold._shipping.loading.other_files import unnoticed
from treefold._system.lifetimes import Lifetime, State

_LONGEST_WAIT_S, _SHORT_WAIT_S = 10.0, 0.05


class _Handlers(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.gave_up: weakref.WeakSet[logging.Handler] = weakref.WeakSet()
        """A paused worker must not stop the others, so these never wait long again."""


_handlers = _Handlers()


def handle_in_turn(handler: Any, record: logging.LogRecord) -> None:
    """A class with an `emit` of its own may take locks itself."""
    kind = getattr(sys.modules.get("logging.handlers"), "BaseRotatingHandler", None)
    if not (kind and isinstance(handler, kind) and type(handler).emit is kind.emit and "a" in handler.mode):
        handler.handle(record)
        return
    with handler.lock or contextlib.nullcontext(), contextlib.ExitStack() as turn:
        with contextlib.suppress(Exception):  # The handler reports its own failures.
            while not _lock_its_file(handler, record, turn):
                turn.close()
                _leave_its_file(handler)
        handler.handle(record)


def _lock_its_file(handler: Any, record: logging.LogRecord, turn: contextlib.ExitStack) -> bool:
    """Gives whether that is still the log."""
    stream = handler.stream = handler.stream or handler._open()
    if stream.name != handler.baseFilename:
        return True
    with unnoticed():
        if _has_the_users_lock(stream.fileno()):
            pass
        elif not _waits_for_the_lock(handler):  # The log then grows, since a rotation could lose others' records.
            vars(handler)["shouldRollover"] = lambda _: False
            turn.callback(vars(handler).pop, "shouldRollover")
        else:
            turn.callback(lambda: None if stream.closed else fcntl.flock(stream, fcntl.LOCK_UN))
            if handler.shouldRollover(record):  # That closes the stream, so a copy keeps the lock.
                turn.callback(os.close, copy := os.dup(stream.fileno()))
                turn.callback(fcntl.flock, copy, fcntl.LOCK_UN)
        with contextlib.suppress(FileNotFoundError):
            return os.path.samestat(os.fstat(stream.fileno()), os.stat(handler.baseFilename))
    return False


def _has_the_users_lock(descriptor: int) -> bool:
    with io.FileIO(f"/proc/self/fdinfo/{descriptor}") as facts:
        return b"\nlock:" in facts.readall()


def _waits_for_the_lock(handler: Any) -> bool:
    began = time.monotonic()
    while True:
        try:
            fcntl.flock(handler.stream, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if (waited_s := time.monotonic() - began) > (
                _SHORT_WAIT_S if handler in _handlers.gave_up else _LONGEST_WAIT_S
            ):
                _handlers.gave_up.add(handler)
                return False
            time.sleep(0.0002 + waited_s / 100)
        except OSError:  # Some file systems have no locks.
            return False
        else:
            return True


def _leave_its_file(handler: Any) -> None:
    stream, handler.stream = handler.stream, None
    stream.close()
    if hasattr(handler, "computeRollover"):  # A second rotation for that period would replace the first's file.
        handler.rolloverAt = handler.computeRollover(int(time.time()))
