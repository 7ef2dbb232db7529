"""In a tracer: notes the files that a worker opens while it builds live values, also in compiled code and programs."""

import contextlib
import os
import stat
from collections.abc import Sequence

from treefold._guards.tracing.system_calls import flags_of_an_open, path_in, width_of_a_path

WRITTEN, UNSEEN = "written", "unseen"


class OpenedFiles:
    def __init__(self, passed_over: tuple[str, ...]) -> None:
        """Paths that begin so hold no data of the user's."""
        self._passed_over = passed_over
        self.changes: dict[str, str] = {}
        """By path: `WRITTEN`, or the file's size and times when it was first opened."""

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        if not call.startswith(("open", "creat", "exec")):
            return
        path = path_in(thread, arguments[: width_of_a_path(call)])
        if not path or path in self.changes or os.path.normpath(path).startswith(self._passed_over):
            return
        flags = 0 if call.startswith("exec") else flags_of_an_open(thread, call, arguments)
        if flags & (os.O_WRONLY | os.O_TRUNC) or (flags & os.O_CREAT and not os.path.exists(path)):
            self.changes[path] = WRITTEN
            return
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := os.stat(path)).st_mode):
                self.changes[path] = f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"

    def executed(self, thread: int) -> None: ...

    def lose_sight(self, why: str) -> None:
        self.changes[UNSEEN] = why
