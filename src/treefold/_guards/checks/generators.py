"""Notices draws from the global random generators that an item did not seed."""

import contextlib
import ctypes
import functools
import pickle
import random
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from treefold._libraries.numba_generators import NumbasGenerators
from treefold._libraries.row import GlobalGenerator
from treefold._ops.item_checks import ItemChecks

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
        self.was_used |= self not in _seeded and self.read() != self.state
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
            _seeded.add(self)
        else:
            _seeded.discard(self)
        return seed(*arguments, **keywords)

    def _restoring(self, restore: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        self.look()
        result = restore(*arguments, **keywords)
        if self.read() == self.state:  # It is the worker's own again.
            _seeded.discard(self)
        else:
            _seeded.add(self)
        return result

    def _telling(self, tell: Callable[..., Any]) -> Any:
        self.was_used |= self not in _seeded
        return tell()


def _wrapped(function: Callable[..., Any], wrapper: Callable[..., Any]) -> Callable[..., Any]:
    return functools.wraps(function)(lambda *arguments, **keywords: wrapper(function, *arguments, **keywords))


_generators: dict[str, _Generator] = {}
_seeded: set[_Generator] = set()
"""By the running item."""
compiled: dict[str, NumbasGenerators] = {}
"""By library."""
moving_fills: set[str] = set()
"""The caches whose filling has moved a seeded generator in this task."""
_counting = threading.local()


def install() -> None:
    add({"random": GlobalGenerator([random], "seed", random.getstate, "setstate", random.getstate)})
    save = functools.partial(np.random.get_state, legacy=False)
    add({"numpy.random": GlobalGenerator([np.random], "seed", _numpy_state, "set_state", save)})


def add(generators: Mapping[str, GlobalGenerator]) -> None:
    for name, each in generators.items():
        _generators[f"`{name}`"] = _Generator(each)


def item_checks() -> ItemChecks:
    """An item's seed does not serve the next."""
    return ItemChecks(_begin_item, (_seeded, compiled))


def _begin_item() -> None:
    while _seeded:
        _seeded.pop().begin_item()
    for each in compiled.values():
        each.begin_item()


def is_counting() -> bool:
    """Only in the task's thread. Putting a state back in another would undo what the item has drawn meanwhile."""
    return getattr(_counting, "is_on", False)


def begin_task(checks: ItemChecks, *, are_distinct: bool = False) -> None:
    """`are_distinct` says that no two of the job's items are equal."""
    checks.item_id = 0
    _counting.is_on, _counting.checks, _counting.are_distinct = True, checks, are_distinct
    _counting.is_in_a_sole_entry = False
    moving_fills.clear()
    _seeded.clear()
    for each in _generators.values():
        each.was_used = False
        each.begin_item()
    for own in compiled.values():
        own.set_drawn(set())


@contextlib.contextmanager
def not_counted() -> Iterator[None]:
    """For an import that the caller has done too, or a library's. JAX's draws a number.

    Only a worker's first item meets the import, so what that has seeded goes on from where it was.
    """
    before, seeded = {each: each.look() for each in _generators.values()}, _seeded.copy()
    drawn = {library: each.drawn() for library, each in compiled.items()}
    was_counting, _counting.is_on = is_counting(), False
    try:
        with contextlib.ExitStack() as stack:
            for each in seeded if was_counting else ():
                stack.enter_context(each.kept(seeded))
            yield
    finally:
        _counting.is_on = was_counting
        _seeded.clear()
        _seeded.update(seeded)
        for each, was_used in before.items():
            each.was_used = was_used
            each.begin_item()
        for library, own in compiled.items():
            own.set_drawn(drawn.get(library, set()))


@contextlib.contextmanager
def as_if_unused() -> Iterator[None]:
    """For code that the loop would not run here. What it draws or seeds reaches no item."""
    with contextlib.ExitStack() as stack:
        for own in compiled.values():
            stack.enter_context(own.kept())
        if is_counting():
            stack.enter_context(not_counted())
        else:  # To put a state back could undo what the task's own thread has drawn meanwhile.
            stack.callback(_end_seeds_that_moved, {each: each.read() for each in _seeded})
        yield


def _end_seeds_that_moved(before: dict[_Generator, object]) -> None:
    for each in _seeded.copy():
        if each.read() != before.get(each):
            _seeded.discard(each)
            each.begin_item()


@contextlib.contextmanager
def filling(cache: str, arguments: Sequence[Any]) -> Iterator[None]:
    """The schedule decides which item fills a cache. So no seed serves across a fill that draws, in either direction.

    An entry for the item itself may use the item's seed. Seeds do serve across an entry that no other item can ask
    for, and one that a cache with no arguments has seeded.
    """
    is_the_items = is_counting() and _counting.checks.item_id in map(id, arguments)
    if not is_counting() or (is_the_items and _counting.are_distinct) or (_counting.is_in_a_sole_entry and _seeded):
        yield
        return
    before = {each: (each.state, each.read()) for each in _seeded}
    innocent = [each for each in before if not each.was_used]
    if before and not is_the_items:
        _seeded.clear()
        for each, (_, at_entry) in before.items():
            each.state = at_entry

    was_in_a_sole_entry = _counting.is_in_a_sole_entry
    try:
        with contextlib.ExitStack() as stack:
            is_watched = _counting.checks.item_id != 0  # If not, nothing would refuse the draws that `apart` alters.
            for own in compiled.values() if is_watched and not (is_the_items or _counting.is_in_a_sole_entry) else ():
                stack.enter_context(own.apart(lambda: moving_fills.add(cache)))
            _counting.is_in_a_sole_entry = not arguments
            yield
    finally:
        _counting.is_in_a_sole_entry = was_in_a_sole_entry
        for each in {*before, *_seeded}:
            now = each.read()
            if each in before and now == before[each][1]:
                each.state = before[each][0]
                _seeded.add(each)
                moving_fills.update([cache] * (each in innocent and each.was_used))
            else:
                each.look()
                each.state = now
                _seeded.discard(each)
                moving_fills.add(cache)


def unseeded_draws() -> list[str]:
    """The generators that have had any since `begin_task`."""
    names = [name for name, each in _generators.items() if each.look()]
    names += [f"`{name}` under {library}" for library, each in compiled.items() for name in sorted(each.drawn())]
    return [GLOBAL + name for name in names]
