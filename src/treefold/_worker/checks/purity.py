"""Ends a job in which `fn` or `op` changes anything that `scratch=` does not list.

It looks inside the task whose value it vouches for, so no fault can skip that.
"""

import os
import time
from collections.abc import Callable, Sequence
from typing import Any

from treefold._core import ranges
from treefold._core.form import Checking
from treefold._core.position import NO_ITEM
from treefold._core.tree import Span
from treefold._errors import ImpureFunction
from treefold._libraries.precision import precisions
from treefold._ops.fold import Hold
from treefold._pack.variables import quoted
from treefold._partials.plain_data import PlainData
from treefold._values.compare import digest
from treefold._worker.checks import generators
from treefold._worker.checks.cached_values import CachedValues
from treefold._worker.checks.left_variables import LeftVariables
from treefold._worker.checks.patches import refusing_patches
from treefold._worker.checks.precision import check_precision
from treefold._worker.checks.watch import Watch, Write
from treefold._worker.loading.environ import reads
from treefold._worker.loading.loaded import SHARED_MEMORY, LoadedJob
from treefold._worker.loading.repeated_calls import RepeatedCalls

_Observers = dict[int, Callable[[Any], object]]
_REMEDIES = {
    Write.GLOBAL: "To build a value once in each worker, return it from a function that has `@functools.cache`.",
    Write.DRAW: "Seed from the item, as in `rng = np.random.default_rng([seed, item])` or `np.random.seed(item)`.",
    Write.SPARSE: "scipy sorts a sparse matrix for some reads, so call its `sum_duplicates()` before the job.",
}


class PurityGuard:
    """Maps and merges on one copy of a job's state."""

    def __init__(self, load: Callable[[], LoadedJob], discard: Callable[[LoadedJob], None]) -> None:
        self._load, self._discard = load, discard
        self._check_s, self._has_mapped = 0.0, False
        self._begin()

    def _begin(self) -> None:
        self.job = job = self._load()
        self._watch, self._mapped, self._tried = Watch(job), list[Span](), list[Span]()
        is_listed = any(each is os.environ for each in job.roots["scratch"])
        self._variables = LeftVariables(is_checked=job.manifest.check_fn and not is_listed)
        if job.manifest.check_fn:
            job.folder.fn = self._variables.watching(generators.watching(job.folder.fn))

    def _enter(self, span: Span | None = None) -> None:
        """Make the job's state the process's. An item is never mapped twice on one copy of it."""
        is_repeated = span and any(ranges.intersect([span], items) for items in (self._mapped, self._tried))
        if self.job.has_lost_its_setup or is_repeated:
            self._discard(self.job)
            del self.job, self._watch
            self._begin()
        self.job.enter()
        reads.replaced.clear()
        self._check_s, CachedValues.current = 0.0, self._watch.cached

    def fold(self, span: Span, page: memoryview | None, observers: _Observers, hold: Hold) -> dict[Span, Any]:
        """See `Folder.fold_until_stopped`."""

        def fold(items: Sequence[Any]) -> dict[Span, Any]:
            self._watch.before_first_item()
            generators.begin_task(are_distinct=type(items) is range)
            digits = precisions(settings := self.job.manifest.settings)
            with refusing_patches(self.job), self._variables.in_force():
                values: dict[Span, Any] = self.job.folder.fold_until_stopped(items, span[0], observers, hold)
            if self.job.manifest.check_fn:
                check_precision(digits, precisions(settings), [*values.values()], self.job.roots["op"])
            return values

        self._enter(span)
        try:
            if self.job.manifest.check_fn and not self._has_mapped:  # The second item might undo the first's change.
                span, self._has_mapped = (span[0], span[0] + 1), True
            before, self._mapped = self._mapped, ranges.union(self._mapped, [span])
            values: dict[Span, Any] = self.job.with_items(span, page, fold)
            self._mapped = ranges.union(before, values)
            if writes := self._look(generators.unseeded_draws()):
                may_be_listed = any(_can_be_listed(*each) for each in writes)
                raise _refusal(writes, may_be_listed and self._repeats(values, page))
            return values
        finally:
            CachedValues.current = None

    def try_again(self, span: Span, page: memoryview | None, indexes: list[int]) -> None:
        """See `Folder.try_again`. No value counts, but the items that follow here must find the state as it was."""

        def run(items: Sequence[Any]) -> None:
            self._watch.before_first_item()
            generators.begin_task(are_distinct=type(items) is range)
            with refusing_patches(self.job), self._variables.in_force():
                self.job.folder.try_again(items, span[0], indexes)

        self._enter(span)
        try:
            self._tried = ranges.union(self._tried, [span])
            self.job.with_items(span, page, run)
            if writes := self._look(generators.unseeded_draws()):
                raise _refusal(writes, offers_scratch=False)
            raise
        finally:
            CachedValues.current = None

    def merge(self, merge: Callable[[LoadedJob], Any]) -> Any:
        self._enter()
        try:
            with refusing_patches(self.job), self._variables.in_force():
                value = merge(self.job)
            self.job.repeated.check()
            is_plain_sum = self.job.folder.plan.listed and PlainData(value).is_plain
            if not is_plain_sum and (writes := self._look([])):
                raise _refusal(writes, offers_scratch=False)
            return value
        finally:
            CachedValues.current = None

    def take_fills(self, job: str) -> tuple[bytes, ...]:
        return self._watch.cached.fills.take_news(job)

    def take_times(self) -> Checking:
        """Gives the times that have been spent since the last call."""
        times, self._check_s = Checking(self._check_s, self._watch.look_s), 0.0
        return times

    def _look(self, draws: list[str]) -> list[tuple[str, Write]]:
        began = time.perf_counter()
        writes = [*self._watch.look().items(), *((name, Write.DRAW) for name in draws if self.job.manifest.check_fn)]
        self._check_s += time.perf_counter() - began
        return writes

    def _repeats(self, values: dict[Span, Any], page: memoryview | None) -> bool:
        """Whether this task's items have the same values on the state that they left. It only shapes the advice."""
        try:
            first = {span: digest(value) for span, value in values.items()}
            return all(digest(self.job.fold(span, page)) == each for span, each in first.items())
        except Exception:  # For example, `os.mkdir(shot)` raises the second time.
            return False
        finally:
            self.job.folder.position[0] = NO_ITEM


def _can_be_listed(name: str, how: Write) -> bool:
    return how is not Write.GLOBAL and not name.startswith((generators.GLOBAL, SHARED_MEMORY))


def _refusal(writes: list[tuple[str, Write]], offers_scratch: bool) -> ImpureFunction:
    drawn = [name for name, how in writes if how is Write.DRAW]
    changed = [name for name, how in writes if how is not Write.DRAW]
    deeds = [f"{verb} {quoted(names)}" for verb, names in (("changes", changed), ("draws from", drawn)) if names]
    sentences = [
        f"fn or op {' and '.join(deeds)}. Each worker has its own copy, so the change would reach neither you nor "
        "the other workers' items."
    ]
    sentences += ["Return the value instead, or work on a copy."] * bool(changed)
    sentences += [remedy for how, remedy in _REMEDIES.items() if any(how is each for _, each in writes)]
    if generators.moving_fills and any(name.startswith(generators.GLOBAL) for name in drawn):
        sentences.append(
            f"Filling the cache of {quoted(sorted(generators.moving_fills))} draws or seeds too, and an item that "
            "finds the entry made does not. Call it before the job and let fn use that value. Or give it a generator "
            "of its own, as `np.random.default_rng(seed)`."
        )
    if changed and RepeatedCalls.current and (repeated := RepeatedCalls.current.made):
        sentences.append(
            f"The worker also ran the cached {quoted(repeated)} again. If that made the change, call it before the job "
            "and let fn use that value."
        )
    if offers_scratch:
        sentences.append(
            "Only if no item reads what another wrote, and you need none of it back, list it, or the object or cached "
            "function that holds it, in scratch=."
        )
    return ImpureFunction(" ".join(sentences))
