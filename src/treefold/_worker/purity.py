"""`fn` may change what it captures, if no item's value depends on that. This tests that, once something changes.

A test maps items again on a new copy of the job's state. It never maps one twice on the same copy, nor one that
another worker may be running.
"""

import contextlib
import functools
import secrets
import time
from collections.abc import Callable, Iterator
from typing import Any

from treefold._core import ranges
from treefold._core.tree import Span, length
from treefold._errors import ImpureFunction
from treefold._fold.compare import Summary, differences, summarize
from treefold._ship.variables import Mark, is_a_generator, quoted
from treefold._worker import generators
from treefold._worker.loaded import Ask, LoadedJob
from treefold._worker.protocol import FINISHED_ITEM
from treefold._worker.watch import Watch

_TESTS_S, _TESTS_SHARE = 1.0, 0.05
"""Tests may add so many seconds to a job, or this share of its time."""
_SLOW_RESTORE_SHARE = 0.25
_TRIES_BY_CHANCE = 24
"""A value such as a coin toss may well come out the same from other draws."""
_MOST_REPEATED = 32

Replay = Callable[[LoadedJob], Summary]


class Guard:
    """Maps spans so that their values cannot follow the schedule unnoticed."""

    def __init__(self, load: Callable[..., LoadedJob], discard: Callable[[LoadedJob], None], ask: Ask) -> None:
        self._load, self._discard, self._ask = load, discard, ask
        self._name = secrets.token_bytes(8)
        self._reported: set[str] = set()
        self._first_item: int | None = None
        self._spent_s = self._item_s = 0.0
        self._restores = self._restores_slowly = self._fills_a_cache = False
        self._first_changes: list[dict[str, Mark]] = []
        self._untested: dict[str, Mark] = {}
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
            self._restores_slowly |= time.perf_counter() - began > _SLOW_RESTORE_SHARE * self._item_s
        self.job.enter()

    def fold(self, span: Span, page: memoryview | None, observers: dict[int, Callable[[Any], object]]) -> Any:
        self.enter(span)
        self._mapped = ranges.union(self._mapped, [span])
        if self._watch is None:
            return self.job.fold(span, page, observers)
        watch, kept = self._watch, dict[int, Summary]()
        was_unchanged = not watch.changed
        if not was_unchanged and self._is_due(watch, length(span)):
            repeated = range(*span)[-_MOST_REPEATED if self._can_afford(2 * _MOST_REPEATED) else -1 :]
            observers = {index: functools.partial(_keep, kept, index) for index in repeated} | observers
        generators.begin_span()
        began = time.perf_counter()
        value = self.job.fold(span, page, observers, watch.before_first_item)
        item_s = (time.perf_counter() - began) / length(span)
        self._item_s = item_s if was_unchanged else self._item_s
        draws, new = generators.unseeded_draws(length(span)), watch.look(length(span))
        with self._testing():
            if draws:
                self._test_draws(draws, span, page, value)
            # A cache that has proved slow to fill and quick to use is not filled once more for a test.
            if kept and not (self._fills_a_cache and item_s < self._item_s * _SLOW_RESTORE_SHARE):
                self._repeat(kept, page, watch)
            if new:
                self._note_change(new, was_unchanged)
            if self._untested:
                self._test_a_pair(span, page, value)
        self._first_item = span[0] if self._first_item is None else self._first_item
        return value

    def merge(self, merge: Callable[[LoadedJob], Any]) -> Any:
        """If `op` has changed something, one worker tests whether a merge gives the same value twice in a row."""
        self.enter()
        value = merge(self.job)
        if self._watch and (new := self._watch.look(1)):
            with self._testing():
                self._note_change(new, was_unchanged=False)
                once = self._claim("merge", min(new)) and self._replay(lambda job: summarize(merge(job)))
                if once and self._differs(once, lambda job: summarize([merge(job), merge(job)][1])):
                    raise _impure(new)
        return value

    def _is_due(self, watch: Watch, items: int) -> bool:
        """One worker tests the spans with the 1st, 2nd, 4th, ... item that it maps on changed state."""
        before, self._on_changed_state = self._on_changed_state, self._on_changed_state + items
        is_doubled = before.bit_length() < self._on_changed_state.bit_length()
        return is_doubled and (not before or self._can_afford(1)) and self._claim("repeat", min(watch.changed))

    def _repeat(self, kept: dict[int, Summary], page: memoryview | None, watch: Watch) -> None:
        """Map these items again in reverse order, so that the last of them starts from the caller's state."""

        def replay(job: LoadedJob) -> Summary:
            return _joined({index: summarize(job.fold((index, index + 1), page)) for index in reversed(kept)})

        if self._differs(_joined(kept), replay):
            raise _impure(watch.changed)

    def _note_change(self, new: dict[str, Mark], was_unchanged: bool) -> None:
        if was_unchanged:
            # Two items that build the same thing fill a cache, and restoring would have every item build it.
            self._fills_a_cache |= new in self._first_changes and all(mark.size > 0 for mark in new.values())
            is_long = self._item_s > self._allowance_s()
            self._restores = is_long and not (_generators_in(new) or self._fills_a_cache or self._restores_slowly)
            self._first_changes.append(new)
        new = {name: mark for name, mark in new.items() if name not in self._reported}
        self._reported.update(new)
        self._untested |= new
        manifest = self.job.manifest
        is_untested = self._restores or (manifest.item_count <= manifest.workers and not self._can_afford(2))
        if shown := [name for name, mark in new.items() if mark.is_container or is_untested]:
            self._ask("warn", _warning(shown, is_untested))

    def _test_a_pair(self, span: Span, page: memoryview | None, value: Any) -> None:
        """This worker may get no more items. So it also tests at once whether a finished item changes another."""
        (start, stop), changed, self._untested = span, self._untested, {}
        by_chance, is_first_item = _generators_in(changed), self._first_item is None and length(span) == 1
        if not (by_chance or self._can_afford(2 if is_first_item else length(span) + 2)):
            return
        alone, last = None, ((stop - 1, stop), page)
        first: tuple[Span, memoryview | None]
        second: tuple[Span, memoryview | None]
        if is_first_item:
            other = int(self._ask("first", "changed", min(changed), note=b"%d" % start)[0])
            if other == start and (
                finished := self._ask(FINISHED_ITEM)[0]
            ):  # this item may be the only one that writes
                first, second = last, ((int(finished), int(finished) + 1), None)
            elif other == start:
                self._untested = changed if by_chance else {}  # a single test could miss a coin toss
                return
            else:
                first, second, alone = ((other, other + 1), None), last, summarize(value)
        elif self._first_item is not None and (length(span) == 1 or by_chance):
            first, second = last, ((self._first_item, self._first_item + 1), None)
        else:
            first, second = ((start, stop - 1), page), last
        if self._claim("pair", min(changed)) and (alone := alone or self._replay(_in_turn(second))):
            # If the generators end in the same state whatever came before, each item seeds them.
            ends = [self._replay(_generators_after(*spans)) for spans in ([second], [first, second]) if by_chance]
            for times in self._tries(bool(by_chance) and differences(*(each or {} for each in ends)) != set()):
                if self._differs(alone, _in_turn(*[first] * times, second)):
                    raise _impure(changed)

    def _test_draws(self, draws: generators.Draws, span: Span, page: memoryview | None, value: Any) -> None:
        """Libraries draw for their own purposes, as `SVC.fit` does, so only a changed value is an error."""
        before, self._drawing = self._drawing, self._drawing + 1
        if before & self._drawing or (before and not self._can_afford(length(span))) or not self._claim("draws"):
            return
        actual = summarize(value)
        for seed in self._tries(not (before or draws.was_ever_seeded)):
            if self._differs(actual, _in_turn((span, page)), seed, if_it_raises=not draws.was_ever_seeded):
                raise ImpureFunction(
                    f"fn or op draws from the global generator of `{draws.generator}`. {_SEED_FROM_THE_ITEM}"
                )

    def _tries(self, by_chance: bool) -> Iterator[int]:
        began = time.perf_counter()
        for number in range(1, 1 + (_TRIES_BY_CHANCE if by_chance else 1)):
            if number == 1 or self._spent_s + time.perf_counter() - began < self._allowance_s() / 2:
                yield number

    def _differs(self, actual: Summary, replay: Replay, seed: int = 0, *, if_it_raises: bool = False) -> bool:
        """What also differs between two equal runs, such as a timing, does not count."""
        if (again := self._replay(replay, seed)) is None:
            return if_it_raises
        paths = differences(actual, again)
        return bool(paths and paths - differences(again, self._replay(replay, seed) or again))

    def _replay(self, replay: Replay, seed: int = 0) -> Summary | None:
        """Its value on a new copy of the caller's state, or None if it raises."""
        with contextlib.suppress(Exception):
            job = self._load(check_op=False)
            try:
                generators.seed_all(seed)
                return replay(job)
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


def _in_turn(*spans: tuple[Span, memoryview | None]) -> Replay:
    """It maps these spans with their pages, and gives the value of the last."""

    def replay(job: LoadedJob) -> Summary:
        for span, page in spans[:-1]:
            job.fold(span, page)
        return summarize(job.fold(*spans[-1]))

    return replay


def _generators_after(*spans: tuple[Span, memoryview | None]) -> Replay:
    return lambda job: _in_turn(*spans)(job) and summarize([*filter(is_a_generator, job.objects.values())])


def _keep(kept: dict[int, Summary], index: int, value: Any) -> None:
    kept[index] = summarize(value)


def _joined(summaries: dict[int, Summary]) -> Summary:
    return {f"{index}{path}": part for index, summary in summaries.items() for path, part in summary.items()}


def _generators_in(changed: dict[str, Mark]) -> list[str]:
    return [name for name, mark in changed.items() if mark.holds_a_generator]


def _impure(changed: dict[str, Mark]) -> ImpureFunction:
    if drawn := _generators_in(changed):
        return ImpureFunction(f"fn or op draws from {quoted(drawn)}. {_SEED_FROM_THE_ITEM}")
    return ImpureFunction(
        f"fn or op changes {quoted(changed)}, and other items' values depend on that. Each worker has its own copy, "
        "so the answer would depend on the schedule. Work on a copy, and return whatever should be kept."
    )


def _warning(names: list[str], is_untested: bool) -> str:
    restored = (
        " Items take too long to test whether that matters, so each starts from the caller's value." * is_untested
    )
    return (
        f"fn changed {quoted(names)} in a worker, and the change does not come back to the caller.{restored} "
        "If it is work space or a memo, list it in scratch=."
    )
