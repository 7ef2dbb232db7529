"""Gives a task its persisted values, and refuses a write to one.

They are mapped copy-on-write, and not read-only, because much compiled code takes only writable arrays.
"""

import contextlib
import functools
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._engine.core.parcels import Parcel, SeriesId
from treefold._engine.partials.parcels import tiling, unpack
from treefold._engine.partials.value_digests import is_plain_array
from treefold._engine.supervision.protocol import INLINE_BYTES
from treefold._errors import ImpureFunction
from treefold._guards.checks.live_copies import refuse_copies
from treefold._guards.checks.live_items import LiveItem, refusing_writes
from treefold._guards.checks.loaded_values import LoadedValues
from treefold._guards.checks.task import CheckedTask
from treefold._python.collector import collect
from treefold._python.contexts import around_users_code
from treefold._python.objects import ATOMS
from treefold._shipping.loading.inputs import is_surely_unwritten
from treefold._shipping.loading.loaded import LoadedJob
from treefold._shipping.pack.lazy_fields import LazyFields
from treefold._shipping.pack.packet import copy_memory
from treefold._shipping.pack.persistence import Columns, ValueCodec
from treefold._shipping.pack.recipe_questions import GainedByValues
from treefold._shipping.pack.variables import take_marks
from treefold._system.libc import same_bytes
from treefold._values.arrays import Array


class PersistedItems:
    def __init__(self) -> None:
        self.parcels: dict[Parcel, Callable[[], memoryview]] = {}
        """The present task's. Each call maps one afresh."""
        self.find_live: Callable[[SeriesId, int], LiveItem | None] = lambda series, index: None
        self.loaded = LoadedValues()
        self._mappings: list[weakref.ref[Any]] = []

    def is_still_mapped(self) -> bool:
        """If the user's code has kept a value, the node must not use its memory again while this process lives."""
        if any(each() is not None for each in self._mappings):
            collect()
        self._mappings = [each for each in self._mappings if each() is not None]
        return bool(self._mappings)

    @around_users_code
    def giving(self, task: CheckedTask, job: LoadedJob, columns: Columns) -> Iterator[None]:
        plain, block, codec = task.items, columns.block, ValueCodec(job)
        span = (plain[0][0], plain[-1][0] + len(plain[-1][1])) if block else task.span
        values: dict[SeriesId, list[Any]] = {series: [] for series in columns.names if series not in columns.live}
        live = {
            series: {at: it for at in range(*span) if (it := self.find_live(series, at))} for series in columns.live
        }
        mapped: list[tuple[Parcel, Array]] = []
        for series, its_values in values.items():
            codec.pinned = {name: job.roots["named"][at] for name, at in columns.named[series].items()}
            for parcel, part in tiling((each for each in self.parcels if each.series == series), span):
                may_last = series in columns.lasting and job.manifest.check_fn
                if may_last and (found := self.loaded.find(parcel, part)):
                    its_values += found
                    continue
                may_last = may_last and self.loaded.has_room_for(parcel)
                stored = np.asarray(copy_memory(self._map(parcel).data)) if may_last else self._map(parcel)
                load = functools.partial(unpack, parcel, stored.data, part, codec)
                its_values += (new := self.loaded.load(parcel, part, load) if may_last else load())
                mapped += [(parcel, stored)] * any(map(is_plain_array, new))
        job.local = codec.local  # The objects that the values have brought are the task's, as a page's are.
        rows = columns.rows(
            [row for _, rows in plain for row in rows] if block else plain,
            values | {series: [its[at].value for at in range(*span)] for series, its in live.items()},
        )
        task.items = [(at, rows[at - span[0] :][: len(its)]) for at, its in plain] if block else rows[:]
        others = {key: [v for v in its if not (type(v) in ATOMS or is_plain_array(v))] for key, its in values.items()}
        lazy = LazyFields(tells_of_fills=lambda kind: False)  # No other item sees what a cached property holds.
        is_checked = job.manifest.check_fn
        marks = _marks(others, lazy, is_first=True) if is_checked else {}
        try:
            with contextlib.ExitStack() as stack:
                for series, its in live.items():
                    is_watched = is_checked and series not in columns.scratch
                    stack.enter_context(refusing_writes(columns.names[series], its, is_checked=is_watched))
                yield
            for series, its in live.items():
                if is_checked and series not in columns.scratch:  # A value may have kept one on its first use.
                    parts = (own := ValueCodec(job)).note_code_in([each.value for each in its.values()])
                    refuse_copies(columns.names[series], parts, job, job.local.values())
                    if new := sorted({*own.names()} - columns.named[series].keys(), key=repr):
                        job.ask(GainedByValues(series, tuple(new)))
            for series in filter(self.loaded.has, values):
                (own := ValueCodec(job)).note_code_in(values[series])
                if own.names():  # It would keep what this job's code has computed, as an accessor does.
                    self.loaded.drop(series)
        finally:
            task.items = plain
        if is_checked:
            now = _marks(others, lazy, is_first=False)
            written = [parcel.series for parcel, stored in mapped if self._has_changed(parcel, stored)]
            for series in [*written, *(series for series in marks if marks[series] != now[series])]:
                items = f"item {span[0]}" if span[1] - span[0] == 1 else f"an item from {span[0]} to {span[1] - 1}"
                raise ImpureFunction(
                    f"fn wrote to the value that {columns.names[series]} has for {items}. A persisted value never "
                    "changes, so the write would be lost. Work on a copy, and persist that to keep it."
                )

    def _has_changed(self, parcel: Parcel, stored: Array) -> bool:
        if parcel.nbytes > INLINE_BYTES and is_surely_unwritten(stored.ctypes.data, len(stored)):
            return False
        return not same_bytes(stored, self._map(parcel))

    def _map(self, parcel: Parcel) -> Array:
        view = self.parcels[parcel]()
        if not isinstance(view.obj, bytearray):
            self._mappings.append(weakref.ref(view.obj))
        return np.asarray(view)


def _marks(values: dict[SeriesId, list[Any]], lazy: LazyFields, *, is_first: bool) -> dict[SeriesId, Any]:
    with lazy.marking(is_first):
        return {series: take_marks([("", its)], lazy=lazy) for series, its in values.items() if its}
