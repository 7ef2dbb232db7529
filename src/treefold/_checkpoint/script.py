"""What this process knows of its own calls. Their entries are needed until its script has ended normally."""

import atexit
import contextlib
import os
import sys
from pathlib import Path

from treefold._checkpoint.folder import ENDED, EXITED, Entry, Folder
from treefold._python.main_frame import MainFrame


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
        self.is_cut_short = False
        """Whether its last call has given no result, so that it is likely to be run again."""
        self.was_warned = False
        """Whether a batch system has told of its time limit."""
        self._main: MainFrame | None = None

    def begin_call(self) -> None:
        self.is_cut_short, self._main = True, MainFrame()

    def end(self) -> None:
        if self.is_cut_short or self.was_warned or hasattr(sys, "last_value"):  # That is an uncaught exception.
            return
        for path in self.finished:
            entry = Entry(path)
            if entry.claim(is_idle=True):
                entry.mark(EXITED if self._main and not self._main.has_returned() else ENDED)
                entry.release()
        for path in {path.parent for path in self.finished}:
            with contextlib.suppress(ValueError):
                Folder(path).prune()


script = _Script()
atexit.register(script.end)
os.register_at_fork(after_in_child=script.forget)
