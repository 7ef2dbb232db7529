"""What one thread has to know and do to share objects with the script's."""

import contextlib
import io
import traceback
import types
from typing import Any

from treefold._python.frames import frames_of_threads
from treefold._python.objects import referents

_DEPTH, _BREADTH = 3, 32  # as from a tee to its attributes, their list, and its files


def modules_in(thread: int) -> list[str]:
    """Of its frames, the innermost first. Empty if it has ended."""
    frame = frames_of_threads().get(thread)
    return [str(each.f_globals.get("__name__")) for each, _ in traceback.walk_stack(frame)] if frame else []


def make_safe_in_threads(stream: Any) -> None:
    """A text file that gathers writes can lose one, or write stray memory, if two threads use it (gh-118138)."""
    layer = [stream]
    for _ in range(_DEPTH + 1):
        for file in (each for each in layer if type(each) is io.TextIOWrapper):
            with contextlib.suppress(OSError, ValueError):
                if file.writable() and not file.write_through:
                    file.reconfigure(write_through=True)
        holders = (each for each in layer if not issubclass(type(each), type | types.ModuleType | types.FunctionType))
        layer = [part for each in holders for part in referents(each)[:_BREADTH]][: 8 * _BREADTH]
