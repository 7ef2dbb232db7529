"""What this process knows of its own calls. Their entries are needed until its script has ended normally."""

import atexit
import contextlib
import os
import sys
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from treefold._checkpoint.folder import ENDED, EXITED, CheckpointFolder, Entry
from treefold._python.main_frame import MainFrame


class SkippedWrite(NamedTuple):
    """An ignored output that was not as its call had left it, when that resumed from the `entry`."""

    left: tuple[str, ...]
    found: str
    """Once it has another state, this run has written it."""
    entry: Path


class _Script:
    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self.finished: set[Path] = set()
        """The entries whose results it has been given."""
        self.facts: dict[Path, tuple[float, dict[str, str]]] = {}
        """Of the finished entries that it has read, with their times. An entry's facts never change."""
        self.compacted: set[Path] = set()
        """The entries that pruning can do no more to until a script ends."""
        self.skipped_writes: dict[str, SkippedWrite] = {}
        """By real path."""
        self.calls_that_added = Counter[str]()
        """By real path, how many finished calls' items have added to a file."""
        self.is_cut_short = False
        """Whether its last call has given no result, so that it is likely to be run again."""
        self.was_warned = False
        """Whether a batch system has told of its time limit."""
        self._main: MainFrame | None = None
        self._command, self._began = b"", time.time()

    def begin_call(self) -> None:
        self.is_cut_short, self._main = True, MainFrame()
        with contextlib.suppress(OSError):
            self._command = self._command or blake3(ascii((os.getcwd(), sys.orig_argv)).encode()).hexdigest().encode()

    def end(self) -> None:
        if self.is_cut_short or self.was_warned or hasattr(sys, "last_value"):  # That is an uncaught exception.
            return
        has_exited = self._main and not self._main.has_returned()
        for path in {path.parent for path in self.finished}:
            with contextlib.suppress(ValueError, OSError):
                needed = (folder := CheckpointFolder(path)).still_needed(self.finished, self._began)
                for entry in folder.entries():
                    if entry.path in self.finished:
                        self._mark(entry, EXITED if has_exited or entry.path in needed else ENDED)
                    elif self._command and entry.was_left_long_ago_by(self._command):
                        self._mark(entry, ENDED)  # Else `sys.exit(main())` would in time fill the disk.
                folder.prune()

    def _mark(self, entry: Entry, how: str) -> None:
        if entry.claim(is_idle=True):
            entry.mark(how, self._command)
            entry.release()


script = _Script()
atexit.register(script.end)
os.register_at_fork(after_in_child=script.forget)
