"""A library may keep what a file held. So a worker serves no later call once a file that it has read has changed."""

import contextlib
import os
import stat
import sys
import tempfile
from typing import Any

from treefold._python.frames import callers
from treefold._shipping.pack.packages import top_of

_MOST_FILES = 10_000
"""A worker that has read so many counts as outdated."""
_OPENERS = (__name__, "treefold._guards.open_files.files")
_LOOKS_AGAIN = ("treefold._shipping.pack.", "treefold._system.", "treefold._worker.")
_versions: dict[str, tuple[int, ...]] = {}


def note(file: Any, descriptor: int) -> None:
    if not isinstance(file, int) and len(_versions) < _MOST_FILES:
        with contextlib.suppress(OSError):
            path = os.path.abspath(os.fsdecode(file))
            is_new = path not in _versions and not path.startswith(("/proc/", "/sys/", f"{tempfile.tempdir}/"))
            if is_new and stat.S_ISREG((status := os.fstat(descriptor)).st_mode) and not _is_our_own_read():
                _versions[path] = _version(status)


def have_changed() -> bool:
    try:
        changes = (_version(os.stat(path)) != then for path, then in _versions.copy().items())
        return len(_versions) >= _MOST_FILES or any(changes)
    except OSError:
        return True


def _is_our_own_read() -> bool:
    modules = (name for name, _ in callers() if name not in _OPENERS and top_of(name) not in sys.stdlib_module_names)
    return next(modules, "").startswith(_LOOKS_AGAIN)


def _version(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
