"""What earlier attempts at a run have made seems to be missing, until a restart makes it again.

That holds for folders, and for files that were made by appending. None is removed, since items and others may use them.
"""

import contextlib
import errno
import os
import stat
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import PurePath

from treefold._guards.tracing.tracer import Skipped, Verdict

_UNSURE, _NOT_OURS = -1, -2
"""In place of a folder's inode."""


class Hiding:
    def __init__(self, note: Callable[[str, int], None]) -> None:
        """`note` keeps a folder's inode for later attempts."""
        self._keep = note
        self.folders: dict[str, int] = {}
        """The last notes of all attempts."""
        self.hidden: set[str] = set()
        self._unsure: set[str] = set()
        """Folders that may or may not be an earlier attempt's."""
        self._removed: set[str] = set()
        """Folders from before the run. A restart is to find what has taken their place, and remove that."""
        self._met: set[str] = set()
        self._walked: set[str] = set()
        """Those that it has met on a walk. That does no harm if it removes them, as `rmtree` does."""

    def hide_the_folders(self) -> None:
        for path, inode in self.folders.items():
            if inode == _inode_of(path):
                self.hidden.add(path)
            elif inode != _NOT_OURS and os.path.lexists(path):
                self._unsure.add(path)

    def hides(self, path: str) -> bool:
        """A file stays hidden only while nobody else has written to it."""
        if path in self.hidden and size_of(path):
            self.hidden.remove(path)
        return bool(self.hidden) and is_among(path, self.hidden)

    def answer(self, path: str, *, is_a_mkdir: bool, creates: bool, is_on_a_walk: bool) -> Skipped | None:
        """For a call that names the path, unless the kernel may answer."""
        if path in self._unsure:
            self._met.add(path)
        if not self.hides(path):
            return None
        if not self.hides(os.path.dirname(path)):
            if is_a_mkdir and os.path.isdir(path):
                self.hidden.remove(path)
                return Skipped(0)
            if creates and os.path.isfile(path):
                return None
            if is_on_a_walk or not os.path.lexists(path):
                self.hidden.remove(path)
                self._walked.update(filter(os.path.lexists, [path]))
                return None
        return Skipped(errno.ENOENT)

    def note_listed(self, paths: Iterable[str]) -> None:
        self._met.update(path for path in paths if path in self.hidden or path in self._unsure)

    def note_mkdir(self, path: str) -> Verdict:
        """Only the outcome tells whose it is, since two runs may ask for one name."""
        if is_among(path, self._removed) or not os.path.isdir(os.path.dirname(path)):
            return None
        self._note(path, _UNSURE)
        return lambda error: self._note(path, _NOT_OURS if error else _inode_of(path) or _UNSURE)

    def note_rmdir(self, path: str) -> Verdict:
        """Another's folder may then get its name and its inode."""

        def returned(error: int) -> None:
            if not error:
                self.forget(path)
                if self.folders.get(path, _NOT_OURS) == _NOT_OURS:
                    self._removed.add(path)
                else:
                    self._note(path, _NOT_OURS)

        return returned

    def forget(self, path: str) -> None:
        """It has been removed, or made anew."""
        self.hidden.discard(path)
        self._walked.discard(path)

    def found(self) -> list[str]:
        """What it has met, although an earlier attempt did not."""
        return sorted(self._met | self._walked)

    def _note(self, path: str, inode: int) -> None:
        self.folders[path] = inode
        self._keep(path, inode)


def folders_above(path: str) -> Iterator[str]:
    return map(str, PurePath(path).parents)


def is_among(path: str, paths: Collection[str]) -> bool:
    """Or lies in a folder that is."""
    return path in paths or any(folder in paths for folder in folders_above(path))


def size_of(path: str) -> int:
    """It is 0 for anything but a file."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return status.st_size
    return 0


def _inode_of(folder: str) -> int | None:
    with contextlib.suppress(OSError):
        if stat.S_ISDIR((status := os.lstat(folder)).st_mode):
            return status.st_ino
    return None
