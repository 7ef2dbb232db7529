"""Tables: large plain data, such as a dict of tuples. One that has not changed is not pickled or loaded again.

A table has a pickle of its own, to which the job's refers. Nothing in it has code or hidden state.
"""

import collections
import itertools
import operator
import pickle
import time
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._engine.core.blocks import digest
from treefold._python.references import other_references
from treefold._shipping.pack.contents import WITH_ATTRIBUTES, Contents, all_containers
from treefold._shipping.pack.pickling import DeferredCall, Loader, receive

_MAPPINGS = {dict, collections.defaultdict, *WITH_ATTRIBUTES}
_NESTED = {list, set, tuple, frozenset, *_MAPPINGS}
KINDS = frozenset({*_NESTED, np.ndarray})
_FACTORIES = (None, int, float, str, list, set, dict)
_LEAST_LENGTH, _LEAST_ENTRIES, _DEEPEST = 64, 8192, 8
_UNUSED_S = 3600.0
_Dump = Callable[[list[Any]], bytes]
"""Gives the pickle of a table's containers, or nothing if that depends on a job."""


# In the caller


class _PickledTable(Contents):
    def __init__(self, containers: list[Any], data: bytes) -> None:
        super().__init__(containers)
        self.data, self.name = data, digest(memoryview(data))
        self.positions = dict(zip(map(id, containers), itertools.count()))
        self.used_at = time.monotonic()


_pickled: dict[int, _PickledTable] = {}


def forget_tables(*, even_if_wanted: bool = False) -> None:
    """Let go of those that the program has let go of."""
    for key, table in list(_pickled.items()):
        is_held = other_references(table.containers, 0) > 1  # The table also lists it by its kind.
        if even_if_wanted or not is_held or time.monotonic() - table.used_at > _UNUSED_S:
            _pickled.pop(key, None)


class TableFinder:
    """Finds the tables in one pickle."""

    def __init__(self, dump: _Dump, *, with_data: bool) -> None:
        self._dump, self._with_data = dump, with_data
        self.nbytes = 0
        self._homes: dict[int, tuple[_PickledTable, DeferredCall] | None] = {}
        """The table of each container that has been met. One that the pickle holds itself has none."""

    def reference_to(self, container: Any) -> DeferredCall | None:
        """If it is a table or a part of one."""
        if (key := id(container)) not in self._homes:
            table = _table_of(container, self._dump) if _looks_large(container) else None
            if table and table.positions.keys().isdisjoint(self._homes.keys()):
                data = pickle.PickleBuffer(table.data) if self._with_data else None
                self._homes |= dict.fromkeys(table.positions, (table, DeferredCall(receive, "table", table.name, data)))
                self.nbytes += len(table.data)
        if home := self._homes.setdefault(key, None):
            return DeferredCall(operator.getitem, home[1], home[0].positions[key])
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


def _table_of(value: Any, dump: _Dump) -> _PickledTable | None:
    def is_plain(kind: Any, group: list[Any]) -> bool:
        if kind is collections.defaultdict:
            return all(each.default_factory in _FACTORIES for each in group)
        return (kind in _NESTED or group[0] is value) and not (kind in WITH_ATTRIBUTES and any(map(vars, group)))

    table = _pickled.pop(id(value), None)
    if not (table and table.is_unchanged()):
        del table
        forget_tables()
        if not ((containers := all_containers(value, is_plain)) and (data := dump(containers))):
            return None
        table = _PickledTable(containers, data)
    table.used_at, _pickled[id(value)] = time.monotonic(), table
    return table


# In a worker


class KeptTables:
    """Those of the last job that had any, in its order. A copy of a job takes them out while it is loaded."""

    def __init__(self) -> None:
        self._kept: dict[int, tuple[bytes, Contents]] = {}

    def take(self, position: int, name: bytes, data: memoryview) -> Contents:
        kept = self._kept.pop(position, None)
        if kept and kept[0] == name and kept[1].is_unchanged():
            return kept[1]
        del kept  # It must go before its successor takes as much memory.
        return Contents(Loader([data], []).load())

    def give_back(self, tables: list[tuple[bytes, Contents]]) -> None:
        if tables:
            self._kept = dict(enumerate(tables))
