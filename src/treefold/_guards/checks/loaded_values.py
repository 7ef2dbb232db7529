"""Plain persisted values that are costly to load, or compile as they are used. A worker keeps them for later calls."""

import time
from collections.abc import Callable
from typing import Any

from treefold._engine.core.parcels import Parcel, SeriesId
from treefold._engine.core.tree import Span
from treefold._engine.partials.value_digests import is_plain_array
from treefold._python.objects import walk
from treefold._shipping.pack.caches import recipe_of

MOST_BYTES, MOST_PARCEL_BYTES = 256 << 20, 64 << 20
"""They are private copies, since the node may move its own to disk."""
_LEAST_LOAD_S, _LOAD_RATE, _MOST_SEARCHED = 0.002, 250e6, 1000


class LoadedValues:
    def __init__(self) -> None:
        self._values: dict[tuple[Parcel, int], Any] = {}
        self._nbytes: dict[SeriesId, int] = {}
        self.building_s = 0.0
        """What it has taken to load those that it has kept, since this was last reset."""

    def find(self, parcel: Parcel, span: Span) -> list[Any] | None:
        keys = [(parcel, index) for index in range(*span)]
        return [self._values[key] for key in keys] if all(key in self._values for key in keys) else None

    def has(self, series: SeriesId) -> bool:
        return series in self._nbytes

    def has_room_for(self, parcel: Parcel) -> bool:
        most_bytes = min(MOST_PARCEL_BYTES, MOST_BYTES - sum(self._nbytes.values()))
        return parcel.is_irreplaceable and parcel.nbytes <= most_bytes

    def load(self, parcel: Parcel, span: Span, unpack: Callable[[], list[Any]]) -> list[Any]:
        began, values = time.thread_time(), unpack()
        seconds = time.thread_time() - began
        is_slow = seconds > len(values) * _LEAST_LOAD_S + parcel.nbytes / _LOAD_RATE
        pays = is_slow or any(callable(each) and recipe_of(each) for each in walk(values[:1], most=_MOST_SEARCHED))
        if pays and not any(map(is_plain_array, values)):  # A write to one shows only against its parcel.
            self._values |= {(parcel, index): value for index, value in enumerate(values, span[0])}
            self._nbytes[parcel.series] = self._nbytes.get(parcel.series, 0) + parcel.nbytes
            self.building_s += max(seconds, 1e-6)
        return values

    def drop(self, series: SeriesId) -> None:
        if self._nbytes.pop(series, 0):
            self._values = {key: value for key, value in self._values.items() if key[0].series != series}
