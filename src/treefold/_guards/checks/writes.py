"""Whether a task has written files, reached a server or run programs. The kernel counts compiled code's writes too."""

import contextlib
import functools
import io
import os
import resource
import socket
import sys
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from treefold._engine.core.form import Effects
from treefold._guards.checks.left_programs import has_a_child
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import Guard, Task
from treefold._system.lifetimes import Lifetime


class _Counts(NamedTuple):
    """They include those of the children that have been waited for."""

    written_bytes: int
    """By system calls, and not to the node."""
    dirtied_bytes: int
    """Also through a map, but only on a disk."""


class Writes(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self._descriptor, self._sent_bytes = -1, 0
        self._faults, self.has_a_way_out = 0, False
        """Whether the task has connected, or may have mapped a file. The kernel counts no store into one in tmpfs."""
        self._before: _Counts | None = None
        self.effects = Effects(0)
        """Of the last task."""
        self.shows_none = False
        """Whether that has certainly written nothing. Where the kernel keeps no count, it may have."""

    def install(self) -> None:
        with contextlib.suppress(OSError):
            self._descriptor = os.open("/proc/self/io", os.O_RDONLY)
        for stream in (sys.__stdout__, sys.__stderr__):
            buffer = getattr(stream, "buffer", None)
            if isinstance(raw := getattr(buffer, "raw", buffer), io.FileIO):
                vars(raw)["write"] = functools.partial(self._print, raw)
        for name in ("connect", "connect_ex"):
            setattr(socket.socket, name, self._noting(getattr(socket.socket, name)))

    def _noting(self, method: Callable[..., Any]) -> Callable[..., Any]:
        """The kernel counts no byte of a `send`."""

        @functools.wraps(method)
        def connect(*arguments: Any) -> Any:
            self.has_a_way_out = True
            return method(*arguments)

        return connect

    def note_sent(self, nbytes: int) -> None:
        """To the node."""
        self._sent_bytes += nbytes

    @around_users_code
    def computing(self, task: Task) -> Iterator[None]:
        before = self._before = self._counts()
        self._faults, self.has_a_way_out = _programs_faults(), False
        yield
        after, has_run = self._counts(), _programs_faults() != self._faults
        self.shows_none, self._before = self._shows_none(after, has_run), None
        self.effects = Effects.RAN_A_PROGRAM if has_run else Effects(0)
        # A program's bytes may have gone only into a pipe.
        if before and after and (before.dirtied_bytes != after.dirtied_bytes if has_run else before != after):
            self.effects |= Effects.WROTE

    def shows_none_so_far(self) -> bool:
        return self._shows_none(self._counts(), _programs_faults() != self._faults)

    def _shows_none(self, now: _Counts | None, has_run: bool) -> bool:
        return now is not None and self._before == now and not (has_run or self.has_a_way_out or has_a_child())

    def _print(self, raw: io.FileIO, data: Any) -> int:
        self.note_sent((nbytes := io.FileIO.write(raw, data)) or 0)
        return nbytes

    def _counts(self) -> _Counts | None:
        with contextlib.suppress(OSError, LookupError, ValueError):  # User code may have closed it.
            words = os.pread(self._descriptor, 512, 0).split()
            counts = dict(zip(words[::2], map(int, words[1::2]), strict=True))
            if counts[b"rchar:"]:  # It has read its task, so only a sandbox gives 0.
                return _Counts(counts[b"wchar:"] - self._sent_bytes, counts[b"write_bytes:"])
        return None


def _programs_faults() -> int:
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt


guard = Writes()
