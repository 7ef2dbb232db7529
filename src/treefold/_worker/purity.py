"""`fn` may change what it captures, if no item's value depends on that.

A worker only reports a change. When the job is done, one audit maps some items in order and then in reverse.
"""

import contextlib
import secrets
import time
from collections.abc import Callable, Sequence
from typing import Any

from treefold._core import ranges
from treefold._core.tree import Span, length
from treefold._errors import ImpureFunction
from treefold._fold.compare import Summary, differences, summarize
from treefold._ship.requests import Change
from treefold._ship.snapshot import digest_of
from treefold._ship.variables import Mark, quoted, take_marks
from treefold._worker import generators
from treefold._worker.importer import finder
from treefold._worker.loaded import Ask, LoadedJob

_LONG_ITEM_S, _PASS_S, _TRIES, _TRIES_S = 1.0, 0.1, 48, 0.4
_LOOKS_S, _LOOKS_SHARE = 0.05, 0.02
"""Looks may take so many seconds, and after that this share of the time."""


class Guard:
    def __init__(self, load: Callable[..., LoadedJob], ask: Ask) -> None:
        self._load, self._ask = load, ask
        self._reported: set[str] = set()
        self._began, self._spent_s = time.perf_counter(), 0.0
        self._begin()

    def _begin(self) -> None:
        self.job, self._marks = self._load(), dict[str, Mark]()
        self._mapped: ranges.Ranges = []
        self._files = [*map(digest_of, self.job.files)]
        self._is_stale, self._written = False, 0
        if self.job.manifest.check_fn:
            self.job.on_load = self._mark_new_variables
            self._mark_new_variables()

    def _mark_new_variables(self) -> None:
        self._marks = self._take() | self._marks

    def _take(self) -> dict[str, Mark]:
        return take_marks(self.job.variables(), self.job.roots["scratch"])

    def run(self, span: Span, work: Callable[[LoadedJob], Any], *, is_merge: bool) -> Any:
        """An item is never mapped twice on one copy of the state, nor after a long one that changed it."""
        has_lost_its_setup = self.job.roots["setup"] and finder.job is not self.job
        if has_lost_its_setup or (not is_merge and (self._is_stale or ranges.intersect([span], self._mapped))):
            self.job.close()
            self._begin()
        self.job.enter()
        if not self.job.manifest.check_fn:
            return work(self.job)
        self._mapped = self._mapped if is_merge else ranges.union(self._mapped, [span])
        states = {} if is_merge else generators.states()
        began, value = time.perf_counter(), work(self.job)
        change = Change([], False, span, max(time.perf_counter() - began, 1e-6) / length(span), 1 + is_merge)
        now = states and generators.states()
        for generator in (name for name in states if states[name] != now[name]):
            self._report(change._replace(names=[f"the global generator of `{generator}`"], is_random=True), [])
        written, self._written = self._written, sum(each.written_pages() for each in self.job.mappings)
        has_time = self._spent_s < _LOOKS_S + _LOOKS_SHARE * (time.perf_counter() - self._began)
        if has_time or self.job.files or written != self._written:
            self._look(change)
        return value

    def _look(self, change: Change) -> None:
        began, now = time.perf_counter(), self._take()
        self._spent_s += time.perf_counter() - began
        names = sorted(name for name in now | self._marks if now.get(name) != self._marks.get(name))
        if self._files != [*map(digest_of, self.job.files)]:
            raise ImpureFunction(f"fn or op wrote to {quoted(names)}, a memory map of a file. Open it inside fn.")
        is_random = any(now[name].is_a_generator for name in names if name in now)
        self._is_stale |= bool(names) and change.item_s > _LONG_ITEM_S and not is_random
        shown = [name for name in names if self._is_stale or (name in now and now[name].is_container)]
        self._report(change._replace(names=[k for k in names if k not in self._reported], is_random=is_random), shown)

    def _report(self, change: Change, shown: list[str]) -> None:
        if not self._reported.issuperset(change.names):
            self._reported.update(change.names)
            warning = f"fn changed {quoted(shown)} in a worker, and the change does not come back to the caller."
            warning += " Each item starts from the caller's value." * self._is_stale
            self._ask("changed", change, not self._is_stale, bool(shown) * f"{warning} List work space in scratch=.")


def audit(change: Change, count: int, load: Callable[..., LoadedJob]) -> None:
    def replay(indices: Sequence[int], seed: int = 0) -> Summary:
        """The items' values on a new copy of the caller's state. An exception proves nothing."""
        with contextlib.suppress(Exception), contextlib.closing(load(check_op=False)) as job:
            generators.seed_all(seed)
            values = {index: summarize(job.fold((index, index + change.width), None)) for index in indices}
            return {f"{index}:{path}": part for index, value in values.items() for path, part in value.items()}
        return {}

    most = min(max(count // 2, 4), max(int(_PASS_S / change.item_s), 2), count)
    start = min(change.span[0], count - most) // change.width * change.width
    indices = range(start, start + most - change.width + 1, change.width)
    expected, deadline = replay(indices), time.perf_counter() + _TRIES_S
    for seed in range(1, 1 + (_TRIES if change.is_random else 1)):
        order = [*indices[-1:]] * (seed - 1) + [*indices[::-1]]
        paths = differences(expected, again) if expected and (again := replay(order, seed)) else set()
        # What also differs between two equal runs, such as a timing, does not count.
        if paths and paths - differences(expected, replay(indices)):
            what = "draws from {}. Seed from the item" if change.is_random else "changes {}. Work on a copy"
            raise ImpureFunction(f"fn or op {what.format(quoted(change.names))}, or values would follow the schedule.")
        if time.perf_counter() > deadline:
            break
    generators.seed_all(secrets.randbits(32))
