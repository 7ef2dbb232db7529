"""Notices changes to one copy of a job's state."""

import enum
import functools
import io
import time
import weakref
from collections import defaultdict
from typing import Any

import numpy as np

from treefold._errors import ImpureFunction
from treefold._guards.checks.cached_values import CachedValues, tell_of_fills
from treefold._guards.checks.item_writes import ItemWrites
from treefold._guards.checks.kept_marks import KeptMarks
from treefold._libraries.table import lazy_for
from treefold._python.objects import walk
from treefold._shipping.loading.loaded import SHARED_MEMORY, LoadedJob
from treefold._shipping.pack.arrays import extent_of
from treefold._shipping.pack.bundles import arrays_in
from treefold._shipping.pack.contents import Contents, all_containers, hide_nothing
from treefold._shipping.pack.lazy_fields import LazyFields
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.reach import class_variables
from treefold._shipping.pack.snapshot import Snapshot
from treefold._shipping.pack.variables import (
    Mark,
    Variables,
    afresh,
    changes,
    is_a_generator,
    leaves,
    quoted,
    take_marks,
)
from treefold._values.arrays import Array

_MOST_SEARCHED = 1000
_LONG = 1024
"""So many plain objects, such as a list of shots, are quicker to compare by identity than to pickle."""


class Write(enum.Enum):
    """The kinds that have different remedies."""

    PLAIN = enum.auto()
    GLOBAL = enum.auto()
    """A global or a closure's variable was bound to another object, so `scratch=` cannot list it."""
    DRAW = enum.auto()
    SPARSE = enum.auto()
    POSITION = enum.auto()
    LOOK_UP = enum.auto()
    FLOATS = enum.auto()


class Watch:
    """It looks after every task, before the value counts. Under `scratch=True` it sees only writes to files."""

    def __init__(self, job: LoadedJob, items: ItemWrites) -> None:
        self._job, self._items, self._scratch = job, items, job.roots["scratch"]
        self._scratch_arrays: list[Array] = []
        if self._scratch:
            held = Snapshot(self._scratch)
            self._scratch_arrays = [each for each, _ in held.arrays if isinstance(each, np.ndarray)]
            # These may have no array until it is first used.
            self._scratch = [*{id(each): each for each in [*self._scratch, *_lazy_parts(held)]}.values()]
        self._is_scratch = functools.partial(_lies_in_any, self._scratch_arrays)
        exempt = set(map(id, self._scratch))
        self._plain = [each for _, each in job.tables if not exempt or exempt.isdisjoint(map(id, each.containers))]
        exempt |= {id(each.containers[0]) for each in self._plain}
        for value in {id(each): each for _, each in job.leaves()}.values() if job.manifest.check_fn else ():
            is_long = type(value) in (list, tuple, dict) and len(value) >= _LONG and not arrays_in(value)
            if is_long and (containers := all_containers(value, hide_nothing, exempt)):
                self._plain.append(Contents(containers, self._digests))
        self._lazy, self._marks = LazyFields(tell_of_fills, self._is_scratch), dict[str, Mark]()
        own = weakref.proxy(self)  # A cycle would keep a cache's files open after the job.
        self.cached = CachedValues(
            self._lazy,
            lambda value, is_first: own._mark_of(value, is_first),
            lambda obj: own._name_of(obj),
            job.manifest.most_fills_told,
            job.folder.position,
        )
        self._kept = KeptMarks(lambda arrays: own._digests(arrays))
        self._bindings: dict[str, int] = {}
        self._mark([*job.variables()])
        self._page: tuple[list[bytes], list[bytes]] = [], []
        self.look_s = 0.0
        """The processor time of the last look."""
        job.on_new_variables = self._add

    def before_first_item(self) -> None:
        self._page = self._of_files(self._items.files), self._digests(self._items.overlaps)

    def look(self) -> dict[str, Write]:
        """The variables that have changed."""
        job, used_s = self._job, time.thread_time()
        if not job.manifest.check_fn:
            if job.files or self._items.files:
                job.inputs.scan()
                self._refuse_writes_to_files([])
            return {}
        job.inputs.scan()
        now = self._take(job.variables(), self._exempt(), is_first=False)
        names = [*changes(self._marks, now), *sorted(cached := self.cached.changes())]
        self.look_s = time.thread_time() - used_s
        self._refuse_writes_to_files(names)
        names += [SHARED_MEMORY] * (self._digests(self._items.overlaps) != self._page[1])
        return self._sorted_by_kind(names, cached) if names else {}

    def _sorted_by_kind(self, names: list[str], cached: dict[str, Any]) -> dict[str, Write]:
        bindings, values = self._bindings_of([*self._job.variables()]), dict(self._job.leaves())
        rebound = [name for name in bindings | self._bindings if bindings.get(name) != self._bindings.get(name)]
        writes = {}
        for name in names:
            if owner := next((each for each in rebound if f"{name}.".startswith(f"{each}.")), None):
                writes[owner] = Write.GLOBAL
            elif is_a_generator(type(value := values.get(name))):
                writes[name] = Write.DRAW
            elif any(
                issubclass(type(part), io.IOBase) for part in walk([cached.get(name, value)], most=_MOST_SEARCHED)
            ):
                writes[name] = Write.POSITION
            elif issubclass(type(value), defaultdict):
                writes[name] = Write.LOOK_UP
            elif type(value) is np.ndarray and value.dtype.kind in "fc":
                writes[name] = Write.FLOATS
            else:
                is_sparse = any(hasattr(type(part), "sum_duplicates") for part in walk([value], most=_MOST_SEARCHED))
                writes[name] = Write.SPARSE if is_sparse else Write.PLAIN
        return writes

    def _bindings_of(self, variables: list[tuple[str, Any]]) -> dict[str, int]:
        """Of the globals, and of the closures that they hold. They only choose a remedy, so an id will do."""
        parts = (leaf for name, value in variables for leaf in leaves(name, value, ()))
        return {name: id(value) for name, value in [*(each for each in parts if "." not in each[0]), *variables]}

    def _refuse_writes_to_files(self, names: list[str]) -> None:
        job = self._job
        if self._of_files(job.files) != job.digests_of_files or self._of_files(self._items.files) != self._page[0]:
            raise ImpureFunction(
                f"fn, op or setup wrote to {quoted(names) or 'an array'}, a memory map of a file or a very large array "
                "in which items overlap. Workers have copies, so the file or the other items would stay as they are, "
                "whatever scratch= says. Work on a copy and return the values, or open the file inside fn. "
                'If a map is only work space, open it with mode="c" and list it in scratch=.'
            )

    def _of_files(self, arrays: list[Array]) -> list[bytes]:
        return [*map(self._job.inputs.digest, arrays)]

    def _add(self, variables: Variables) -> None:
        self._mark([*variables])

    def _mark(self, variables: list[tuple[str, Any]]) -> None:
        if self._job.manifest.check_fn:
            new = self._take(variables, self._exempt(), is_first=True)
            if taken := new.keys() & self._marks.keys():  # A late global may have the name of a closure's variable.
                now = self._take(self._job.variables(), self._exempt(), is_first=False)
                for name in taken:
                    is_unchanged = name in now and all(each in now[name].parts() for each in self._marks[name].parts())
                    new[name] = now[name] if is_unchanged else self._marks[name]
            self._marks |= new
            self._bindings |= self._bindings_of(variables)
            self.cached.add_new_caches()

    def _name_of(self, obj: Any) -> object:
        return self._job.token_of(obj) or self._job.input_names.of(obj)

    def _mark_of(self, value: Any, is_first: bool) -> object:
        is_a_class = issubclass(type(value), type) and not is_library_module(value.__module__)
        variables = class_variables([value]) if is_a_class else [("", value)]
        exempt = self._scratch + [each.containers[0] for each in self._plain]
        return self._take(variables, exempt, is_first, keeps=False)  # It would keep what a cache has dropped.

    def _exempt(self) -> list[Any]:
        # One that has changed is marked as anything else is. The others keep their places in the list.
        return [*self._scratch, *(each.containers[0] if each.is_unchanged() else each for each in self._plain)]

    def _take(self, variables: Variables, exempt: list[Any], is_first: bool, keeps: bool = True) -> dict[str, Mark]:
        of_array = self._digest if self._scratch_arrays else self._job.inputs.digest
        recall = functools.partial(self._kept.recall, exempt, is_first) if keeps else afresh
        with self._lazy.marking(is_first):
            return take_marks(variables, exempt, of_array, (), self._digests, self._lazy, recall)

    def _digests(self, arrays: list[Array]) -> list[bytes]:
        return [*map(self._digest, arrays)] if self._scratch_arrays or not arrays else self._job.inputs.digests(arrays)

    def _digest(self, array: Array) -> bytes:
        return b"" if self._is_scratch(array) else self._job.inputs.digest(array)


def _lazy_parts(snapshot: Snapshot) -> list[Any]:
    kinds: list[tuple[Any, Any]] = [(type(each), each) for _, each in snapshot.memo.copy().values()]
    return [each for kind, each in kinds if lazy_for(kind)]


def _lies_in_any(others: list[Array], array: Array) -> bool:
    return any(_lies_in(array, each) for each in others)


def _lies_in(array: Array, other: Array) -> bool:
    (start, stop, _), (low, high, _) = extent_of(array), extent_of(other)
    return low <= start and stop <= high and (other.flags.forc or (start, array.strides) == (low, other.strides))
