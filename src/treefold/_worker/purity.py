"""`fn` may change what it captures, if no item's value depends on that. This notices changes, and tests the values.

A test maps items again on a new copy of the job's state. It never maps one twice on the same copy, nor one that
another worker may be running.
"""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._core import ranges
from treefold._core.tree import Span, length
from treefold._errors import ImpureFunction
from treefold._fold.compare import Summary, differences, summarize
from treefold._ship.snapshot import Snapshot
from treefold._ship.variables import Mark, Variables, changes, take_marks
from treefold._values.arrays import Array
from treefold._worker import generators
from treefold._worker.loaded import Ask, LoadedJob

_TESTS_S, _TESTS_SHARE = 1.0, 0.05
"""Tests may add so many seconds to a job, or this share of its time."""
_LOOKS_S, _LOOKS_SHARE, _QUICK_LOOK_S = 0.05, 0.02, 0.001
_SLOW_RESTORE_SHARE = 0.25
_TRIES_BY_CHANCE = 12
"""A value made of whole numbers, such as a coin toss, may well come out the same from other draws."""
_OVERLAPPING_ITEMS = "memory that several items share"


class Watch:
    """Looks for changes in one copy of the state, after every span unless that would slow the job."""

    def __init__(self, job: LoadedJob) -> None:
        self._job, self._scratch = job, job.roots["scratch"]
        self._scratch_arrays = [each for each, _ in Snapshot(self._scratch).arrays if isinstance(each, np.ndarray)]
        self.changed: dict[str, Mark] = {}
        self._marks = self._take(job.variables())
        self._files = self._digests(job.files)
        self._page: tuple[list[bytes], list[bytes]] = [], []
        self._items = self._items_at_look = 0
        self._look_at = self._spent_s = 0.0
        job.on_new_variables = self._add

    def before_first_item(self) -> None:
        self._page = self._digests(self._job.page_files), self._digests(self._job.page_overlaps)

    def look(self, items: int) -> dict[str, Mark]:
        """The variables that have newly changed, after so many more items."""
        job, began = self._job, time.perf_counter()
        self._items += items
        is_due = began >= self._look_at or self._items >= 4 * self._items_at_look
        new: dict[str, Mark] = {}
        if job.inputs.scan(only_if_grown=not (is_due or job.files)) or is_due or self._wrote_to_a_file():
            new = changes(self._marks, self._take(job.variables()), self.changed)
            self._spent_s += (seconds := time.perf_counter() - began)
            self._items_at_look = self._items
            self._look_at = began + seconds / _LOOKS_SHARE * (seconds > _QUICK_LOOK_S and self._spent_s > _LOOKS_S)
        if self._wrote_to_a_file():
            raise ImpureFunction(
                f"fn or op wrote to {_quoted(new) or 'an item'}, a memory map of a file. Workers have copies, "
                "so the file would stay as it is. Return the values, or open the file inside fn."
            )
        if _OVERLAPPING_ITEMS not in self.changed and self._digests(job.page_overlaps) != self._page[1]:
            new[_OVERLAPPING_ITEMS] = Mark(None)
        if any(map(job.namespaces.is_in_a_workers_own_module, new)):
            job.namespaces.keep_workers_own_modules()
        self.changed |= new
        return new

    def _wrote_to_a_file(self) -> bool:
        return (
            self._digests(self._job.files[: len(self._files)]) != self._files
            or self._digests(self._job.page_files) != self._page[0]
        )

    def _add(self, variables: Variables) -> None:
        self._marks |= self._take(variables)
        self._files += self._digests(self._job.files[len(self._files) :])

    def _take(self, variables: Variables) -> dict[str, Mark]:
        return take_marks(variables, self._scratch, self._digest, self.changed)

    def _digests(self, arrays: list[Array]) -> list[bytes]:
        return [*map(self._digest, arrays)]

    def _digest(self, array: Array) -> bytes:
        is_scratch = any(np.may_share_memory(array, each) for each in self._scratch_arrays)
        return b"" if is_scratch else self._job.inputs.digest(array)


class Guard:
    """Maps spans so that their values cannot follow the schedule unnoticed."""

    def __init__(self, load: Callable[..., LoadedJob], discard: Callable[[LoadedJob], None], ask: Ask) -> None:
        self._load, self._discard, self._ask = load, discard, ask
        self._name = secrets.token_bytes(8)
        self._reported: set[str] = set()
        self._first_item: int | None = None
        self._spent_s = self._item_s = 0.0
        self._restores = self._never_restores = False
        self._last_change: dict[str, Mark] = {}
        self._on_changed_state = self._drawing = 0
        """How many items it has mapped on state that had changed, and how many with unseeded draws."""
        self._begin()

    def _begin(self) -> None:
        self.job = self._load()
        self._watch = Watch(self.job) if self.job.manifest.check_fn else None
        self._mapped: ranges.Ranges = []

    def enter(self, span: Span | None = None) -> None:
        """Make the job's state the process's, to map `span` or to merge."""
        is_changed = bool(span and self._restores and self._watch and self._watch.changed)
        if is_changed or self.job.has_lost_its_setup or (span and ranges.intersect([span], self._mapped)):
            began = time.perf_counter()
            self._discard(self.job)
            del self.job, self._watch
            self._begin()
            self._never_restores |= time.perf_counter() - began > _SLOW_RESTORE_SHARE * self._item_s
        self.job.enter()

    def fold(self, span: Span, page: memoryview | None, observers: dict[int, Callable[[Any], object]]) -> Any:
        self.enter(span)
        self._mapped = ranges.union(self._mapped, [span])
        if self._watch is None:
            return self.job.fold(span, page, observers)
        watch, last, kept = self._watch, span[1] - 1, list[Summary]()
        was_unchanged = not watch.changed
        if not was_unchanged and last not in observers and self._is_due(watch, length(span)):
            observers[last] = lambda value: kept.append(summarize(value))
        generators.begin_span()
        began = time.perf_counter()
        value = self.job.fold(span, page, observers, watch.before_first_item)
        if was_unchanged:
            self._item_s = (time.perf_counter() - began) / length(span)
        draws, new = generators.unseeded_draws(length(span)), watch.look(length(span))
        with self._testing():
            if draws:
                self._test_draws(draws, span, page, value)
            if kept and self._differs(kept[0], [((last, last + 1), page)]):
                raise _impure(watch.changed)
            if new:
                self._note_change(new, span, page, value, was_unchanged)
        self._first_item = span[0] if self._first_item is None else self._first_item
        return value

    def _is_due(self, watch: Watch, items: int) -> bool:
        """One worker tests the 1st, 2nd, 4th, ... item that it maps on changed state, or the last of the same span."""
        before, self._on_changed_state = self._on_changed_state, self._on_changed_state + items
        is_doubled = before.bit_length() < self._on_changed_state.bit_length()
        return is_doubled and (not before or self._can_afford(1)) and self._claim("repeat", min(watch.changed))

    def _note_change(
        self, new: dict[str, Mark], span: Span, page: memoryview | None, value: Any, was_unchanged: bool
    ) -> None:
        by_chance = any(mark.holds_a_generator for mark in new.values())
        if was_unchanged:
            # Two items that build the same thing fill a cache, and restoring would have every item build it.
            self._never_restores |= new == self._last_change and all(mark.size > 0 for mark in new.values())
            self._restores = not (by_chance or self._never_restores or self._item_s <= self._allowance_s())
            self._last_change = new
        if not (new := {name: mark for name, mark in new.items() if name not in self._reported}):
            return
        self._reported.update(new)
        if shown := [name for name, mark in new.items() if mark.is_container or self._restores]:
            self._ask("warn", _warning(shown, self._restores))
        self._test_a_pair(new, span, page, value, by_chance)

    def _test_a_pair(
        self, new: dict[str, Mark], span: Span, page: memoryview | None, value: Any, by_chance: bool
    ) -> None:
        """This worker may get no more items. So it also tests at once whether a finished item changes another."""
        start, stop = span
        if not (
            by_chance or self._can_afford(2 if self._first_item is None and length(span) == 1 else length(span) + 2)
        ):
            return
        alone = None
        if length(span) > 1:
            first, second = ((start, stop - 1), page), ((stop - 1, stop), page)
        elif self._first_item is not None:
            first, second = (span, page), ((self._first_item, self._first_item + 1), None)
        elif (other := int(self._ask("first", "changed", min(new), note=b"%d" % start)[0])) != start:
            first, second, alone = ((other, other + 1), None), (span, page), summarize(value)
        else:
            return
        if self._claim("pair", min(new)) and (alone := alone or self._replay([second])):
            for times in self._tries(alone if by_chance else {}):
                if self._differs(alone, [first] * times + [second]):
                    raise _impure(new)

    def _test_draws(self, draws: generators.Draws, span: Span, page: memoryview | None, value: Any) -> None:
        """Libraries draw for their own purposes, as `SVC.fit` does, so only a changed value is an error."""
        before, self._drawing = self._drawing, self._drawing + 1
        if before & self._drawing or (before and not self._can_afford(length(span))) or not self._claim("draws"):
            return
        actual = summarize(value)
        for seed in self._tries({} if before or draws.was_ever_seeded else actual):
            if self._differs(actual, [(span, page)], seed, if_it_raises=not draws.was_ever_seeded):
                raise ImpureFunction(
                    f"fn or op draws from the global generator of `{draws.generator}`. {_SEED_FROM_THE_ITEM}"
                )

    def _tries(self, actual: Summary) -> Iterator[int]:
        is_whole = actual and not any(getattr(each, "tolerance", 0) for each in actual.values())
        began = time.perf_counter()
        for number in range(1, 1 + (_TRIES_BY_CHANCE if is_whole else 1)):
            if number == 1 or self._spent_s + time.perf_counter() - began < self._allowance_s() / 2:
                yield number

    def _differs(
        self, actual: Summary, steps: list[tuple[Span, memoryview | None]], seed: int = 0, *, if_it_raises: bool = False
    ) -> bool:
        """What also differs between two equal runs, such as a timing, does not count."""
        if (again := self._replay(steps, seed)) is None:
            return if_it_raises
        paths = differences(actual, again)
        return bool(paths and paths - differences(again, self._replay(steps, seed) or again))

    def _replay(self, steps: list[tuple[Span, memoryview | None]], seed: int = 0) -> Summary | None:
        """The value of the last span, if these are mapped in turn from the caller's state. None if that raises."""
        with contextlib.suppress(Exception):
            job = self._load(check_op=False)
            try:
                generators.seed_all(seed)
                for span, page in steps[:-1]:
                    job.fold(span, page)
                return summarize(job.fold(*steps[-1]))
            finally:
                generators.seed_all(secrets.randbits(32))
                self._discard(job)
        return None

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


_SEED_FROM_THE_ITEM = (
    "Each worker has its own, so the answer would depend on the schedule. Seed from the item instead, as in "
    "`rng = np.random.default_rng([seed, item])`."
)


def _quoted(names: Any) -> str:
    return ", ".join(name if " " in name else f"`{name}`" for name in list(names)[:5])


def _impure(changed: dict[str, Mark]) -> ImpureFunction:
    if drawn := [name for name, mark in changed.items() if mark.holds_a_generator]:
        return ImpureFunction(f"fn or op draws from {_quoted(drawn)}. {_SEED_FROM_THE_ITEM}")
    return ImpureFunction(
        f"fn or op changes {_quoted(changed)}, and other items' values depend on that. Each worker has its own copy, "
        "so the answer would depend on the schedule. Work on a copy, and return whatever should be kept."
    )


def _warning(names: list[str], is_restored: bool) -> str:
    restored = (
        " Items take too long to test whether that matters, so each starts from the caller's value." * is_restored
    )
    return (
        f"fn changed {_quoted(names)} in a worker, and the change does not come back to the caller.{restored} "
        "If it is work space or a memo, list it in scratch=."
    )
