"""In a tracer: the empty folders that a worker has made and had no use for. They can only be meant for the script."""

import contextlib
import os
from collections.abc import Iterator, Sequence
from pathlib import PurePath

from treefold._guards.evidence.states import FOLDER, MARKER, Event, look_at

_MODE_OF_MKDTEMP = 0o700


class Markers:
    def __init__(self) -> None:
        self._unused: set[str] = set()
        self._news: dict[str, str] = {}
        """Those of this task, with the states to tell of."""

    def named(self, name: str, call: str, after_the_path: Sequence[int]) -> None:
        if self._unused:
            path = PurePath(os.path.normpath(name))
            used = (*path.parents, path) if call in ("chdir", "rmdir", "unlinkat") else path.parents
            for folder in self._unused.intersection(map(str, used)):
                self._unused.remove(folder)
                if self._news.pop(folder, None) is None:
                    self._news[folder] = FOLDER
        if call.startswith("mkdir") and after_the_path[0] & 0o777 != _MODE_OF_MKDTEMP:
            self._unused.add(folder := os.path.normpath(name))
            self._news[folder] = look_at(name)[0] and FOLDER

    def end_task(self) -> Iterator[Event]:
        news, self._news = self._news, {}
        for folder, state in news.items():
            with contextlib.suppress(OSError):
                if state == FOLDER or not os.listdir(folder):
                    yield Event(MARKER, os.path.realpath(folder), state)
