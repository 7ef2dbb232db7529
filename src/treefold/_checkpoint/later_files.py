"""After a call has resumed, its script's listings leave out what the items of the killed run's later calls have made.

A name is left out only if it was not there as the next call first began, is the work of a later call that has a place
in the same checkpoint, and has not been written since this run began.
"""

import contextlib
import functools
import logging
import os
import stat
import sys
from collections import deque
from collections.abc import Callable, Iterable
from pathlib import Path, PurePath

from blake3 import blake3

from treefold._checkpoint import files
from treefold._checkpoint.files import Content, Damaged, NewerFormat
from treefold._checkpoint.folder import EXITED, FOLLOWED_BY, NAMES, NEEDED_BY, CheckpointFolder, Entry
from treefold._evidence.signatures import is_running_here, job_that_signed
from treefold._evidence.states import ADDED, JOB, LEFT, LEFT_FOLDER

_RECENT_CALLS = 4
"""A round has a few calls. To list the folders of all earlier ones at each would be quadratic."""


class LaterFiles:
    """Those of one run."""

    def __init__(self, began: float) -> None:
        self._began = began
        self._folders = deque[set[str]](maxlen=_RECENT_CALLS)
        self._passed: set[Path] = set()
        self._last: list[Entry] = []
        """The entries of the call that has returned last, if no other has begun since."""
        self.view: _View | None = None

    def note_return(self, entries: list[Path], outputs: Iterable[str]) -> None:
        self._passed.update(entries)
        if folders := _folders_of(outputs):
            self._folders.append(folders)
        self._last, self.view = [*map(Entry, entries)] if self._folders and _names_file() else [], None
        with contextlib.suppress(OSError):
            if (entry := self._entry_with_names()) and not any(map(is_running, entry.flags(NEEDED_BY))):
                self.view = _View(entry, {*self._passed}, self._began)

    def note_job(self, job_id: str, checkpoint: Path) -> None:
        """Before its items can write anything."""
        with contextlib.suppress(OSError):  # A full disk is no reason not to go on.
            if self._last and self._last[0].path.parent == checkpoint:
                if not (entry := self._entry_with_names()):
                    entry = self._last[0]
                    entry.write(_names_file(), Content(_names_in(set().union(*self._folders))))
                entry.set_flag(FOLLOWED_BY + job_id)
        self._last, self.view = [], None

    def _entry_with_names(self) -> Entry | None:
        return next((each for each in self._last if each.has_flag(_names_file())), None)


class _View:
    """Of the folders after one resumed call. It reads nothing until the script lists something."""

    def __init__(self, entry: Entry, passed: set[Path], began: float) -> None:
        self._entry, self._passed, self._began = entry, passed, began
        self._has_told = False

    def left_out_of(self, path: str) -> Callable[[str], bool] | None:
        folder = PurePath(os.path.realpath(path))
        if str(folder) not in self._names and not any(map(self._is_new, (folder, *folder.parents)[:-1])):
            return None
        return functools.partial(self._is_left_out, str(folder))

    def _is_new(self, path: PurePath) -> bool:
        return path.name not in self._names.get(str(path.parent), {path.name})

    def _is_left_out(self, folder: str, name: str) -> bool:
        if name in self._names.get(folder, ()) or not self._is_later(os.path.join(folder, name)):
            return False
        if not self._has_told:
            self._has_told = True
            text = "treefold: checkpoint %s: until the next call, listings of %s leave out later calls' files"
            logging.getLogger("treefold").warning(text, self._entry.path.parent, folder)
        return True

    def _is_later(self, real: str) -> bool:
        paths, jobs = self._later
        with contextlib.suppress(OSError):
            if (status := os.lstat(real)).st_ctime < self._began:
                if stat.S_ISDIR(status.st_mode) and (names := os.listdir(real)):
                    return all(self._is_later(os.path.join(real, name)) for name in names)
                return real in paths or (stat.S_ISREG(status.st_mode) and job_that_signed(real) in jobs)
        return False

    @functools.cached_property
    def _names(self) -> dict[str, set[str]]:
        with contextlib.suppress(Damaged, NewerFormat):
            if (loaded := files.load(self._entry.path / _names_file())).is_ours:
                return {folder: {*names} for folder, names in loaded.data.items()}
        return {}

    @functools.cached_property
    def _later(self) -> tuple[set[str], set[str]]:
        """The outputs and the job ids of the calls that a killed run made after this one."""
        paths, jobs, runs = set[str](), set[str](), set[str]()
        for entry in (self._entry, *CheckpointFolder(self._entry.path.parent).entries()):
            with contextlib.suppress(OSError, Damaged, NewerFormat):
                if entry is self._entry:
                    runs = {*entry.flags(NEEDED_BY)}
                elif entry.path in self._passed or runs.isdisjoint(entry.flags(NEEDED_BY)) or entry.has_flag(EXITED):
                    continue
                elif save := next(entry.indexes([]), None):
                    for lists in (entry.load(name).data for name in save[1].files):
                        paths.update(path for how in (LEFT, ADDED, LEFT_FOLDER) for path, _ in lists.get(how, ()))
                        jobs.update(job for job, _ in lists.get(JOB, ()))
                jobs.update(entry.flags(FOLLOWED_BY))
        return paths, jobs


def is_running(run: str) -> bool:
    return is_running_here(run.split("-", 2)[-1])


def _folders_of(outputs: Iterable[str]) -> set[str]:
    """With those above them, up to the working folder."""
    folders = {*map(os.path.dirname, outputs)}
    with contextlib.suppress(OSError):
        top = os.getcwd()
        folders |= {str(above) for each in folders for above in PurePath(each).parents if above.is_relative_to(top)}
    return folders


def _names_in(folders: set[str]) -> dict[str, list[str]]:
    names = {}
    for folder in folders:
        with contextlib.suppress(OSError):
            names[folder] = os.listdir(folder)
    return names


@functools.cache
def _names_file() -> str:
    """An edited script, or a notebook, may have been run just to look at what the killed one left."""
    with contextlib.suppress(OSError, KeyError, TypeError):
        return NAMES + blake3(Path(vars(sys.modules["__main__"])["__file__"]).read_bytes()).hexdigest(8)
    return ""
