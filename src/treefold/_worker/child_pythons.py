"""Tells which listing is that of the import system of a Python that `fn` runs. No audit hook of ours is in there."""

import os
from dataclasses import dataclass
from pathlib import Path

_CALLS_BEFORE_LISTING = 4  # A `stat` by each of the two path hooks and by the finder, and the `open`.


@dataclass
class _Child:
    folder: str
    """The first of its search path, where logs and outputs often lie too."""
    calls: int = 0
    """How many in a row have named that."""
    has_listed: bool = False


class ChildPythons:
    def __init__(self) -> None:
        self._children: dict[int, _Child] = {}

    def executed(self, process: int, program: str) -> None:
        self._children.pop(process, None)
        if os.path.basename(program).startswith("python"):
            words = os.fsdecode(Path(f"/proc/{process}/cmdline").read_bytes()).split("\0")[1:]
            first = next((word for word in words if word in ("-c", "-m") or not word.startswith("-")), "")
            path = os.path.realpath(os.path.join(f"/proc/{process}/cwd", first or "-"))
            self._children[process] = _Child(os.path.dirname(path))

    def named(self, thread: int, path: str) -> None:
        if child := self._children.get(thread):
            child.calls = child.calls + 1 if path == child.folder else 0
            if child.has_listed:
                del self._children[thread]

    def is_importing(self, thread: int, folder: str) -> bool:
        """Call it for each listing. Only the first of that folder can be."""
        if not (child := self._children.get(thread)) or folder != child.folder:
            return False
        child.has_listed = True
        return child.calls >= _CALLS_BEFORE_LISTING
