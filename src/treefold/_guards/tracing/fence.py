"""In a tracer: holds a call that would change a file until its worker has a lease. See `_system/overwrites`."""

import contextlib
import functools
import mmap
import os
from collections.abc import Sequence

from treefold._engine.core.position import NO_ITEM, POSITION_BYTES
from treefold._guards.tracing.system_calls import flags_of_an_open, path_in, path_of, width_of_a_path
from treefold._system.overwrites import await_a_lease, before_changing


class Fence:
    def __init__(self, position: str, folder: str) -> None:
        self._path, self._folder = position, folder

    @functools.cached_property
    def _position(self) -> memoryview:
        with open(self._path, "r+b") as file:
            return memoryview(mmap.mmap(file.fileno(), POSITION_BYTES)).cast("q")

    def woken(self) -> None:
        """After a pause, even a write to an open file or a map has to wait."""
        with contextlib.suppress(OSError):
            if self._position[0] != NO_ITEM:
                await_a_lease(self._position)

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        width, flags = width_of_a_path(call), os.O_WRONLY
        if call.startswith(("open", "creat")):
            flags = flags_of_an_open(thread, call, arguments)
        elif not call.startswith(("unlink", "rename", "truncate", "ftruncate")):
            return
        if flags & (os.O_ACCMODE | os.O_TRUNC) and not flags & os.O_APPEND:
            first = width * call.startswith("rename")
            is_open = call == "ftruncate"
            path = path_of(thread, arguments[0]) if is_open else path_in(thread, arguments[first : first + width])
            is_emptying = bool(flags & os.O_TRUNC) or (call.endswith("truncate") and not arguments[1])
            before_changing(self._position, self._folder, path, is_emptying=is_emptying)

    def executed(self, thread: int) -> None:
        pass

    def lose_sight(self, why: str) -> None:
        pass
