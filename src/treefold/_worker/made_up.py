"""A unique name in the caller's cache is meant either for the whole run or for one process, and only its use tells.

A path is taken for work space, so a worker makes its own. Any other name is taken for a label, and shared.
A job that uses one the other way round is refused.
"""

import contextlib
import functools
import os
import re
import socket
import sys
from collections.abc import Callable
from typing import Any, ClassVar, NamedTuple

from treefold._core.tree import Span
from treefold._errors import NotSerializable
from treefold._pack import caches
from treefold._pack.cache_entries import MadeUp, files_under, work_paths_in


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
        self._logs: set[str] = set()
        """Those that this task has begun anew."""
        self._read_back: dict[str, str] = {}
        """The paths with a label that this task has written and then read, with their labels."""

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

    def check_labels(self, span: Span, ask: Callable[..., tuple[Any, Any]]) -> None:
        """After a task. Only the driver can tell whether a path is the item's own."""
        read_back, self._read_back = self._read_back, {}
        worker = f"{socket.gethostname()}:{os.getpid()}" if read_back else ""
        if read_back and (path := ask("shared_work_file", (*read_back,), span, worker)[0]):
            self._refuse(self._labels[read_back[path]], f"several workers used {path} as a work file at once")

    def check(self) -> None:
        """After a task. A file is no output if it was read, or may have been and the caller has one of its name."""
        for text, work in list(self._paths.items()):
            found = {os.path.normpath(f"{work.place}/{name}"): name for name in files_under(work.place)}
            found = {path: "" for path in list(self._written) if text in path} | found
            for path, name in found.items():
                if path in self._read or not (os.path.isfile(path) and os.path.getsize(path)):
                    continue
                is_usual = name in work.usual_files and path not in self._appended
                if not (is_usual and (self._is_a_rewritten_log(path) or not _is_surely_unread(path))):
                    self._refuse(work.cache, f"fn left {path} under a worker's own name, where you would not find it")

    def _is_a_rewritten_log(self, path: str) -> bool:
        """A loop would keep only the last item's."""
        is_fresh = path in self._logs
        self._logs.discard(path)
        return is_fresh

    def note_use(self, path: str, flags: int) -> None:
        if not (self._labels or self._paths):
            return
        path, mode = os.path.abspath(path), flags & os.O_ACCMODE
        label = next((each for each in self._labels if each in path), None)
        if label or self._is_in_a_work_path(path):
            if label and mode == os.O_RDONLY and path in self._written:
                self._read_back[path] = label
            (self._read if mode == os.O_RDONLY else self._written).add(path)
            self._logs.update([path] if flags & os.O_TRUNC and path.endswith(".log") else ())
            self._appended.update([path] if flags & os.O_APPEND else ())

    def before_rewriting(self, path: str) -> None:
        """Compiled code may read it, and only its time of access will tell. So that is set to zero."""
        path, works = os.path.abspath(path), list(self._paths.values())
        if path not in self._written and any(os.path.relpath(path, each.place) in each.usual_files for each in works):
            with contextlib.suppress(OSError):
                if not os.path.exists(path):
                    os.mknod(path, 0o666)
                os.utime(path, (0, os.path.getmtime(path)))

    def note_program(self, command: Any, folder: Any) -> None:
        """It may read any file of a work folder that it runs in, or that its command names."""
        texts = map(os.fsdecode, command if isinstance(command, list | tuple) else [command])
        for word in {"", *(word for text in texts for word in re.split(r"[\s=<>;&|'\"]+", text))}:
            path = os.path.abspath(os.path.join(os.fsdecode(folder or ""), word))
            if not os.path.isdir(path):
                self.note_use(path, os.O_RDONLY if os.path.exists(path) else os.O_WRONLY)
            elif self._is_in_a_work_path(path):
                self._read.update(os.path.join(path, name) for name in files_under(path))

    def _is_in_a_work_path(self, path: str) -> bool:
        return any(text in path or work.place in path for text, work in list(self._paths.items()))

    def _refuse(self, cache: str, harm: str) -> None:
        self._refusals.append(
            f"`{cache}` has cached a name that it made up in your process, and {harm}. For one name in all workers, "
            f"call it before the job and let fn capture the value. For one in each, call `{cache}.cache_clear()` first."
        )
        raise NotSerializable(self._refusals[-1])


def _is_surely_unread(path: str) -> bool:
    """Some file systems keep no times of access, so a read is tried."""
    if os.path.getatime(path):
        return False
    with open(path, "rb") as file:
        file.read(1)
    return bool(os.path.getatime(path))


def _name_of(cache: Any) -> str:
    return getattr(cache, "__name__", "a function")


@functools.cache
def _install() -> None:
    """An audit hook cannot be removed, so only a worker that meets such a cache has it."""
    sys.addaudithook(_audit)
    caches.fill_listeners.append(lambda *entry: MadeUpNames.current.filled(*entry) if MadeUpNames.current else None)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("open", "os.remove", "subprocess.Popen", "os.system") or not (names := MadeUpNames.current):
        return
    with contextlib.suppress(FileNotFoundError):  # The working folder may be gone.
        if event == "subprocess.Popen":
            names.note_program(*arguments[1:3])
        elif event == "os.system":
            names.note_program(arguments[0], None)
        elif not isinstance(arguments[0], int):
            if event == "open" and arguments[1] == "w":
                names.before_rewriting(os.fsdecode(arguments[0]))
            names.note_use(os.fsdecode(arguments[0]), arguments[2] if event == "open" else os.O_RDONLY)
