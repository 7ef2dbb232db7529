"""Tables: large plain data, such as a dict of tuples. One that has not changed is not pickled or loaded again.

A table has a pickle of its own, to which the job's refers. Nothing in it has code or hidden state, so it is unchanged
if its containers hold the very same objects. Reading that is over ten times quicker than pickling.
"""

import collections
import itertools
import operator
import pickle
import time
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from treefold._core.blocks import digest
from treefold._pack.packages import top_of
from treefold._pack.pickling import Call, Loader, Pickler, dump, receive
from treefold._python.objects import ATOMS
from treefold._python.references import other_references

_WITH_ATTRIBUTES = {collections.OrderedDict, collections.Counter}
_MAPPINGS = {dict, collections.defaultdict, *_WITH_ATTRIBUTES}
_IMMUTABLE = {tuple, frozenset}
_NESTED = {list, set, *_MAPPINGS, *_IMMUTABLE}
KINDS = frozenset({*_NESTED, np.ndarray})
_FACTORIES = (None, int, float, str, list, set, dict)
_MODULES = {"abc", "builtins", "collections", "datetime", "decimal", "fractions", "numpy"}
_LEAST_LENGTH, _LEAST_ENTRIES, _MOST_ENTRIES, _DEEPEST = 64, 8192, 100_000_000, 8
_UNUSED_S = 3600.0


class Table:
    def __init__(self, containers: list[Any]) -> None:
        """`containers` are the table itself, and then all within it that can change."""
        self.containers = containers
        self._by_kind = _by_kind(containers)
        self._outline, self._entries = self._read_outline(), tuple(_entries(self._by_kind))

    def is_unchanged(self) -> bool:
        return self._read_outline() == self._outline and all(map(operator.is_, _entries(self._by_kind), self._entries))

    def _read_outline(self) -> list[Any]:
        outline: list[Any] = [*map(len, self.containers)]
        for kind, group in self._by_kind.items():
            if kind is np.ndarray:
                outline += [(each.shape, each.strides, each.flags.writeable) for each in group]
            elif kind is collections.defaultdict:
                outline += [each.default_factory for each in group]
            elif kind in _WITH_ATTRIBUTES:
                outline += map(len, map(vars, group))
        return outline


def _by_kind(containers: Iterable[Any]) -> dict[type, list[Any]]:
    groups = collections.defaultdict[type, list[Any]](list)
    for kind, run in itertools.groupby(containers, type):
        groups[kind] += run
    return groups


def _entries(by_kind: dict[type, list[Any]]) -> Iterator[Any]:
    runs: list[Iterable[Any]] = []
    for kind, group in by_kind.items():
        runs.append([each.flat for each in group] if kind is np.ndarray else group)
        runs.append(map(operator.methodcaller("values"), group if kind in _MAPPINGS else ()))
    return itertools.chain.from_iterable(itertools.chain(*runs))


# In the caller


class _PickledTable(Table):
    def __init__(self, containers: list[Any]) -> None:
        self.data = b"".join(dump(_TablePickler, containers).frames)
        super().__init__(containers)
        self.name = digest(memoryview(self.data))
        self.positions = dict(zip(map(id, containers), itertools.count()))
        self.used_at = time.monotonic()


class _TablePickler(Pickler):
    def reducer_override(self, obj: Any) -> Any:
        if top_of(type(obj).__module__) not in _MODULES:
            raise pickle.PicklingError("such as a time zone of the user's")
        return NotImplemented

    def nan_token(self, nan: float) -> int:
        raise pickle.PicklingError("its identity belongs to a job")


_pickled: dict[int, _PickledTable] = {}


def forget_tables(*, even_if_wanted: bool = False) -> None:
    """Let go of those that the program has let go of."""
    for key, table in list(_pickled.items()):
        is_held = other_references(table.containers, 0) > 1  # The table also lists it by its kind.
        if even_if_wanted or not is_held or time.monotonic() - table.used_at > _UNUSED_S:
            _pickled.pop(key, None)


class TableFinder:
    """Finds the tables in one pickle."""

    def __init__(self, *, with_data: bool) -> None:
        self._with_data = with_data
        self.nbytes = 0
        self._homes: dict[int, tuple[_PickledTable, Call] | None] = {}
        """The table of each container that has been met. One that the pickle holds itself has none."""

    def reference_to(self, container: Any) -> Call | None:
        """If it is a table or a part of one."""
        if (key := id(container)) not in self._homes:
            table = _table_of(container) if _looks_large(container) else None
            if table and table.positions.keys().isdisjoint(self._homes.keys()):
                data = pickle.PickleBuffer(table.data) if self._with_data else None
                self._homes |= dict.fromkeys(table.positions, (table, Call(receive, "table", table.name, data)))
                self.nbytes += len(table.data)
        if home := self._homes.setdefault(key, None):
            return Call(operator.getitem, home[1], home[0].positions[key])
        return None

    def has_met(self, container: Any) -> bool:
        return id(container) in self._homes


def _looks_large(value: Any) -> bool:
    """By its first entries. A short container may hold a table beside things that change."""
    if type(value) is np.ndarray:
        return bool(value.size >= _LEAST_ENTRIES)
    count = 1
    for _ in range(_DEEPEST if len(value) >= _LEAST_LENGTH else 0):
        if type(value) not in _NESTED or not value:
            break
        count, value = count * len(value), next(iter(value.values() if type(value) in _MAPPINGS else value))
    return count >= _LEAST_ENTRIES


def _table_of(value: Any) -> _PickledTable | None:
    table = _pickled.pop(id(value), None)
    if not (table and table.is_unchanged()):
        del table
        forget_tables()
        try:
            table = _PickledTable(_containers_in(value))
        except pickle.PicklingError:
            return None
    table.used_at, _pickled[id(value)] = time.monotonic(), table
    return table


def _containers_in(value: Any) -> list[Any]:
    found, level = {id(value): value}, _by_kind([value])
    for _ in range(_DEEPEST):
        factories = (each.default_factory for each in level.get(collections.defaultdict, ()))
        attributes = (vars(each) for kind in _WITH_ATTRIBUTES for each in level.get(kind, ()))
        is_vast = sum(sum(map(len, group)) for group in level.values()) > _MOST_ENTRIES
        if is_vast or any(attributes) or any(each not in _FACTORIES for each in factories):
            break
        entries = list(_entries(level))
        if not (kinds := set(map(type, entries)) - ATOMS):
            return list(found.values())
        if not kinds <= _NESTED:
            break
        level = _by_kind(itertools.compress(entries, map(kinds.__contains__, map(type, entries))))
        for kind in [kind for kind in level if kind not in _IMMUTABLE]:
            new = {key: each for each in level[kind] if (key := id(each)) not in found}
            found |= new
            level[kind] = list(new.values())
    raise pickle.PicklingError("it is not plain data")


# In a worker


class KeptTables:
    """Those of the last job that had any, in its order. A copy of a job takes them out while it is loaded."""

    def __init__(self) -> None:
        self._kept: dict[int, tuple[bytes, Table]] = {}

    def take(self, position: int, name: bytes, data: memoryview) -> Table:
        kept = self._kept.pop(position, None)
        if kept and kept[0] == name and kept[1].is_unchanged():
            return kept[1]
        del kept  # It must go before its successor takes as much memory.
        return Table(Loader([data], []).load())

    def give_back(self, tables: list[tuple[bytes, Table]]) -> None:
        if tables:
            self._kept = dict(enumerate(tables))
