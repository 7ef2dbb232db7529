"""Refuses the script's read of a file that has grown since a resumed call left it, as by later rounds' rows.

The file is watched only from that call's end until a later one has caught up with it. Python's `open` fails at once.
inotify shows other reads on this machine, and those fail the next call with a checkpoint.
"""

import contextlib
import ctypes
import os
import struct
import sys
from pathlib import Path
from typing import Any

from treefold._errors import InputChanged

_WAS_READ = 0x1 | 0x10
"""IN_ACCESS and IN_CLOSE_NOWRITE, which also shows a memory map."""


def refusal_of(path: str, entry: Path) -> InputChanged:
    return InputChanged(
        f"the checkpoint is kept, but {path} is read while it has more than the resumed call had left in it, such as "
        "later rounds' rows. Give each round a file of its own, or list it in ignore_files=[...] if those do no harm. "
        f"To map all items again, remove the file and {entry.parent}."
    )


class LaterRows:
    def __init__(self) -> None:
        self._entries: dict[str, Path] = {}
        """By real path, those of the calls that resumed."""
        self._inotify, self._watched = -1, dict[int, str]()
        self._is_listening = False

    def watch(self, entries: dict[str, Path], read_anyway: set[str]) -> None:
        """In place of all that it watched. Of the files that are `read_anyway`, only Python's `open` counts."""
        self._take_reads()
        self._entries = entries
        if entries:
            self._listen()
        if paths := entries.keys() - read_anyway:
            libc = ctypes.CDLL(None)
            self._inotify = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
            self._watched = {libc.inotify_add_watch(self._inotify, os.fsencode(it), _WAS_READ): it for it in paths}
            if unwatched := self._watched.get(-1):
                raise InputChanged(
                    f"the checkpoint is kept, but {unwatched} has grown since the resumed call left it, and inotify "
                    "cannot watch who reads it. Raise the fs.inotify limits, or list it in ignore_files=[...]."
                )

    def check(self) -> None:
        """A call's own checks read the files too, so this ends the watch for other reads than Python's."""
        if read := self._take_reads():
            raise refusal_of(read[0], self._entries[read[0]])

    def _before_reading(self, name: Any) -> None:
        if not self._entries or isinstance(name, int):
            return
        if entry := self._entries.get(path := os.path.realpath(os.fsdecode(name))):
            raise refusal_of(path, entry)

    def _take_reads(self) -> list[str]:
        inotify, self._inotify, notices = self._inotify, -1, b""
        if inotify >= 0:
            with contextlib.suppress(BlockingIOError):
                notices = os.read(inotify, 1 << 16)
            os.close(inotify)
        return [self._watched[watch] for watch, mask, *_ in struct.iter_unpack("iIII", notices) if mask & _WAS_READ]

    def _listen(self) -> None:
        def audit(event: str, arguments: tuple[Any, ...], is_ending: Any = sys.is_finalizing) -> None:
            if event == "open" and not is_ending() and not arguments[2] & (os.O_WRONLY | os.O_RDWR):
                self._before_reading(arguments[0])

        if not self._is_listening:
            self._is_listening = True
            sys.addaudithook(audit)
