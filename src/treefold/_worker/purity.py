"""`fn` may change what it captures, if no item's value depends on that. This decides when to test it.

A test never maps an item that another worker may be running. So during the job a worker tests only its own items, and
it reports each change to the driver, which has other items tested when the job is done.
"""

import contextlib
import pickle
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from treefold._core import ranges
from treefold._core.tree import Span, length
from treefold._errors import ImpureFunction
from treefold._fold.compare import Summary, summarize
from treefold._fold.fold import Hold
from treefold._fold.objects import ATOMS
from treefold._ship.requests import Change
from treefold._ship.variables import Mark, quoted
from treefold._worker import generators
from treefold._worker.loaded import Ask, LoadedJob
from treefold._worker.replays import SEED_FROM_THE_ITEM, Replayer, impure, summarize_each, tries
from treefold._worker.watch import Watch

_TESTS_S, _TESTS_SHARE = 1.0, 0.05
"""Tests may add so many seconds to a job, or this share of its time."""
_FEWEST_AUDITED_CALLS = 3
_SMALL_SHARE = 0.25
_Observers = dict[int, Callable[[Any], object]]


class Guard:
    """Maps spans so that their values cannot follow the schedule unnoticed."""

    def __init__(self, replayer: Replayer, ask: Ask) -> None:
        self._replayer, self._ask = replayer, ask
        self._name = secrets.token_bytes(8)
        self._reported: set[str] = set()
        self._spent_s = self._item_s = 0.0
        self._restores = self._restores_slowly = self._fills_a_cache = False
        self._first_changes: list[dict[str, Mark]] = []
        self._on_changed_state = self._drawing = 0
        """How many items it has mapped on state that had changed, and how many spans with unseeded draws."""
        self._begin()

    def _begin(self) -> None:
        self.job = self._replayer.load()
        self._watch = Watch(self.job) if self.job.manifest.check_fn else None
        self._mapped: ranges.Ranges = []

    def _enter(self, span: Span | None = None) -> None:
        """Make the job's state the process's. An item is never mapped twice on one copy of it."""
        is_changed = bool(span and self._restores and self._watch and self._watch.changed)
        if is_changed or self.job.has_lost_its_setup or (span and ranges.intersect([span], self._mapped)):
            began = time.perf_counter()
            self._replayer.discard(self.job)
            del self.job, self._watch
            self._begin()
            self._restores_slowly |= is_changed and time.perf_counter() - began > _SMALL_SHARE * self._item_s
        self.job.enter()

    def fold(self, span: Span, page: memoryview | None, observers: _Observers, hold: Hold) -> dict[Span, Any]:
        """See `Folder.fold_until_stopped`."""
        self._enter(span)
        if self._watch is None:
            return self._fold(span, page, observers, hold)
        watch, last, kept = self._watch, (span[1] - 1, span[1]), list[Summary]()
        was_unchanged, on_changed_state = not watch.changed, self._on_changed_state
        if not was_unchanged and self._is_due(watch, length(span)):
            observers.setdefault(last[0], lambda value: kept.append(summarize(value)))
        generators.begin_span()
        began = time.perf_counter()
        values = self._fold(span, page, observers, hold)
        if (reached := max(values)[1]) < span[1]:
            span, self._on_changed_state = (span[0], reached), on_changed_state  # a test is still due
        item_s = (time.perf_counter() - began) / length(span)
        self._item_s = item_s if was_unchanged else self._item_s
        draws, new = generators.unseeded_draws(length(span)), watch.look(length(span))
        # A cache that has proved slow to fill and quick to use is not filled once more for a test.
        is_cached = self._fills_a_cache and item_s < _SMALL_SHARE * self._item_s
        with self._testing():
            if draws:
                self._test_draws(draws, length(span), page, values)
            if kept and not is_cached and self._replayer.differs(kept[0], lambda job: summarize(job.fold(last, page))):
                raise impure(watch.changed, _generators_in(watch.changed))
        if new and was_unchanged:
            self._decide_on_restoring(new)
        self._report(new, span[0])
        return values

    def _fold(self, span: Span, page: memoryview | None, observers: _Observers, hold: Hold) -> dict[Span, Any]:
        def fold(items: Sequence[Any]) -> dict[Span, Any]:
            if self._watch:
                self._watch.before_first_item()
            return self.job.folder.fold_until_stopped(items, span[0], observers, hold)

        before, self._mapped = self._mapped, ranges.union(self._mapped, [span])
        values: dict[Span, Any] = self.job.with_items(span, page, fold)
        if span not in values:
            self._mapped = ranges.union(before, values)
        return values

    def merge(self, merge: Callable[[LoadedJob], Any]) -> Any:
        """If `op` has changed something, one worker tests whether a merge gives the same value twice in a row."""
        self._enter()
        value = merge(self.job)
        is_plain_sum = self.job.folder.op_name and type(value) in ATOMS
        if self._watch and not is_plain_sum and (new := self._watch.look(1)):
            self._report(new, 0)
            with self._testing():
                once = self._claim("merge", min(new)) and self._replayer.run(lambda job: summarize(merge(job)))
                if once and self._replayer.differs(once, lambda job: summarize([merge(job), merge(job)][1])):
                    raise impure(new, _generators_in(new))
        return value

    def _is_due(self, watch: Watch, items: int) -> bool:
        """One worker tests the 1st, 2nd, 4th, ... item that it maps on changed state, or the last of the same span."""
        before, self._on_changed_state = self._on_changed_state, self._on_changed_state + items
        is_doubled = before.bit_length() < self._on_changed_state.bit_length()
        return is_doubled and (not before or self._can_afford(1)) and self._claim("repeat", min(watch.changed))

    def _decide_on_restoring(self, change: dict[str, Mark]) -> None:
        # Two items that build the same thing fill a cache, and restoring would have every item build it.
        self._fills_a_cache |= change in self._first_changes and all(mark.size > 0 for mark in change.values())
        self._first_changes.append(change)
        is_long = self._item_s > self._allowance_s()
        self._restores = is_long and not (_generators_in(change) or self._fills_a_cache or self._restores_slowly)

    def _report(self, new: dict[str, Mark], start: int) -> None:
        if not (new := {name: mark for name, mark in new.items() if name not in self._reported}):
            return
        self._reported.update(new)
        manifest, drawn = self.job.manifest, _generators_in(new)
        is_alone = manifest.item_count < 2 * manifest.workers  # so there may be no test during the job
        share = 1 if is_alone else _SMALL_SHARE
        is_audited = bool(drawn and is_alone) or _FEWEST_AUDITED_CALLS * self._item_s <= share * self._allowance_s()
        is_untested = self._restores or (is_alone and not is_audited)
        shown = [name for name, mark in new.items() if mark.is_container or is_untested]
        change = Change(sorted(new), drawn, start, max(self._item_s, 1e-6))
        self._ask("changed", change.names, is_audited, _warning(shown, is_untested), note=pickle.dumps(change))

    def _test_draws(
        self, draws: generators.Draws, items: int, page: memoryview | None, values: dict[Span, Any]
    ) -> None:
        """Libraries draw for their own purposes, as `SVC.fit` does, so only a changed value is an error."""
        before, self._drawing = self._drawing, self._drawing + 1
        if before & self._drawing or (before and not self._can_afford(items)) or not self._claim("draws"):
            return
        actual, is_unseeded = summarize_each(values.items()), not draws.was_ever_seeded
        for seed in tries() if is_unseeded and not before else [before]:
            if self._replayer.differs(
                actual,
                lambda job: summarize_each((span, job.fold(span, page)) for span in values),
                seed,
                if_it_raises=is_unseeded,
            ):
                raise ImpureFunction(
                    f"fn or op draws from the global generator of `{draws.generator}`. {SEED_FROM_THE_ITEM}"
                )

    @contextlib.contextmanager
    def _testing(self) -> Iterator[None]:
        began = time.perf_counter()
        try:
            yield
        finally:
            self._spent_s += time.perf_counter() - began
            self.job.enter()

    def _claim(self, *task: str) -> bool:
        """Whether this worker is the first of the job's to ask for that task."""
        return bool(self._ask("first", *task, note=self._name)[0] == self._name)

    def _allowance_s(self) -> float:
        manifest = self.job.manifest
        return max(_TESTS_S, _TESTS_SHARE * self._item_s * manifest.item_count / manifest.workers)

    def _can_afford(self, items: int) -> bool:
        return self._spent_s + items * self._item_s <= self._allowance_s()


def _generators_in(changed: dict[str, Mark]) -> list[str]:
    return [name for name, mark in changed.items() if mark.holds_a_generator]


def _warning(names: list[str], is_untested: bool) -> str:
    untested = " Items take too long to test whether that matters, so each starts from the caller's value."
    return bool(names) * (
        f"fn changed {quoted(names)} in a worker, and the change does not come back to the caller."
        f"{untested * is_untested} If it is work space or a memo, list it in scratch=."
    )
