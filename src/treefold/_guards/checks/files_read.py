"""A library may keep what a file held. So a worker serves no later call once a file that it has read has changed."""

import contextlib
import os
import stat
import sys
import tempfile
import weakref
from typing import Any

from treefold._python.frames import callers
from treefold._shipping.loading.guard import Guard
from treefold._shipping.pack.packages import top_of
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
        self._has_missed_some = False

    @property
    def _has_too_many(self) -> bool:
        return len(self.versions) >= _MOST_FILES and not self.builders

    def note(self, file: Any, descriptor: int) -> None:
        self._has_missed_some |= self._has_too_many
        if not (isinstance(file, int) or self._has_missed_some):
            with contextlib.suppress(OSError):
                path = os.path.abspath(os.fsdecode(file))
                is_new = path not in self.versions and not path.startswith(("/proc/", "/sys/", f"{tempfile.tempdir}/"))
                if is_new and stat.S_ISREG((status := os.fstat(descriptor)).st_mode) and not _is_our_own_read():
                    self.versions[path] = _version(status)

    def is_outdated(self, *, is_idle: bool) -> bool:
        try:
            changes = (_version(os.stat(path)) != then for path, then in self.versions.copy().items())
            return self._has_missed_some or self._has_too_many or any(changes)
        except OSError:
            return True


guard = FilesRead()


def _is_our_own_read() -> bool:
    modules = (name for name, _ in callers() if name not in _OPENERS and top_of(name) not in sys.stdlib_module_names)
    return next(modules, "").startswith(_LOOKS_AGAIN)


def _version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
