"""Tells which listings are those of the import system of a Python that `fn` runs. No audit hook of ours is in there."""

import os
import re
from dataclasses import dataclass, field
from pathlib import Path

from treefold._guards.evidence.paths import exists
from treefold._guards.evidence.states import state_of

_CALLS_BEFORE_LISTING = 4  # A `stat` by each of the two path hooks and by the finder, and the `open`.
_CALLS_BEFORE_LISTING_AGAIN = 2  # The finder's `stat`, which shows that the folder has changed, and the `open`.
_LOOKS_AT_A_SOURCE = 2
_OF_AN_IMPORT = re.compile(r"/python3[\d.t]*(\.zip)?$|/__pycache__/[^/]+\.pyc$|/__init__\.cpython[^/]*\.so$")


@dataclass
class _Child:
    folder: str
    """The first of its search path, where logs and outputs often lie too."""
    searched: set[str] = field(default_factory=set)
    last_path: str = ""
    calls: int = 0
    """How many in a row have named that."""
    is_importing: bool | None = None
    """The verdict on the listing that is under way."""
    doubted: str = ""
    """The folder's state at a listing that only the next calls can tell from `isdir` and `listdir`."""


class ChildPythons:
    def __init__(self) -> None:
        self._children: dict[int, _Child] = {}
        self.listings: list[tuple[str, str]] = []
        """The folders and states of those that have proved not to be an import's after all."""

    def executed(self, process: int, program: str) -> None:
        if earlier := self._children.pop(process, None):
            self._doubt_no_more(earlier)
        if os.path.basename(program).startswith("python"):
            words = os.fsdecode(Path(f"/proc/{process}/cmdline").read_bytes()).split("\0")[1:]
            first = next((word for word in words if word in ("-c", "-m") or not word.startswith("-")), "")
            path = os.path.realpath(os.path.join(f"/proc/{process}/cwd", first or "-"))
            self._children[process] = _Child(os.path.dirname(path))

    def named(self, thread: int, path: str) -> None:
        if not (child := self._children.get(thread)):
            return
        child.calls = child.calls + 1 if path == child.last_path and child.is_importing is None else 1
        is_next = child.is_importing is not None or path == child.last_path
        child.last_path, child.is_importing = path, None
        if child.doubted:  # An import goes on to the next folder, or loads what it has found.
            if path != child.folder and (path in child.searched or _OF_AN_IMPORT.search(path)):
                child.doubted = ""
            elif not (is_next and path.endswith(".py") and child.calls <= _LOOKS_AT_A_SOURCE):
                self._doubt_no_more(child)

    def is_importing(self, thread: int, folder: str) -> bool:
        """Call it for each listing."""
        if not (child := self._children.get(thread)):
            return False
        if child.is_importing is None:
            calls, child.is_importing = child.calls * (folder == child.last_path), False
            if folder not in child.searched and calls >= _CALLS_BEFORE_LISTING:
                child.searched.add(folder)
                child.is_importing = True
            elif folder == child.folder and folder in child.searched and calls >= _CALLS_BEFORE_LISTING_AGAIN:
                child.doubted, child.is_importing = state_of("listed", folder), True
        return child.is_importing and folder == child.folder

    def end_task(self) -> None:
        for child in self._children.values():
            self._doubt_no_more(child)
        self._children = {each: child for each, child in self._children.items() if exists(f"/proc/{each}")}

    def _doubt_no_more(self, child: _Child) -> None:
        if child.doubted:
            self.listings.append((child.folder, child.doubted))
        child.doubted = ""
