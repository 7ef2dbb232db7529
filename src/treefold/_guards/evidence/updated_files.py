"""In a tracer: which of the files that are open for updating are read. To stop at every `read` would be slow."""

import contextlib
import ctypes
import os
import struct
from collections.abc import Callable

from treefold._guards.evidence.states import Event
from treefold._guards.tracing.system_calls import path_of

_WAS_READ, _ONCE, _OVERFLOWED = 0x1, 0x80000000, 0x4000
_NOTICE = struct.Struct("iIII")
_libc = ctypes.CDLL(None, use_errno=True)


class UpdatedFiles:
    def __init__(self, write: Callable[[Event], None]) -> None:
        self._write = write
        self._inotify: int | None = None
        self._unread: dict[int, Event] = {}
        """By their inotify watch."""

    def awaits_a_read(self, event: Event) -> bool:
        if self._inotify is None:
            self._inotify = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        self.take_reads()
        watch = _libc.inotify_add_watch(self._inotify, os.fsencode(event.real), ctypes.c_uint(_WAS_READ | _ONCE))
        if watch >= 0:
            self._unread.setdefault(watch, event)
        return bool(watch >= 0)

    def mapping(self, thread: int, descriptor: int) -> None:
        real = self._unread and path_of(thread, descriptor)
        for watch in [watch for watch, each in self._unread.items() if each.real == real]:
            self._was_read(watch)

    def emptied(self, real: str) -> None:
        self.take_reads()
        self._unread = {watch: each for watch, each in self._unread.items() if each.real != real}

    def take_reads(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while self._unread and self._inotify is not None:
                data, at = os.read(self._inotify, 1 << 16), 0
                while at < len(data):
                    watch, mask, _, name_bytes = _NOTICE.unpack_from(data, at)
                    at += _NOTICE.size + name_bytes
                    for each in [*self._unread] if mask & _OVERFLOWED else [watch] * (mask & _WAS_READ):
                        self._was_read(each)

    def _was_read(self, watch: int) -> None:
        if event := self._unread.pop(watch, None):
            self._write(event._replace(how="read"))
