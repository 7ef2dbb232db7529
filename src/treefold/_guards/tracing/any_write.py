"""In a tracer: tells which system calls would change any file but a library's cache."""

import contextlib
import mmap
import os
import stat
from collections.abc import Collection, Sequence

from treefold._guards.tracing.damage import WRITES, descriptor_in, entry_in, made_by
from treefold._guards.tracing.system_calls import flags_of_an_open, path_in, path_of, width_of_a_path
from treefold._libraries.cache_folders import cache_starts, is_a_folder_for_caches, is_in_a_cache


class AnyWrite:
    """Compilers need temporary files, so code may make new entries in a temporary folder, if it removes them again."""

    def __init__(self, thread: int, variables: dict[str, str], temp_folders: list[str], logs: Collection[str]) -> None:
        def real(path: str) -> str:
            return path and os.path.realpath(os.path.join(f"/proc/{thread}/cwd", path))

        self.thread, self._temp_folders = thread, {*map(real, temp_folders)}
        self._free_starts = (
            "/proc/",
            "/sys/",
            *cache_starts({k: real(v) for k, v in variables.items()}, self._temp_folders),
        )
        self._logs = {path_of(thread, 1), path_of(thread, 2), *map(real, logs)}
        self._temporary: set[str] = set()
        self._first_refused = ""

    def refuses(self, thread: int, call: str, arguments: Sequence[int]) -> bool:
        for path in self.changed_by(thread, call, arguments):
            if os.path.dirname(path) in self._temp_folders and not os.path.lexists(path):
                self._temporary.add(f"{path}/")
            else:
                self._first_refused = self._first_refused or path
                return True
        return False

    def refusals(self) -> list[tuple[str, bool]]:
        left = (each[:-1] for each in self._temporary if os.path.lexists(each[:-1]))
        return [(path, True)] if (path := self._first_refused or min(left, default="")) else []

    def changed_by(self, thread: int, call: str, arguments: Sequence[int]) -> list[str]:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The call will fail too.
            paths = [path for path in targets_of(thread, call, arguments) if self._holds_data(path)]
            return [
                it for it in paths if not (call.startswith("mkdir") and is_a_folder_for_caches(it, self._free_starts))
            ]
        return []

    def _holds_data(self, path: str) -> bool:
        if (
            not path.startswith("/")
            or path in self._logs
            or is_in_a_cache(path, (*self._free_starts, *self._temporary))
        ):
            return False
        try:
            return not stat.S_ISCHR(os.lstat(path).st_mode)
        except OSError:
            return not path.endswith(" (deleted)")


def targets_of(thread: int, call: str, arguments: Sequence[int]) -> list[str]:
    """The real paths that the call would make, change or remove."""
    width = width_of_a_path(call)
    if call.startswith(("open", "creat", "truncate")):
        flags = os.O_TRUNC if call == "truncate" else flags_of_an_open(thread, call, arguments)
        if not flags & (os.O_ACCMODE | os.O_TRUNC | os.O_CREAT) or flags & (os.O_PATH | os.O_DIRECTORY):
            return []
        if os.path.exists(path := os.path.realpath(path_in(thread, arguments[:width]) or "/")):
            # SQLite opens for writing too what it only reads.
            return [path] if flags & (os.O_WRONLY | os.O_TRUNC | os.O_APPEND) and not flags & os.O_EXCL else []
        return [path] if flags & os.O_CREAT else []
    if call.startswith(("unlink", "rmdir")):
        return [entry_in(thread, arguments[:width])]
    if call.startswith("rename"):
        return [entry_in(thread, arguments[:width]), entry_in(thread, arguments[width : 2 * width])]
    if call.startswith(("mkdir", "link", "symlink")):
        return [] if os.path.lexists(path := made_by(thread, call, arguments)) else [path]
    is_a_shared_map = call == "mmap" and arguments[2] & mmap.PROT_WRITE and arguments[3] & mmap.MAP_SHARED
    if is_a_shared_map or call in WRITES or call in ("ftruncate", "fallocate"):
        return [path_of(thread, descriptor_in(call, arguments))]
    return []
