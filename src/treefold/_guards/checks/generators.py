"""Notices draws from the global random generators that an item did not seed."""

import contextlib
import ctypes
import functools
import pickle
import random
import sys
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from treefold._libraries.numba_generators import NumbasGenerators
from treefold._libraries.row import GlobalGenerator, Library
from treefold._libraries.table import TABLE
from treefold._ops.item_checks import ItemChecks, identity
from treefold._shipping.loading.guard import NO_CHECK, Check, Guard, Import, Repeat
from treefold._system.lifetimes import Lifetime

GLOBAL = "the global generator of "
_MERSENNE_TWISTER_BYTES = 625 * 4


def _numpy_state() -> bytes:
    bits = np.random.get_bit_generator()  # type: ignore[attr-defined]
    if type(bits) is np.random.MT19937:  # Its `state` is built word by word, which a tiny job would feel.
        return ctypes.string_at(bits.ctypes.state_address, _MERSENNE_TWISTER_BYTES)
    return pickle.dumps(bits.state)


class _Generator:
    def __init__(self, about: GlobalGenerator) -> None:
        self.read, self._save = about.read_state, about.save
        self.seed, self._restore = (getattr(about.modules[0], name) for name in (about.function, about.restore))
        self.state, self.was_used = self.read(), False
        wrappers = {about.function: self._seeding, about.restore: self._restoring, about.tell_seed: self._telling}
        for name, wrapper in wrappers.items():
            if name:
                function = getattr(about.modules[0], name)
                for module in about.modules:
                    setattr(module, name, _wrapped(function, wrapper))

    def begin_item(self) -> None:
        self.state = self.read()

    def look(self) -> bool:
        """Whether any item of this task has used it without seeding it."""
        self.was_used |= self not in guard.seeded and self.read() != self.state
        return self.was_used

    @contextlib.contextmanager
    def kept(self, seeded: set["_Generator"]) -> Iterator[None]:
        """A state that is saved as None cannot be put back. If that has moved, it leaves the `seeded`."""
        before, saved = self.read(), self._save()
        try:
            yield
        finally:
            if (has_moved := self.read() != before) and saved is not None:
                self._restore(saved)
            elif has_moved:
                seeded.discard(self)

    def _seeding(self, seed: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        self.look()
        if any(each is not None for each in (*arguments, *keywords.values())):
            guard.seeded.add(self)
        else:
            guard.seeded.discard(self)
        return seed(*arguments, **keywords)

    def _restoring(self, restore: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        self.look()
        result = restore(*arguments, **keywords)
        if self.read() == self.state:  # It is the worker's own again.
            guard.seeded.discard(self)
        else:
            guard.seeded.add(self)
        return result

    def _telling(self, tell: Callable[..., Any]) -> Any:
        self.was_used |= self not in guard.seeded
        return tell()


def _wrapped(function: Callable[..., Any], wrapper: Callable[..., Any]) -> Callable[..., Any]:
    return functools.wraps(function)(lambda *arguments, **keywords: wrapper(function, *arguments, **keywords))


class GlobalGenerators(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.generators: dict[str, _Generator] = {}
        self.seeded: set[_Generator] = set()
        """By the running item."""
        self.compiled: dict[str, NumbasGenerators] = {}
        """By library."""
        self.moving_fills: set[str] = set()
        """The caches whose filling has moved a seeded generator in this task."""
        self.counting = threading.local()

    def install(self) -> None:
        add({"random": GlobalGenerator([random], "seed", random.getstate, "setstate", random.getstate)})
        save = functools.partial(np.random.get_state, legacy=False)
        add({"numpy.random": GlobalGenerator([np.random], "seed", _numpy_state, "set_state", save)})

    def running_a_module(self, what: Import) -> Check:
        return not_counted() if what.is_callers else NO_CHECK

    def watches_libraries(self) -> bool:
        return is_counting()

    def importing_a_library(self) -> Check:
        return not_counted()

    def after_a_library(self, name: str) -> None:
        row = TABLE.get(name, Library())
        if row.global_generator:
            add(row.global_generator(sys.modules[name]))
        if row.compiled_generators:
            self.compiled[name] = row.compiled_generators(sys.modules[name])

    def repeating_a_call(self, call: Repeat) -> Check:
        """Its draws are no fault if the comparison will show what came of them."""
        return as_if_unused() if call.is_compared else filling(call.cached.name, ())


guard = GlobalGenerators()


def add(generators: Mapping[str, GlobalGenerator]) -> None:
    for name, each in generators.items():
        guard.generators[f"`{name}`"] = _Generator(each)


def item_checks() -> ItemChecks:
    """An item's seed does not serve the next."""
    return ItemChecks(_begin_item, (guard.seeded, guard.compiled))


def _begin_item() -> None:
    while guard.seeded:
        guard.seeded.pop().begin_item()
    for each in guard.compiled.values():
        each.begin_item()


def is_counting() -> bool:
    """Only in the task's thread. Putting a state back in another would undo what the item has drawn meanwhile."""
    return getattr(guard.counting, "is_on", False)


def begin_task(checks: ItemChecks, *, are_distinct: bool = False) -> None:
    """`are_distinct` says that no two of the job's items are equal."""
    checks.item_id = 0
    guard.counting.is_on, guard.counting.checks, guard.counting.are_distinct = True, checks, are_distinct
    guard.counting.is_in_a_sole_entry = False
    guard.moving_fills.clear()
    guard.seeded.clear()
    for each in guard.generators.values():
        each.was_used = False
        each.begin_item()
    for own in guard.compiled.values():
        own.set_drawn(set())


@contextlib.contextmanager
def not_counted() -> Iterator[None]:
    """For an import that the caller has done too, or a library's. JAX's draws a number.

    Only a worker's first item meets the import, so what that has seeded goes on from where it was.
    """
    before, seeded = {each: each.look() for each in guard.generators.values()}, guard.seeded.copy()
    drawn = {library: each.drawn() for library, each in guard.compiled.items()}
    was_counting, guard.counting.is_on = is_counting(), False
    try:
        with contextlib.ExitStack() as stack:
            for each in seeded if was_counting else ():
                stack.enter_context(each.kept(seeded))
            yield
    finally:
        guard.counting.is_on = was_counting
        guard.seeded.clear()
        guard.seeded.update(seeded)
        for each, was_used in before.items():
            each.was_used = was_used
            each.begin_item()
        for library, own in guard.compiled.items():
            own.set_drawn(drawn.get(library, set()))


@contextlib.contextmanager
def as_if_unused() -> Iterator[None]:
    """For code that the loop would not run here. What it draws or seeds reaches no item."""
    with contextlib.ExitStack() as stack:
        for own in guard.compiled.values():
            stack.enter_context(own.kept())
        if is_counting():
            stack.enter_context(not_counted())
        else:  # To put a state back could undo what the task's own thread has drawn meanwhile.
            stack.callback(_end_seeds_that_moved, {each: each.read() for each in guard.seeded})
        yield


def _end_seeds_that_moved(before: dict[_Generator, object]) -> None:
    for each in guard.seeded.copy():
        if each.read() != before.get(each):
            guard.seeded.discard(each)
            each.begin_item()


@contextlib.contextmanager
def filling(cache: str, arguments: Sequence[Any]) -> Iterator[None]:
    """The schedule decides which item fills a cache. So no seed serves across a fill that draws, in either direction.

    An entry for the item itself may use the item's seed. Seeds do serve across an entry that no other item can ask
    for, and one that a cache with no arguments has seeded.
    """
    is_the_items = is_counting() and guard.counting.checks.item_id in map(identity, arguments)
    if (
        not is_counting()
        or (is_the_items and guard.counting.are_distinct)
        or (guard.counting.is_in_a_sole_entry and guard.seeded)
    ):
        yield
        return
    before = {each: (each.state, each.read()) for each in guard.seeded}
    innocent = [each for each in before if not each.was_used]
    if before and not is_the_items:
        guard.seeded.clear()
        for each, (_, at_entry) in before.items():
            each.state = at_entry

    was_in_a_sole_entry = guard.counting.is_in_a_sole_entry
    try:
        with contextlib.ExitStack() as stack:
            is_watched = (
                guard.counting.checks.item_id != 0
            )  # If not, nothing would refuse the draws that `apart` alters.
            for own in (
                guard.compiled.values()
                if is_watched and not (is_the_items or guard.counting.is_in_a_sole_entry)
                else ()
            ):
                stack.enter_context(own.apart(lambda: guard.moving_fills.add(cache)))
            guard.counting.is_in_a_sole_entry = not arguments
            yield
    finally:
        guard.counting.is_in_a_sole_entry = was_in_a_sole_entry
        for each in {*before, *guard.seeded}:
            now = each.read()
            if each in before and now == before[each][1]:
                each.state = before[each][0]
                guard.seeded.add(each)
                guard.moving_fills.update([cache] * (each in innocent and each.was_used))
            else:
                each.look()
                each.state = now
                guard.seeded.discard(each)
                guard.moving_fills.add(cache)


def unseeded_draws() -> list[str]:
    """The generators that have had any since `begin_task`."""
    names = [name for name, each in guard.generators.items() if each.look()]
    names += [f"`{name}` under {library}" for library, each in guard.compiled.items() for name in sorted(each.drawn())]
    return [GLOBAL + name for name in names]
