"""A library may keep what a file held, or that it was missing. So a worker serves no later call once that changes."""

import contextlib
import os
import posix
import stat
import sys
import tempfile
import weakref
from collections.abc import Iterator
from typing import Any

from treefold._python.contexts import around_users_code
from treefold._python.frames import callers
from treefold._python.wrapped_calls import WrappedCall
from treefold._shipping.loading.guard import Guard, Task
from treefold._shipping.pack.packages import is_library_module, top_of
from treefold._system.lifetimes import Lifetime

_MOST_FILES = 10_000
"""A worker that has read so many counts as outdated, unless it has live values."""
_OPENERS = (__name__, "treefold._guards.open_files.files")
_LOOKS_AGAIN = ("treefold._shipping.pack.", "treefold._system.", "treefold._worker.")


class FilesRead(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.versions: dict[str, tuple[int, ...]] = {}
        self.builders = weakref.WeakSet[Any]()
        """Those of the live values here. To build these again would take longer than to look at their files."""
        self._has_missed_some, self._missing = False, set[str]()

    def install(self) -> None:
        vars(os)["open"] = vars(posix)["open"] = _Open(os.open)

    @property
    def _has_too_many(self) -> bool:
        return len(self.versions) >= _MOST_FILES and not self.builders

    def note(self, file: Any, descriptor: int | None, *, is_by_the_os: bool = False) -> None:
        """Without a descriptor it is missing."""
        self._has_missed_some |= self._has_too_many
        if not (isinstance(file, int) or self._has_missed_some):
            with contextlib.suppress(OSError):
                path = os.path.abspath(os.fsdecode(file))
                is_new = path not in self.versions and not path.startswith(("/proc/", "/sys/", f"{tempfile.tempdir}/"))
                if not is_new or (reader := _reader()).startswith("treefold." if is_by_the_os else _LOOKS_AGAIN):
                    return
                if descriptor is None:
                    self._missing.update([path] * is_library_module(reader))
                elif stat.S_ISREG((status := os.fstat(descriptor)).st_mode):
                    self.versions[path] = _version(status)

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        """A file that has come by its end is an output or a library's own, such as a compiled kernel."""
        try:
            yield
        finally:
            while self._missing:
                if not os.path.lexists(path := self._missing.pop()):
                    self.versions.setdefault(path, ())

    def is_outdated(self, *, is_idle: bool) -> bool:
        try:
            known = self.versions.copy().items()
            changes = (_version(os.stat(path)) != then if then else os.path.exists(path) for path, then in known)
            return self._has_missed_some or self._has_too_many or any(changes)
        except OSError:
            return True


guard = FilesRead()


class _Open(WrappedCall):
    def __call__(self, path: Any, flags: int, *arguments: Any, **options: Any) -> Any:
        descriptor = None
        try:
            return (descriptor := self.function(path, flags, *arguments, **options))
        finally:
            if not (flags & (os.O_ACCMODE | os.O_PATH | os.O_DIRECTORY) or options.get("dir_fd") is not None):
                guard.note(path, descriptor, is_by_the_os=True)


def _reader() -> str:
    others = (name for name, called in callers() if (top_of(name), called) != ("treefold", "__call__"))  # no wrappers
    modules = (name for name in others if name not in _OPENERS and top_of(name) not in sys.stdlib_module_names)
    return next(modules, "")


def _version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
