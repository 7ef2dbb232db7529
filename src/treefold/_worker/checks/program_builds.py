"""The programs that `fn` starts. A call computes with one build of each: the first that a worker tells of."""

import contextlib
import functools
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from typing import Any

from treefold._pack.packages import is_library_module, top_of
from treefold._pack.working_folder import find
from treefold._python.frames import callers
from treefold._system.file_stamps import opened
from treefold._worker.checks.unseen_looks import version_of

_SYSTEMS_TOOLS = ("/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/")
_CLOCK_TICK_S = 0.02
_words: set[tuple[str, str, bool]] = set()
"""Since the last look, each with the path that was searched and whether a library started it."""


def note(words: Iterable[str], folder: str, search_path: str) -> None:
    """Any word of a command may be a program, as in `mpirun -n 4 solver`."""
    others = (name for name, _ in callers() if top_of(name) not in sys.stdlib_module_names)
    is_a_librarys = is_library_module(next((name for name in others if top_of(name) != "treefold"), None))
    for word in words:
        _words.add((os.path.normpath(os.path.join(folder, word)) if "/" in word else word, search_path, is_a_librarys))


class ProgramBuilds:
    """One job's."""

    def __init__(self, ask: Callable[..., tuple[Any, Any]]) -> None:
        self._ask, self._agreed = ask, set[tuple[str, bytes]]()

    def difference(self) -> str:
        for name, path in sorted(_take()):
            with contextlib.suppress(OSError):
                changed_at = os.stat(path).st_ctime
                if (digest := _digest(path, version_of(path), changed_at)) and (name, digest) not in self._agreed:
                    # Items may write or compile their own, so one that is younger than the call binds no other.
                    if self._ask("first_program", name, digest, changed_at < self._began_at)[0] != digest:
                        return f"the program {name} is another there than the job began with"
                    self._agreed.add((name, digest))
        return ""

    @functools.cached_property
    def _began_at(self) -> float:
        """By this machine's clock, and never too late."""
        now = time.time()
        age_s: float = self._ask("age", f"{os.getpid()} {now}")[0]
        return now - age_s - _CLOCK_TICK_S


def _take() -> set[tuple[str, str]]:
    """Each program's names and its path. A bare name counts unless the item has chosen where to search."""
    found = set[tuple[str, str]]()
    while _words:
        word, search_path, is_a_librarys = _words.pop()
        with contextlib.suppress(ValueError):
            path = shutil.which(word, path=search_path) or ""
            if path.startswith("/") and not _is_spared(path, is_a_librarys):
                is_usual = search_path == os.pathsep.join(os.get_exec_path())
                found |= {(path, path), (word if is_usual else path, path)}
    return found


def _is_spared(path: str, is_a_librarys: bool) -> bool:
    """Libraries ask the system's tools about the machine. Python is compared by its version."""
    spared = f"{tempfile.gettempdir()}/", *(_SYSTEMS_TOOLS if is_a_librarys else ())
    return path.startswith(spared) or os.path.realpath(path) == os.path.realpath(sys.executable)


@functools.lru_cache(maxsize=256)
def _digest(path: str, *version: object) -> bytes:
    """Nothing for data that only has the mode of a program."""
    with opened(os.fsencode(path)) as file:
        is_a_program = os.pread(file, 4, 0).startswith((b"#!", b"\x7fELF"))
    return (is_a_program and find(path, "digest").detail) or b""
