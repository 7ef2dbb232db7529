"""The part of a worker's time in tasks that is no math, for the job's report."""

import secrets
import threading
import time
from collections import defaultdict
from collections.abc import Iterator

from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import Guard, Task
from treefold._shipping.pack.fills import Overhead
from treefold._system.lifetimes import Lifetime

BUILDING, CHECKING = "building", "checking"
_LEAST_TOLD_S, _GROWTH = 0.01, 1.05
"""So a job of any length sends few notes."""
_SLOW_S = 0.1


class _OfAJob:
    def __init__(self, job: str) -> None:
        self.job, self.token = job, secrets.token_bytes(8)
        self.seconds, self.told_s = dict.fromkeys((BUILDING, CHECKING), 0.0), 0.0
        self.of_functions = defaultdict[str, float](float)


class Overheads(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self._own = _OfAJob("")
        self._thread, self._kind, self._since = 0, "", 0.0

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        if task.order.job != self._own.job:
            self._own = _OfAJob(task.order.job)
        yield

    @around_users_code
    def computing(self, task: Task) -> Iterator[None]:
        """The time to load a job is none of its tasks'."""
        self._thread = threading.get_ident()
        try:
            yield
        finally:
            self._thread = 0

    @around_users_code
    def timing(self, kind: str, function: str = "") -> Iterator[None]:
        """But for what is timed within it."""
        if self._thread != threading.get_ident():
            yield
            return
        outer, began = self._turn_to(kind), self._since
        try:
            yield
        finally:
            self._turn_to(outer)
            self._own.of_functions[function] += self._since - began

    def _turn_to(self, kind: str) -> str:
        now, before = time.perf_counter(), self._kind
        if before:
            self._own.seconds[before] += now - self._since
        self._kind, self._since = kind, now
        return before

    def take_news(self) -> tuple[bytes, ...]:
        own = self._own
        total_s = sum(own.seconds.values())
        if total_s < _GROWTH * own.told_s + _LEAST_TOLD_S:
            return ()
        own.told_s = total_s
        slow = tuple(name for name, seconds in own.of_functions.items() if name and seconds >= _SLOW_S)
        return (Overhead(own.token, own.seconds[BUILDING], own.seconds[CHECKING], slow).encode(),)


guard = Overheads()
