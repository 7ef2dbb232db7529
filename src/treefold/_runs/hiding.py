"""What earlier attempts at a run have made seems to be missing, until a restart makes it again.

None of it is removed before that, since items and others may use it, and the restart may end first.
"""

import contextlib
import errno
import os
import stat
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from pathlib import PurePath

from treefold._guards.tracing.system_calls import bytes_at, path_of, put_bytes
from treefold._guards.tracing.tracer import Skipped, Verdict

_UNSURE, _NOT_OURS = -1, -2
"""In place of a folder's inode."""
_LENGTH_AT, _KIND_AT, _NAME_AT, _A_FOLDER = 16, 18, 19, b"\4"
"""In a `linux_dirent64`."""


class Hiding:
    def __init__(self, note: Callable[[str, int, bool], None]) -> None:
        """`note` keeps a folder's inode for later attempts, and whether it is `renewed`."""
        self._keep = note
        self.folders: dict[str, int] = {}
        """The last notes of all attempts."""
        self.renewed: dict[str, int] = {}
        """Likewise, of those that have taken the place of one from before the run."""
        self._spared: dict[str, set[str]] = {}
        """What is hidden in each of them, until the script has removed it and made it again."""
        self._hidden: dict[str, str] = {}
        """With each file's state."""
        self._holders: set[str] = set()
        """The folders that they lie in."""
        self.denied: set[str] = set()
        """Those of which the script has been told that they are missing."""
        self._unsure: set[str] = set()
        """Folders that may or may not be an earlier attempt's."""
        self._removed: set[str] = set()
        """Folders from before the run. A restart is to find what has taken their place, and remove that."""
        self._met: set[str] = set()

    def hide(self, path: str) -> None:
        self._hidden[path] = state_of(path)
        self._holders.add(os.path.dirname(path))

    def hide_the_folders(self) -> None:
        for path, inode in self.folders.items():
            if inode == _inode_of(path):
                self.hide(path)
            elif inode != _NOT_OURS and os.path.lexists(path):
                self._unsure.add(path)

    def spare(self, is_anothers: Callable[[str], bool]) -> None:
        for folder in (path for path, inode in self.renewed.items() if inode == _inode_of(path)):
            paths = (path for path in _paths_in(folder) if path not in self.renewed and path not in self._hidden)
            self._spared[folder] = {*filter(is_anothers, paths)}
            for path in self._spared[folder]:
                self.hide(path)

    def files_out_of_sight(self) -> Iterator[str]:
        for top in [path for path in self._hidden if not self.hides(os.path.dirname(path))]:
            yield top
            yield from (os.path.join(folder, name) for folder, _, names in os.walk(top) for name in names)

    def is_hidden(self, path: str) -> bool:
        """Only while it stays as it was. The tracer sees neither `utime` nor what others do."""
        if path in self._hidden and not (os.path.lexists(path) and state_of(path) == self._hidden[path]):
            del self._hidden[path]
        return path in self._hidden

    def hides(self, path: str) -> bool:
        """Or a folder above it."""
        return bool(self._hidden) and any(map(self.is_hidden, (path, *folders_above(path))))

    def refusal(self, path: str, *, creates: bool = False) -> Skipped | None:
        """For a call that names the path, unless the kernel may answer."""
        if path in self._unsure:
            self._met.add(path)
        if not self.hides(os.path.dirname(path) if creates else path):
            return None
        for each in (path, *folders_above(path)) if self._spared else ():
            if each in self._spared.get(folder := os.path.dirname(each), ()) and not self.hides(folder):
                self._met.add(path)  # An old file may have had its name.
        self.denied.add(path)
        return Skipped(errno.ENOENT)

    def show(self, *paths: str) -> None:
        for path in paths:
            if self._hidden.pop(path, None) is not None:
                self.show(*self._spared.pop(path, ()))
                with contextlib.suppress(OSError):  # Python's imports list a folder again only if its time has moved.
                    os.utime(os.path.dirname(path))

    def note_getdents(self, thread: int, arguments: Sequence[int]) -> Verdict:
        """A hidden entry is renamed ".", which readers pass over. So the call's result stays true."""
        if not self._hidden or (folder := path_of(thread, arguments[0])) not in self._holders:
            return None
        address, nbytes = arguments[1], arguments[2] & 0x7FFFFFFF
        put_bytes(thread, address, bytes(nbytes))

        def returned(error: int) -> None:
            entries, at = bytes_at(thread, address, nbytes), 0
            while length := int.from_bytes(entries[at + _LENGTH_AT : at + _KIND_AT], sys.byteorder):
                name = os.fsdecode(entries[at + _NAME_AT : at + length].partition(b"\0")[0])
                if self.is_hidden(path := os.path.join(folder, name)):
                    self.denied.add(path)
                    put_bytes(thread, address + at + _KIND_AT, _A_FOLDER + b".\0")
                at += length

        return returned

    def note_listed(self, paths: Iterable[str]) -> None:
        self._met.update(self._unsure.intersection(paths))

    def note_mkdir(self, path: str) -> Verdict:
        """Only the outcome tells whose it is, since two runs may ask for one name."""
        if path in self._removed:
            return lambda error: None if error else self._keep(path, _inode_of(path) or _UNSURE, True)
        if not os.path.isdir(os.path.dirname(path)):
            return None
        self._note(path, _UNSURE)
        return lambda error: self._note(path, _NOT_OURS if error else _inode_of(path) or _UNSURE)

    def note_rmdir(self, path: str) -> Verdict:
        """Another's folder may then get its name and its inode."""
        paths = _paths_in(path) if path in self._holders else []
        if paths and all(map(self.is_hidden, paths)):  # The run will make those again.
            self.hide(path)
            self.denied.add(path)
            self._removed.update([path] * (self.folders.get(path, _NOT_OURS) == _NOT_OURS))
            return Skipped(0)

        def returned(error: int) -> None:
            if not error and self.folders.get(path, _NOT_OURS) == _NOT_OURS:
                self._removed.add(path)
            elif not error:
                self._note(path, _NOT_OURS)

        return returned

    def has_made(self, folder: str) -> bool:
        """In any attempt."""
        return folder in self._removed or self.folders.get(folder, _NOT_OURS) != _NOT_OURS

    def has_cleared(self, path: str) -> bool:
        """Whether it is missing from a folder that this attempt has removed, whoever removed the file itself."""
        return is_among(path, self._removed) and not os.path.lexists(path)

    def found(self) -> list[str]:
        """What it has met, although an earlier attempt did not."""
        return sorted(self._met)

    def _note(self, path: str, inode: int) -> None:
        self.folders[path] = inode
        self._keep(path, inode, False)


def folders_above(path: str) -> Iterator[str]:
    return map(str, PurePath(path).parents)


def is_among(path: str, paths: Collection[str]) -> bool:
    """Or lies in a folder that is."""
    return path in paths or any(folder in paths for folder in folders_above(path))


def state_of(path: str) -> str:
    """It is empty for anything but a file."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return f"{status.st_size} {status.st_mtime_ns}"
    return ""


def size_of(path: str) -> int:
    """It is 0 for anything but a file."""
    return int(state_of(path).partition(" ")[0] or 0)


def _paths_in(folder: str) -> list[str]:
    with contextlib.suppress(OSError):
        return [os.path.join(folder, name) for name in os.listdir(folder)]
    return []


def _inode_of(folder: str) -> int | None:
    with contextlib.suppress(OSError):
        if stat.S_ISDIR((status := os.lstat(folder)).st_mode):
            return status.st_ino
    return None
