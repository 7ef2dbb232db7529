"""Containers are unchanged if they hold the very same objects. Reading that is over ten times quicker than pickling.

It serves the tables that workers keep, long collections that `fn` captures, and the containers inside items.
"""

import argparse
import collections
import copyreg
import functools
import itertools
import operator
import sys
import types
from collections.abc import Callable, Collection, Iterable, Iterator, Set
from typing import Any

import numpy as np

from treefold._libraries.data_frames import columns_of_objects, is_a_pandas_table
from treefold._libraries.table import lazy_for, reducer_for
from treefold._python.containers import attributes
from treefold._python.objects import ATOMS, CONSTANTS, is_transparent, shows_all_its_state
from treefold._shipping.pack.lazy_fields import PICKLING_HOOKS, cached_properties, may_be_lazy
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.snapshot import Snapshot
from treefold._shipping.pack.variables import is_a_generator, is_plain_user_class
from treefold._values.arrays import Array

WITH_ATTRIBUTES = (collections.OrderedDict, collections.Counter)
_ORDERED: tuple[Any, ...] = (list, collections.deque)
_UNKEYED = (*_ORDERED, set, bytearray)
_WRAPPERS = (collections.UserDict, collections.UserList, collections.ChainMap, argparse.Namespace)
_FORM = operator.attrgetter("shape", "strides", "dtype", "flags.writeable")
_flatten = itertools.chain.from_iterable


class Contents:
    """What some containers hold now. Arrays of numbers among them are compared by `digests`."""

    def __init__(self, containers: list[Any], digests: Callable[[list[Array]], object] = lambda _: None) -> None:
        self.containers, self._digests = containers, digests
        self._groups = [(kind, [*group]) for kind, group in itertools.groupby(containers, type)]
        self._outline, self._entries = self._read_outline(), tuple(self._read_entries())

    def is_unchanged(self) -> bool:
        return self._read_outline() == self._outline and all(map(operator.is_, self._read_entries(), self._entries))

    def changes(self) -> list[int]:
        """The places of the containers that have changed. Filling a cached property is no change."""
        changed, first, entries = dict[int, None](), 0, iter(self._entries)
        properties = getattr(self.containers, "properties", {})
        for kind, group in () if self.is_unchanged() else self._groups:
            for place, now in _flatten(enumerate(column, first) for column in _columns(kind, group)):
                before, container = [*itertools.islice(entries, self._outline[0][place])], self.containers[place]
                lazy = properties.get(id(container))
                is_filled = lazy and len(now) > len(before) and lazy.keys() >= {*[*container][len(before) :]}
                if not (all(map(operator.is_, now, before)) and (is_filled or len(now) == len(before))):
                    changed[place] = None
            first += len(group)
        return [*changed]

    def _read_entries(self) -> Iterator[Any]:
        return _flatten(_flatten(column for each in self._groups for column in _columns(*each)))

    def _read_outline(self) -> list[Any]:
        """Each container's length, and then what else is compared by value."""
        outline: list[Any] = [lengths := list[int]()]
        for kind, group in self._groups:
            lengths += [1] * len(group) if is_a_generator(kind) else map(len, _flatten(_columns(kind, group)[:1]))
            if kind is np.ndarray:
                outline += [*map(_FORM, group)], self._digests(group)
            elif kind is collections.defaultdict:
                outline += (each.default_factory for each in group)
            elif kind in WITH_ATTRIBUTES:
                outline += map(len, map(vars, group))
        return outline


def _columns(kind: Any, group: list[Any]) -> list[Iterable[Collection[Any]]]:
    """All that containers of one kind hold. A column has a run of entries for each, as long as the container."""
    if issubclass(kind, dict):
        base = kind if kind is collections.OrderedDict else dict
        return [group if kind is dict else map(base.keys, group), map(base.values, group)]
    if kind is np.ndarray:
        return [[each.flat if each.dtype.hasobject else () for each in group]]
    if issubclass(kind, (*_UNKEYED, tuple, frozenset)):
        return [group]
    if issubclass(kind, CONSTANTS):
        return []
    if is_a_generator(kind):  # Equal states give the same interned text.
        return [([sys.intern(Snapshot(each).digest().hex())] for each in group)]
    if _has_slots(kind):
        return _columns(dict, [*map(attributes, group)])
    return [zip(map(vars, group), map(type, group), strict=True)]


def _has_slots(kind: type) -> bool:
    return not kind.__dictoffset__ or any(vars(base).get("__slots__") for base in kind.__mro__)


def _by_kind(level: list[Any]) -> Iterator[tuple[Any, list[Any]]]:
    """Without the atoms."""
    for kind in [each for each in dict.fromkeys(map(type, level)) if each not in ATOMS]:
        yield kind, [each for each in level if type(each) is kind]


def _unseen(group: list[Any], seen: set[int]) -> list[Any]:
    """Each once. It adds their ids to `seen`."""
    ids = {*map(id, group)}
    if len(ids) < len(group) or not ids.isdisjoint(seen):
        group = [*{id(each): each for each in group if id(each) not in seen}.values()]
    seen |= ids
    return group


def all_containers(
    root: Any, is_plain: Callable[[Any, list[Any]], object], exempt: Set[int] = frozenset()
) -> list[Any]:
    """`root`, and all within it that can change. It is empty if anything there is exempt, or is not of a plain kind."""
    containers, seen, level = list[Any](), set[int](), [root]
    while level:
        groups, level = [*_by_kind(level)], []
        for kind, group in groups:
            if not (group := _unseen(group, seen)):
                continue
            if not (is_plain(kind, group) and (not exempt or exempt.isdisjoint(map(id, group)))):
                return []
            containers += () if containers and issubclass(kind, (tuple, frozenset, *CONSTANTS)) else group
            level += _flatten(_flatten(_columns(kind, group)))
    return containers


def hide_nothing(kind: Any, group: list[Any]) -> bool:
    """Whether `Contents` sees all the state of these objects."""
    if kind is np.ndarray:
        return not any(each.dtype.hasobject for each in group)
    if kind in (dict, list, set, frozenset, types.SimpleNamespace) or issubclass(kind, CONSTANTS):
        return kind is not types.FunctionType
    if issubclass(kind, tuple):
        return not kind.__dictoffset__
    is_plain = is_plain_user_class(kind) and shows_all_its_state(group[0])
    return is_plain and not (_has_slots(kind) or cached_properties(kind))


def _is_a_users_list(kind: Any) -> bool:
    """A subclass of `list` or `deque` that is all the user's, and has no pickling of its own."""
    own = (each for each in kind.__mro__[:-1] if each not in _ORDERED)
    hooks = (*PICKLING_HOOKS, "__iter__")
    return issubclass(kind, _ORDERED) and not any(
        is_library_module(each.__module__) or vars(each).keys() & hooks for each in own
    )


def _users_parts(kind: Any, group: list[Any]) -> Iterable[Iterable[Any]]:
    """Of the opaque objects whose copies have them in the same order."""
    if kind is functools.partial:
        return ((*each.args, *each.keywords.values()) for each in group)
    if kind in _WRAPPERS:
        return ([vars(each)] for each in group)
    if _is_a_users_list(kind):
        return map(next(each for each in _ORDERED if issubclass(kind, each)).__iter__, group)
    if kind is np.ndarray:
        return (each.flat for each in group if each.dtype.kind == "O")
    if is_a_pandas_table(kind):
        return _flatten(map(columns_of_objects, group))
    return (_public_containers(kind, each) for each in group) if _travels_as_its_dict(kind) else ()


@functools.lru_cache(maxsize=1024)
def _travels_as_its_dict(kind: Any) -> bool:
    hooks = (*PICKLING_HOOKS, "__setstate__")
    has_hooks = any(vars(each).keys() & hooks for each in kind.__mro__[:-1]) or kind in copyreg.dispatch_table
    is_called = any("__call__" in vars(each) for each in kind.__mro__)  # It may travel by its name, or be built anew.
    return is_transparent(kind) and not (
        has_hooks or is_called or _has_slots(kind) or reducer_for(kind) or lazy_for(kind)
    )


def _public_containers(kind: Any, obj: Any) -> list[Any]:
    """A library's private fields, and those that it fills on a read, are its own affair."""
    held = ((name, each) for name, each in vars(obj).items() if type(each) in (list, dict, set))
    return [each for name, each in held if not may_be_lazy(kind, name)]


def is_opaque(kind: Any) -> bool:
    """Whether `Containers` lists its objects apart."""
    is_open = issubclass(kind, tuple | dict) or kind in (*_UNKEYED, types.SimpleNamespace) or is_a_generator(kind)
    return not (is_open or kind in ATOMS or issubclass(kind, (*CONSTANTS, frozenset)) or is_plain_user_class(kind))


class Containers(list[Any]):
    """Those inside items, in an order that is the same for a copy. A plain object counts as its `__dict__`.

    Random generators count too, since a draw changes them. Whatever else is opaque is listed apart.
    The cells of an array or a frame of objects, the arguments of a `partial` and the `_WRAPPERS` are opened too.
    So are the public lists, dicts and sets of a library's object that travels as its `__dict__`.
    """

    def __init__(self, values: Iterable[Any], left_out: Set[int] = frozenset()) -> None:
        self.ids: set[int] = set()
        self.has_repeats = False
        """Whether any is held more than once."""
        self._repeated: list[Any] = []
        self._opened: set[int] = set()
        self.opaque: list[Any] = []
        """The arrays and the libraries' objects, once for each mention."""
        self.properties: dict[int, dict[str, Any]] = {}
        """The cached properties of objects, by the id of the `__dict__`."""
        level = [*values]
        while level:
            groups, level = [*_by_kind(level)], []
            for kind, group in groups:
                if not left_out.isdisjoint(map(id, group)):
                    group = [each for each in group if id(each) not in left_out]
                level += self._open(kind, group)

    @property
    def all_ids(self) -> set[int]:
        return self.ids | {*map(id, self.opaque)}

    def recurring(self, left_out: Set[int]) -> set[int]:
        """The ids of the opaque objects that are held more than once, or by a container that is."""
        counts = collections.Counter(map(id, self.opaque))
        inside = Containers(self._repeated, left_out).opaque
        return {key for key, count in counts.items() if count > 1} | {*map(id, inside)}

    def _open(self, kind: Any, group: list[Any]) -> Iterable[Any]:
        """Gives what they hold, except for a set, whose order differs from process to process."""
        if issubclass(kind, tuple):
            return _flatten(group)
        if issubclass(kind, dict):
            return _flatten(map(dict.values, self._add(group)))
        if kind in _UNKEYED or is_a_generator(kind):
            new = self._add(group)
            return _flatten(new) if kind in _ORDERED else ()
        if not (kind is types.SimpleNamespace or is_plain_user_class(kind)):
            self.opaque += group if is_opaque(kind) else ()
            return _flatten(_users_parts(kind, _unseen(group, self._opened)))
        if (lazy := cached_properties(kind)) and not _has_slots(kind):
            self.properties |= dict.fromkeys(map(id, map(vars, group)), lazy)
        return _flatten(map(dict.values, map(attributes, self._add(group)))) if _has_slots(kind) else map(vars, group)

    def _add(self, group: list[Any]) -> list[Any]:
        """Gives those that are new."""
        self.extend(new := _unseen(group, self.ids))
        if len(new) < len(group):
            self.has_repeats, firsts = True, {*map(id, new)}
            counts = collections.Counter(map(id, group))
            self._repeated += (each for each in group if counts[id(each)] > (id(each) in firsts))
        return new
