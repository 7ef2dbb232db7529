"""A live value may keep what it computes on first use. One that is built again has to compute the same.

So the caller keeps a digest of what each cached property and each cache in a value has given. Where no digest shows all
of that, or a library may keep things by its own means, anything that is read may be kept. Once a value has been built
again, that must be what every earlier task found.
"""

import functools
import os
import threading
import weakref
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from treefold._errors import InputChanged
from treefold._guards.checks.build_parts import can_change, has_an_unlisted_library, is_the_users
from treefold._guards.checks.fills import as_compared
from treefold._guards.checks.recipes_files import RecipesFiles
from treefold._guards.tracing.opened_files import path_of_key
from treefold._python.containers import attributes
from treefold._python.contexts import around_users_code
from treefold._python.objects import ATOMS
from treefold._shipping.loading.guard import NO_CHECK, Check, Guard
from treefold._shipping.loading.namespaces import users_modules
from treefold._shipping.pack.cache_entries import CACHE, is_a_librarys_object, key_of
from treefold._shipping.pack.fingerprints import Fingerprinter
from treefold._shipping.pack.lazy_fields import cached_properties
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.recipe_questions import ComputedLookUps, FileState, FilledOnFirstUse, ReadThroughValues
from treefold._system.lifetimes import Lifetime


@dataclass
class _Holder:
    """An object of the user's that has cached properties, or a cache."""

    keeper: object
    """The holder itself, or a weak reference that removes this entry, so that its id is no other object's."""
    unfilled: set[str]
    places: list[object] = field(default_factory=list)
    """Where it lies in each value that has it, in terms that hold for every build."""


@dataclass
class _Watch:
    opened: dict[str, str]
    has_asked_for_globals: bool
    is_unseen: bool
    """Whether values may have kept something that no digest shows."""


class FirstUses:
    """Those of the values that one loaded copy of a recipe has built."""

    def __init__(
        self,
        name: str,
        files: RecipesFiles,
        ask: Ask,
        parts_of: Callable[[Any], list[Any]],
        listen: Callable[[type], bool],
    ) -> None:
        """`listen` makes a class of lazy properties call `Filling.read_property`, if it can."""
        self._name, self.files, self._ask, self._parts_of, self._listen = name, files, ask, parts_of, listen
        self.holders: dict[int, _Holder] = {}
        self._in_use = weakref.WeakValueDictionary[int, Any]()
        """The objects that calls may have read. A library's may show that, so no digest looks into them."""
        self._news: dict[bytes, tuple[bytes, str]] = {}
        self.is_scratch = self.may_keep_any_read = False

    def add(self, places: Sequence[object], value: Any, *, is_a_fill: bool = False) -> None:
        """A fill may lead back to other fills, so only its new holders lie in the same place in every build."""
        counts = Counter[str]()
        parts = [] if type(value) in ATOMS else self._parts_of(value)
        self.may_keep_any_read = self.may_keep_any_read or has_an_unlisted_library(parts)
        for part in parts:
            kind: Any = type(part)
            if kind.__weakrefoffset__ and (is_the_users(kind) or is_a_librarys_object(part)) and can_change(part):
                self._in_use[id(part)] = part
            properties = _users_properties(kind)
            names = {name for name, each in properties if self._listen(type(each))}
            self.may_keep_any_read |= len(names) < len(properties)  # Nothing tells of the others' fills.
            if (names or (kind is CACHE and part in filling.caches)) and not (is_a_fill and id(part) in self.holders):
                counts[kind.__qualname__] += 1
                self._holder(part, names).places += [
                    (each, kind.__qualname__, counts[kind.__qualname__]) for each in places
                ]

    def _holder(self, obj: Any, properties: set[str]) -> _Holder:
        """What a bounded cache drops must not stay in memory."""
        if id(obj) not in self.holders:
            keeper = (
                weakref.ref(obj, functools.partial(self.holders.pop, id(obj))) if type(obj).__weakrefoffset__ else obj
            )
            self.holders[id(obj)] = _Holder(keeper, properties and properties - attributes(obj).keys())
        return self.holders[id(obj)]

    def filled(self, holder: _Holder, what: str, key: object, value: Any) -> bool:
        """Whether a digest shows all of that."""
        of_keys, passed_over = Fingerprinter(lambda obj: None), set[int]()

        def is_in_use(obj: Any) -> bool:
            passed_over.update([id(obj)] * (id(obj) in self._in_use))
            return id(obj) in self._in_use

        names, of_values = [of_keys.take((place, key)) for place in holder.places], Fingerprinter(is_in_use)
        if is_compared := of_keys.saw_all and not (of_keys.met_a_stranger or self.is_scratch):
            digest = of_values.take(value)
            # Which objects are in use may depend on the order of the fills.
            self._news |= {name + b"%d" % len(passed_over): (digest, what) for name in names}
        self.add(names, value, is_a_fill=True)
        return is_compared and of_values.saw_all and not passed_over

    @functools.cached_property
    def _look_ups(self) -> frozenset[str]:
        return self._ask(ComputedLookUps())

    def _check_reads(self, watches: list[_Watch]) -> None:
        found, unseen = dict[str, FileState | None](), set[str]()
        for each in watches:
            # A worker hears of each call of `globals`, but not of the other ways to a global that the job has brought.
            ways = self._look_ups if each.has_asked_for_globals else self._look_ups - {"globals"}
            found = (own := self.files.states_of(each.opened) | dict.fromkeys(ways)) | found
            unseen.update(own if each.is_unseen else ())
        if not found:
            return
        key = self._ask(ReadThroughValues(tuple(found.items()), frozenset(unseen), self.is_scratch))
        if key in self._look_ups:
            raise InputChanged(
                f"a value of {self._name} has been built again, and may keep a global that its code looks up with "
                f"`{key}` on first use. Nothing shows whether that has changed. Name the global in the code, or read "
                "it in `build`."
            )
        if key:
            raise InputChanged(
                f"a value of {self._name} has been built again, and may keep what it reads from {path_of_key(key)} on "
                "first use. That has changed since a call read it. Pass what changes as an argument, or give it a new "
                "name. If no value keeps anything of this file, list it in persist's ignore_files=."
            )

    def check(self, watches: list[_Watch]) -> None:
        news, self._news = self._news, {}
        self._check_reads(watches)
        if news and (name := self._ask(FilledOnFirstUse(tuple((name, each[0]) for name, each in news.items())))):
            raise InputChanged(
                f"`{news[name][1]}` had to be computed again for a value of {self._name}, and now gives something "
                "else. Keep the files and globals that it reads until you release the values, or read them in `build`."
            )


def _users_properties(kind: type) -> list[tuple[str, Any]]:
    own = {name for base in kind.__mro__ if is_the_users(base) for name in vars(base)} if is_the_users(kind) else ()
    return [(name, each) for name, each in cached_properties(kind).items() if name in own] if own else []


class Filling(Guard):
    """It hears of the fills in the values that a task reads, and notes what is read meanwhile."""

    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.caches: weakref.WeakSet[Any] = weakref.WeakSet()
        """Those that builds and fills have made."""
        self._read: list[FirstUses] = []
        self._lock, self._pid = threading.RLock(), 0
        self._is_building = self._is_unseen = False
        self._depth = 0
        self._watches, self._fetches = list[_Watch](), 0
        self._watcher: RecipesFiles | None = None

    @property
    def may_make_a_value(self) -> bool:
        return self._is_building or bool(self._depth)

    @around_users_code
    def building(self) -> Iterator[None]:
        self._is_building = True
        try:
            yield
        finally:
            self._is_building = False

    @around_users_code
    def reading(self, read: list[FirstUses]) -> Iterator[None]:
        self._read, self._pid, self._watches = read, os.getpid(), []
        try:
            yield
        finally:
            self._end_the_watch()
            self._read = []
        for each in read if self._pid == os.getpid() else ():
            each.check(self._watches)

    def mapping(self) -> Check:
        return self._watching_items() if self._read else NO_CHECK

    def watches_libraries(self) -> bool:
        return bool((watcher := self._watcher) and watcher.watches_libraries())

    def importing_a_library(self) -> Check:
        return watcher.importing_a_library() if (watcher := self._watcher) else NO_CHECK

    def read_property(self, owner: Any, get: Callable[[], Any]) -> Any:
        if not ((found := self._find(owner)) and (holder := found[1]).unfilled):
            return get()
        with self._watching_a_fill():
            uses, result, now = found[0], get(), attributes(owner)
            for name in holder.unfilled & now.keys():
                holder.unfilled.discard(name)
                if not uses.filled(holder, f"{type(owner).__name__}.{name}", name, now[name]):
                    self._is_unseen = True
        return result

    def compute(self, cache: Any, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        if not (found := self._find(cache)):
            return function(*arguments, **keywords)
        (uses, holder), key = found, as_compared(key_of(cache, arguments, keywords))
        with self._watching_a_fill():
            value = function(*arguments, **keywords)
            if not uses.filled(holder, getattr(cache, "__name__", "a cached function"), key, value):
                self._is_unseen = True
        return value

    def has(self, obj: Any) -> bool:
        return bool(self._read and self._find(obj))

    def _find(self, obj: Any) -> tuple[FirstUses, _Holder] | None:
        found = ((each, each.holders[id(obj)]) for each in self._read if id(obj) in each.holders)
        return next(found, None) if self._pid == os.getpid() else None

    @property
    def _may_keep_any_read(self) -> bool:
        return any(each.may_keep_any_read for each in self._read)

    @around_users_code
    def _watching_items(self) -> Iterator[None]:
        if self._may_keep_any_read:
            self._begin_a_watch()
        try:
            yield
        finally:
            self._end_the_watch()

    @around_users_code
    def _watching_a_fill(self) -> Iterator[None]:
        """The tracer notes the reads of all threads together, from the first fill's start to the last one's end.

        If a fill has given a value a library's object, it goes on for the rest of the items.
        """
        with self._lock:
            self._begin_a_watch()
            self._depth += 1
        try:
            yield
        finally:
            with self._lock:
                self._depth -= 1
                if not (self._depth or self._may_keep_any_read):
                    self._end_the_watch()

    def _begin_a_watch(self) -> None:
        if not self._watcher:
            self._read[0].files.begin()
            self._watcher, self._is_unseen, self._fetches = self._read[0].files, False, users_modules.fetches

    def _end_the_watch(self) -> None:
        watcher, self._watcher = self._watcher, None
        if watcher:
            watcher.end()
            is_unseen = self._is_unseen or self._may_keep_any_read
            self._watches.append(_Watch(watcher.take(), users_modules.fetches != self._fetches, is_unseen))


filling = Filling()
