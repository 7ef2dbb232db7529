"""A loop runs a cached call or `setup` once, and every worker runs it again. That must not destroy what items wrote.

The tracer follows such a *set-up*. If it makes or destroys any path, the worker's later writes are watched too. The
job is refused once a path has been set up twice, destroyed by a set-up, and written to by an item, in whatever order,
so the schedule does not decide. What the items of an earlier call wrote is kept from being destroyed at all.
"""

import contextlib
import math
import os
import secrets
import stat
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from typing import Any, NoReturn

from treefold._pack.manifest import Manifest
from treefold._python.contexts import around_users_code
from treefold._supervision.tempfolder import RECORD
from treefold._system.file_changes import MADE, WRITTEN, Writer
from treefold._system.file_stamps import disk_of
from treefold._tracing import tracing, write_guard
from treefold._tracing.opened_to_write import Before, OpenedToWrite
from treefold._tracing.set_up import SetUp, with_its_folders
from treefold._worker.checks.looks import Looks

_FIRST_FOLLOWED, _FOLLOW_EVERY_S = 16, 0.05
"""To follow a call takes far longer than a memo's entry does. These limit it while a function touches no file."""
_REMEDY = (
    "It runs again in each worker and call, where a loop runs it once. Prepare the output before the job, and let "
    "items only add to it. If it may be lost, list it in ignore_files=."
)


class WatchedWrites:
    """The files that this worker has opened for writing, once `start` has been called. That holds for good."""

    def __init__(self) -> None:
        self.is_on, self._taken = False, dict[str, Before]()

    def start(self) -> None:
        if not self.is_on:
            with contextlib.suppress(OSError):  # The system allows no tracer.
                tracing.watch()
                tracing.ask("note_writes", OpenedToWrite())
                self.is_on = True

    def take(self) -> dict[str, Before]:
        taken, self._taken = self._taken, {}
        return _take_changes(None) | taken if self.is_on else {}

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        before = self.take()
        try:
            yield
        finally:
            self.take()
            self._taken = before


watched_writes = WatchedWrites()


class SetUps:
    def __init__(
        self, manifest: Manifest, ask: Any, items: Callable[[], range], refuse: Callable[[str], NoReturn]
    ) -> None:
        self._manifest, self._ask, self._items, self._refuse = manifest, ask, items, refuse
        self._token, self._one_at_a_time = secrets.token_hex(8), threading.Lock()
        self._followed, self._next_at = Counter[str](), dict[str, float]()
        self._with_files: set[str] = set()
        self.paths: dict[str, tuple[str, str]] = {}
        """Those that a set-up has changed, and no item here has written to. Each has the function and its disk."""

    def begin_another_copy(self) -> None:
        """Of the job's state. Its set-ups run again."""
        self._token = secrets.token_hex(8)

    def is_due(self, function: str) -> bool:
        return function in self._with_files or time.monotonic() >= self._next_at.get(function, 0.0)

    @around_users_code
    def following(self, function: str) -> Iterator[None]:
        """`function` is empty for `setup`. Calls within it, or beside it in other threads, count as its own."""
        with contextlib.ExitStack() as stack:
            if self._one_at_a_time.acquire(blocking=False):
                stack.callback(self._one_at_a_time.release)
                stack.enter_context(watched_writes.paused())
                if key := self._begin(function):
                    stack.callback(self._end, function, key)
                    stack.enter_context(tracing.starting_a_traced_program())
            yield

    def note_writes(self, written: Collection[str], unfinished: Collection[str]) -> None:
        """Those of items."""
        news = defaultdict(list)
        for path in self.paths.keys() & (each for file in (*written, *unfinished) for each in with_its_folders(file)):
            if path not in unfinished and _is_empty(path):  # as a lock's file is
                continue
            function, disk = self.paths.pop(path)
            news[function].append((path, disk, WRITTEN))
        for function, its_news in news.items():
            self._tell(function, its_news)

    def _begin(self, function: str) -> bytes:
        """Gives nothing if stricter rules hold already, as in an import, or the system allows no tracer."""
        earlier = self._ask("set_up_earlier", function)[0] if function in self._manifest.kept_outputs else {}
        earlier = {path: how for path, how in earlier.items() if not self._manifest.ignored_files.matches(path)}
        private = [tempfile.gettempdir(), tempfile.gettempdir() + RECORD]
        orders = (key := os.urandom(8)), SetUp, *write_guard.cache_places(), private
        try:
            return key if tracing.ask("follow", orders, earlier) else b""
        except OSError:
            self._next_at[function] = math.inf
            return b""

    def _end(self, function: str, key: bytes) -> None:
        changes = _take_changes(key)
        changes = {path: how for path, how in changes.items() if not self._manifest.ignored_files.matches(path)}
        for path, _ in tracing.ask("end_guard", key, [], None):
            self._refuse(
                f"{path} has the output of an earlier call, and {_named(function)} would destroy it. {_REMEDY} "
                "Or remove it first."
            )
        self._followed[function] += 1
        if self._followed[function] >= _FIRST_FOLLOWED:
            self._next_at[function] = time.monotonic() + _FOLLOW_EVERY_S
        if changes:
            self._with_files.add(function)
            with Looks.unnoticed():
                self._judge(function, changes)

    def _judge(self, function: str, changes: dict[str, tuple[int, float]]) -> None:
        news, removed, disks = [], {}, dict[int, str]()
        for path, (how, written_at) in changes.items():
            try:
                status = os.lstat(path)
            except (FileNotFoundError, NotADirectoryError):
                removed[path] = written_at
                if how & MADE or not os.path.isdir(folder := os.path.dirname(path)):  # It was the set-up's own.
                    continue
                status = os.stat(folder)
            disks[status.st_dev] = disk = disks.get(status.st_dev) or disk_of(status)
            news.append((path, disk, how))
            self.paths[path] = function, disk
        if news:
            watched_writes.start()
            self._tell(function, news)
        if any(removed.values()):  # The worker that wrote it may have had nothing to set up, and so is not watched.
            age_s = self._ask("age_of_a_set_up", function.rpartition(".")[2], secrets.token_hex(8))[0]
            if removed[newest := max(removed, key=removed.__getitem__)] > time.time() - age_s:
                self._refuse(f"{_named(function)} has removed {newest}, which items may have written. {_REMEDY}")

    def _tell(self, function: str, news: list[tuple[str, str, int]]) -> None:
        if path := self._ask("set_up", function, Writer(self._token, self._items()), news)[0]:
            self._refuse(
                f"two workers have emptied or replaced {path} in {_named(function)}, and items write there. {_REMEDY}"
            )


def _is_empty(path: str) -> bool:
    with contextlib.suppress(OSError):
        return stat.S_ISREG((status := os.stat(path)).st_mode) and not status.st_size
    return False


def _named(function: str) -> str:
    return f"the cached `{function}`" if function else "setup"


def _take_changes(key: bytes | None) -> dict[str, Any]:
    changes: dict[str, Any] = {}
    while batch := tracing.ask("take_changes", key):
        changes.update(batch)
    return changes
