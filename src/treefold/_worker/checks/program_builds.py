"""The programs that `fn` starts. A call computes with one build of each: the first that a worker tells of."""

import contextlib
import functools
import itertools
import os
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from typing import Any

from treefold._pack.packages import is_library_module, top_of
from treefold._python.frames import callers
from treefold._system.accounts import NameService
from treefold._system.file_stamps import digest_of_part, opened
from treefold._worker.checks.unseen_looks import version_of

_SYSTEMS_TOOLS = ("/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/")
_CLOCK_TICK_S = 0.02
_NUMBER = re.compile(r"[-+]?[\d.]+([eE][-+]?\d+)?")
python_scripts: set[str] = set()
"""The programs that this worker's Python runs, whose imports have yet to be compared."""
_words: set[tuple[str, str, bool]] = set()
"""Since the last look, each with the path that was searched and whether a library started it."""


def note(words: Iterable[str], folder: str, search_path: str) -> None:
    """Any word of a command but a number may be a program, as in `mpirun -n 4 solver`."""
    others = (name for name, _ in callers() if top_of(name) not in sys.stdlib_module_names)
    is_a_librarys = is_library_module(next((name for name in others if top_of(name) != "treefold"), None))
    for word in itertools.filterfalse(_NUMBER.fullmatch, words):
        _words.add((os.path.normpath(os.path.join(folder, word)) if "/" in word else word, search_path, is_a_librarys))


class ProgramBuilds:
    """One job's."""

    def __init__(self, ask: Callable[..., tuple[Any, Any]]) -> None:
        self._ask, self._agreed = ask, set[tuple[str, bytes]]()

    def difference(self) -> str:
        if not _words:
            return ""
        with NameService.unwatched():  # A checkpoint depends only on what the command itself looks at.
            return self._compare()

    def _compare(self) -> str:
        for name, path in sorted(_take()):
            with contextlib.suppress(OSError):
                changed_at = os.stat(path).st_ctime
                digest, is_for_this_python = _examine(path, version_of(path), changed_at)
                if is_for_this_python:
                    python_scripts.add(path)
                if digest and (name, digest) not in self._agreed:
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
def _examine(path: str, *version: object) -> tuple[bytes, bool]:
    """Its digest, or nothing for data that only has the mode of a program, and whether it names this worker's Python.

    That line is left out of the digest, since pip writes each environment's own path there.
    """
    with opened(os.fsencode(path)) as file:
        if not (line := os.pread(file, 256, 0).partition(b"\n")[0]).startswith((b"#!", b"\x7fELF")):
            return b"", False
        is_ours = os.fsdecode(line).rstrip(".0123456789") == f"#!{os.path.dirname(sys.executable)}/python"
        return digest_of_part(file, len(line) if is_ours else 0, os.fstat(file).st_size).encode(), is_ours
