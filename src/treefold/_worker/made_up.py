"""A unique name in the caller's cache is meant either for the whole run or for one process, and only its use tells.

A path is taken for work space, so a worker makes its own. Any other name is taken for a label, and shared.
A job that uses one the other way round is refused.
"""

import functools
import os
import re
import sys
from typing import Any, ClassVar, NamedTuple

from treefold._errors import NotSerializable
from treefold._pack import caches
from treefold._pack.cache_entries import MadeUp, files_under, work_paths_in

_PROGRAMS = {"subprocess.Popen": 1, "os.system": 0}
"""Audit events, with the place of the command."""


class _WorkPath(NamedTuple):
    cache: str
    place: str
    """The path from the root."""
    usual_files: set[str]
    """Those that the caller's has, or that came with it."""


class MadeUpNames:
    current: ClassVar["MadeUpNames | None"] = None
    """That of the job in force."""

    def __init__(self, refusals: list[str]) -> None:
        self._refusals, self._caches = refusals, dict[Any, MadeUp]()
        self._labels: dict[str, str] = {}
        """With the names of their caches."""
        self._paths: dict[str, _WorkPath] = {}
        self._written, self._appended, self._read = set[str](), set[str](), set[str]()

    def add(self, cache: Any, *fields: Any) -> None:
        _install()
        self._caches[cache] = made_up = MadeUp(*fields)
        self._labels |= dict.fromkeys(made_up.labels, _name_of(cache))

    def filled(self, cache: Any, value: Any) -> None:
        if (made_up := self._caches.get(cache)) and made_up.work_files is not None:
            for path in work_paths_in(value, made_up.makers):
                has_a_file = os.path.isfile(path) and os.path.getsize(path)
                ready = [name for name in files_under(path) if name != "." or has_a_file]
                self._paths[os.path.normpath(path)] = _WorkPath(
                    _name_of(cache), os.path.abspath(path), {*made_up.work_files, *ready}
                )

    def check(self) -> None:
        """After a task. A file is no output if `fn` has read it, or overwrites it as it did in the caller."""
        for text, work in list(self._paths.items()):
            found = {os.path.normpath(f"{work.place}/{name}"): name for name in files_under(work.place)}
            found = {path: "" for path in list(self._written) if text in path} | found
            for path, name in found.items():
                is_work = path in self._read or (name in work.usual_files and path not in self._appended)
                if not is_work and os.path.isfile(path) and os.path.getsize(path):
                    self._refuse(work.cache, f"fn left {path} under a worker's own name, where you would not find it")

    def note_use(self, path: str, flags: int) -> None:
        label = next((each for each in self._labels if _is_named_only_by(path, each)), None)
        if label or any(each in path for each in list(self._paths)):
            path, mode = os.path.abspath(path), flags & os.O_ACCMODE
            if label and mode == os.O_RDONLY and path in self._written:
                self._refuse(self._labels[label], f"all workers would use {path} as a work file at once")
            (self._read if mode == os.O_RDONLY else self._written).add(path)
            self._appended.update([path] if flags & os.O_APPEND else ())

    def _refuse(self, cache: str, harm: str) -> None:
        self._refusals.append(
            f"`{cache}` has cached a name that it made up in your process, and {harm}. For one name in all workers, "
            f"call it before the job and let fn capture the value. For one in each, call `{cache}.cache_clear()` first."
        )
        raise NotSerializable(self._refusals[-1])


def _name_of(cache: Any) -> str:
    return getattr(cache, "__name__", "a function")


def _is_named_only_by(path: str, label: str) -> bool:
    """A number beside the label, or below it, is taken for the item's."""
    before, found, after = path.rpartition(label)
    return bool(found) and not re.search(r"\d", os.path.basename(before) + os.path.splitext(f"_{after}")[0])


@functools.cache
def _install() -> None:
    """An audit hook cannot be removed, so only a worker that meets such a cache has it."""
    sys.addaudithook(_audit)
    caches.fill_listeners.append(lambda *entry: MadeUpNames.current.filled(*entry) if MadeUpNames.current else None)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if not (names := MadeUpNames.current):
        return
    if event in ("open", "os.remove") and not isinstance(arguments[0], int):
        names.note_use(os.fsdecode(arguments[0]), arguments[2] if event == "open" else os.O_RDONLY)
    elif event in _PROGRAMS:
        command = arguments[_PROGRAMS[event]]
        for each in command if isinstance(command, list | tuple) else [command]:
            for word in re.split(r"[\s=<>'\"]+", os.fsdecode(each)):
                names.note_use(word, os.O_RDONLY if os.path.exists(word) else os.O_WRONLY)
