"""A live value has no digest. So it may be built again only from the files that its first build has read."""

import ast
import contextlib
import importlib.machinery
import importlib.metadata
import importlib.util
import os
import sys
import tempfile
import threading
import warnings
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from treefold._engine.core import ranges
from treefold._engine.core.tree import Span
from treefold._errors import InputChanged, JobError
from treefold._guards.tracing import tracing, write_guard
from treefold._guards.tracing.opened_files import (
    LISTED,
    LOOKED_AT,
    REWRITTEN,
    SERVERS,
    UNSEEN,
    WRITTEN,
    OpenedFiles,
    path_of_key,
    what_shows,
)
from treefold._libraries.cache_folders import cache_starts, is_in_a_cache
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import Check, Guard
from treefold._shipping.loading.other_files import unnoticed
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.recipe_questions import FileState, FirstBuilt, FirstStates, OpenedAtFirst
from treefold._system.durable_files import STAGING
from treefold._system.file_stamps import digest_at, is_in_memory, times_at, times_of
from treefold._system.interpreter import software_folders
from treefold._system.lifetimes import Lifetime
from treefold._system.machine import installs

MOST_DIGESTED_BYTES = 256 << 20
"""A larger file has to keep its times."""


class RecipesFiles(Guard):
    """It watches `setup` and the items, but no library's import, which makes a great many calls."""

    lifetime = Lifetime.JOB

    def __init__(self, name: str, ignored: IgnoredFiles, ask: Ask) -> None:
        self._name, self._ignored, self._ask, self._pid = name, ignored, ask, os.getpid()
        self._states: dict[tuple[str, str], FileState] = {}
        self._opened: dict[str, str] = {}
        self._compared: ranges.Ranges = []
        """The items whose first build's files it has found unchanged. A rebuild's tasks may be far shorter."""
        self._watched: threading.Thread | None = None

    def setting_up(self) -> Check:
        return self.mapping()

    @around_users_code
    def mapping(self) -> Iterator[None]:
        self.begin()
        try:
            yield
        finally:
            self.end()

    def watches_libraries(self) -> bool:
        return self._watched is threading.current_thread() and os.getpid() == self._pid

    @around_users_code
    def importing_a_library(self) -> Iterator[None]:
        if is_watched := self.watches_libraries():
            self.end()
        try:
            yield
        finally:
            if is_watched:
                self.begin()

    def check(self, span: Span) -> dict[str, int]:
        """Once these items have been built. Gives the sizes of the files that they have written in place."""
        with unnoticed():
            path = self._compare(span, opened := self._inputs(self.take()))
            sizes = {it: os.path.getsize(it) for it, how in opened.items() if how == REWRITTEN and os.path.isfile(it)}
        if path.startswith(SERVERS):
            raise InputChanged(
                f"values of {self._name} have to be built again, and their build asks a server, whose answers nothing "
                f'can compare. If those do not change, pass ignore_files=["{path}"].'
            )
        if path:
            raise InputChanged(
                f"values of {self._name} have to be built again, and {path} is not as it was when they were first "
                "built. Keep the files that they are built from until you release them. If this one does not "
                "affect them, list it in ignore_files=."
            )
        return sizes

    def take(self) -> dict[str, str]:
        opened, self._opened = self._opened, {}
        return opened

    def states_of(self, opened: dict[str, str]) -> dict[str, FileState]:
        """A look at a file and an open of it have one key, since one that was missing may have come."""
        with unnoticed():
            read = {key: how for key, how in self._inputs(opened).items() if how not in (WRITTEN, REWRITTEN)}
            return {key.removeprefix(LOOKED_AT): self._state(key, how) for key, how in read.items()}

    def _inputs(self, opened: dict[str, str]) -> dict[str, str]:
        if why := opened.get(UNSEEN):
            raise self._unseen(why)
        opened = _with_sources(opened)
        covered = {LOOKED_AT + path for path in opened}  # A file that it has opened is judged by its content.
        return {key: opened[key] for key in opened.keys() - covered if self._counts(path_of_key(key))}

    def begin(self) -> None:
        workers_own = os.path.dirname(tempfile.gettempdir())
        with unnoticed():  # Imports list the script's folder, which is no input. These fill their caches first.
            importlib.machinery.PathFinder.find_spec("-")
            next(iter(importlib.metadata.distributions(name="-")), None)
            installs(entry or "." for entry in sys.path)
        try:
            passed_over = "/proc/", "/sys/", *software_folders(), *cache_starts(*write_guard.cache_places())
            tracing.ask("note_reads", OpenedFiles(passed_over, f"{workers_own}/"))
        except OSError as error:
            raise self._unseen(str(error)) from None
        self._watched = threading.current_thread()

    def end(self) -> None:
        was_watched, self._watched = self._watched, None
        while was_watched and os.getpid() == self._pid and (batch := tracing.ask("take_reads")):
            self._opened = dict(batch) | self._opened

    def _counts(self, path: str) -> bool:
        is_installed = "/site-packages/" in f"{path}/"
        return not (is_installed or STAGING in path or is_in_a_cache(path, ()) or self._ignored.matches(path))

    def _compare(self, span: Span, opened: dict[str, str]) -> str:
        """The first that has changed of these paths, and of those that the first build of these items found."""
        found = {key: self._state(key, how) for key, how in opened.items() if how not in (WRITTEN, REWRITTEN)}
        for path in opened.keys() - found.keys():
            found[path] = self._now(path)._replace(is_written=True, is_rewritten=opened[path] == REWRITTEN)
        if not (first_built := self._ask(FirstBuilt())):
            if (files := tuple(sorted(found.items()))) and self._ask(OpenedAtFirst(span, files)) != span:
                self._ask(OpenedAtFirst(None, files))
            return ""
        began_ns, has_files = first_built
        among = tuple(map(path_of_key, opened)) if ranges.contains(self._compared, span) else None
        first, together = self._ask(FirstStates(span, tuple(found), among)) if has_files else ({}, [])
        self._compared = ranges.union(self._compared, together)  # After a difference, the builder builds no more.
        inputs = {key for key, state in first.items() if not state.is_written} | found.keys()
        for key in sorted(each for each in inputs if opened.get(each) not in (WRITTEN, REWRITTEN)):
            now, path = found.get(key) or self._now(key), path_of_key(key)
            if path.startswith(SERVERS):
                return path
            if then := first.get(key):
                is_same = now.is_like(then)
            elif key.startswith(LOOKED_AT) and (path.endswith(".py") or not os.path.isfile(path)):
                continue
            else:  # A cache may have spared the first build this read.
                times = now.times if key == path else times_at(path)
                is_same = bool(times) and int(times.split()[-1]) < began_ns
            if not is_same:
                return path
        return ""

    def _now(self, key: str) -> FileState:
        return self._state(key, what_shows(key) if key.startswith((LOOKED_AT, LISTED)) else times_at(key))

    def _state(self, path: str, times: str) -> FileState:
        if path.startswith((LOOKED_AT, LISTED)):  # Imports and tracebacks look at sources that they do not use.
            return FileState(str(bool(times)) if path.endswith(".py") else times, "")
        if (path, times) not in self._states:
            is_small = times and (int(times.split()[0]) <= MOST_DIGESTED_BYTES or _is_in_memory(path))
            digest = digest_at(path, lambda status: times_of(status) == times) if is_small else ""
            self._states[path, times] = FileState(times, (digest and _meaning_of(path, times)) or digest)
        return self._states[path, times]

    def _unseen(self, why: str) -> JobError:
        return JobError(f"{self._name} cannot be live here, since the files that it reads cannot be seen: {why}")


def _with_sources(opened: dict[str, str]) -> dict[str, str]:
    """A loader that finds a source's bytecode does not open the source."""
    sources = {}
    for path in (each for each, how in opened.items() if each.endswith(".pyc") and each[0] == "/" and how != WRITTEN):
        with contextlib.suppress(ValueError):
            source = importlib.util.source_from_cache(path)
            sources[source] = times_at(source)
    return sources | opened


def _meaning_of(path: str, times: str) -> str:
    """A digest of a source that leaves out its comments."""
    if path.endswith(".py"):
        with contextlib.suppress(OSError, SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
            tree = ast.dump(ast.parse(Path(path).read_bytes()))
            return blake3(tree.encode()).hexdigest(16) if times_at(path) == times else ""
    return ""


def has_one_shrunk(sizes: dict[str, int]) -> bool:
    """As when a node has died in another build of the same value."""
    with unnoticed():
        return any(os.path.isfile(path) and os.path.getsize(path) < size for path, size in sizes.items())


def _is_in_memory(path: str) -> bool:
    """Then its times may not show a write."""
    try:
        return is_in_memory(os.stat(path))
    except OSError:
        return False
