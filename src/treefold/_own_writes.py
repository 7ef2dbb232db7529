"""The files that this process's Python code has written, moved or removed. A checkpoint asks, before it resumes."""

import contextlib
import math
import os
import re
import sys
import time
from typing import Any

from treefold._python.frames import callers

_MOST_PATHS = 1_000_000
_paths: dict[str, float] = {}
"""With the monotonic time of the last change."""
_opened: dict[str, tuple[float, tuple[int, int]]] = {}
"""Those that it has only opened for writing, which changes nothing, with the first time and their marks then."""
_of_loggers: set[str] = set()
_NAME_OF_A_LOG = re.compile(r"(.*[._-])?(log|logfile|status|progress)[._-]?\d*(\.txt)?", re.IGNORECASE)


def is_a_log(path: str) -> bool:
    """Nothing in how it is written tells a log from a table of results."""
    return path in _of_loggers or bool(_NAME_OF_A_LOG.fullmatch(os.path.basename(path)))


def has_changed(path: str, since: float = -math.inf) -> bool:
    """For a real path. Its folder may have been moved."""
    if path in _opened and _opened[path][0] > since and _opened[path][1] != _mark(path):
        return True
    while path not in _paths and path != (folder := os.path.dirname(path)):
        path = folder
    return path in _paths and _paths[path] > since


def _mark(path: str) -> tuple[int, int]:
    with contextlib.suppress(OSError):
        return (status := os.stat(path)).st_size, status.st_mtime_ns
    return 0, 0


def _note(event: str, arguments: tuple[Any, ...], is_ending: Any = sys.is_finalizing) -> None:
    """In the interpreter's last clean-up this module's globals have gone, and an error would fail the user's `open`."""
    if event not in ("open", "os.remove", "os.rename", "os.rmdir") or is_ending() or isinstance(arguments[0], int):
        return
    with contextlib.suppress(OSError, ValueError, TypeError):  # The call itself will say what is wrong with a path.
        is_a_read = event == "open" and not arguments[2] & (os.O_WRONLY | os.O_RDWR)
        if is_a_read or (writer := next(callers(), ("",))[0]).startswith("treefold."):
            return
        if len(_paths) + len(_opened) > _MOST_PATHS:
            return
        if event == "open":
            path = os.path.realpath(os.fsdecode(arguments[0]))
            if writer.partition(".")[0] in ("logging", "loguru"):
                _of_loggers.add(path)
            if arguments[2] & os.O_TRUNC:
                _paths[path] = time.monotonic()
            else:
                _opened.setdefault(path, (time.monotonic(), _mark(path)))
        elif event == "os.rmdir":  # It stands for the files, which an earlier run may have removed in the same way.
            with os.scandir(path := entry_at(*arguments)) as entries:
                if not any(entries):
                    _paths[path] = time.monotonic()
        elif os.path.lexists(path := entry_at(arguments[0], arguments[1 if event == "os.remove" else 2])):
            paths = [path] if event == "os.remove" else [path, entry_at(arguments[1], arguments[3])]
            _paths.update(dict.fromkeys(paths, time.monotonic()))


def entry_at(name: str | bytes, folder: int) -> str:
    """Of a name and a `dir_fd`, as an audit event has them. It has no links, but for its last part."""
    above, last = os.path.split(os.path.join(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(name)))
    return os.path.normpath(os.path.join(os.path.realpath(above), last))


# Nodes and workers resume nothing, and these looks would count as a job's.
if sys.platform == "linux" and not re.search(r"\0-m\0treefold\b", "\0".join(sys.orig_argv[:4])):
    sys.addaudithook(_note)
