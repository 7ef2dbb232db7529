"""In a tracer: a set-up that has run before may not overwrite a file that was written since its first job began."""

import contextlib
import mmap
import os
import re
from collections.abc import Sequence

from treefold._guards.tracing.damage import descriptor_in, place_of_a_write
from treefold._guards.tracing.system_calls import bytes_at, path_of

_MAPS = re.compile(r"^(\w+)-(\w+) rw.p (\w+) \S+ \d+ +(/[^\n]*)\n.*?^Anonymous: +(\d+)", re.MULTILINE | re.DOTALL)


class InPlace:
    def __init__(self, since: float, worker: int) -> None:
        self._worker = str(worker)
        self._since, self._is_others, self.mapped, self.refused = since, dict[str, bool](), set[str](), ""

    def may_be_anothers(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            is_written = (status := os.stat(path)).st_size > 0 and status.st_ctime > self._since
            is_written &= self._worker not in re.findall(r"\d+", path)
            return self._is_others.setdefault(path, is_written)
        return False

    def refuses(self, thread: int, call: str, arguments: Sequence[int], path: str) -> bool:
        """To add to a file, or to write the bytes that it has, is harmless. But SQLite's log changes its database."""
        if not self.may_be_anothers(database := path.removesuffix("-wal")) and (
            database == path or not self.may_be_anothers(path)
        ):
            return False
        if call == "mmap":  # The tracer makes it private, and the worker shared again.
            self.mapped.add(path)
            return False
        if database == path:
            if (at := place_of_a_write(thread, descriptor_in(call, arguments), call, arguments)) >= os.path.getsize(
                path
            ):
                return False
            with open(path, "rb") as file:
                if call in ("write", "pwrite") and (data := bytes_at(thread, *arguments[1:3])) == os.pread(
                    file.fileno(), len(data), at
                ):
                    return False
        self.refused = self.refused or database
        return True

    def makes_private(self, thread: int, arguments: Sequence[int]) -> bool:
        return (
            bool(arguments[2] & mmap.PROT_WRITE and arguments[3] & mmap.MAP_SHARED)
            and path_of(thread, arguments[4]) in self.mapped
        )

    def maps(self, thread: int) -> list[tuple[int, int, int, str]]:
        """Those that were made private, and so have harmed nothing if they have been written to."""
        with open(f"/proc/{thread}/smaps") as file:
            found = [each for each in _MAPS.findall(file.read()) if each[3] in self.mapped]
        maps = [(int(start, 16), int(stop, 16), int(offset, 16), path) for start, stop, offset, path, _ in found]
        written = (each for each, (*_, kb) in zip(maps, found, strict=True) if int(kb) and _differs(thread, *each))
        self.refused = self.refused or next(written, [""])[-1]
        return maps


def _differs(thread: int, start: int, stop: int, offset: int, path: str) -> bool:
    """Whether a page that the process has copied is unlike the file's."""
    size = mmap.PAGESIZE
    with open(f"/proc/{thread}/pagemap", "rb", buffering=0) as pagemap, open(path, "rb") as file:
        entries = memoryview(os.pread(pagemap.fileno(), (stop - start) // size * 8, start // size * 8)).cast("Q")
        copied = (at * size for at, entry in enumerate(entries) if entry >> 62 and not entry >> 61 & 1)
        return any(
            not bytes_at(thread, start + at, size).startswith(os.pread(file.fileno(), size, offset + at))
            for at in copied
        )
