"""A long list, tuple or dict of plain arrays, such as a model's layers, is pickled at once and not array by array."""

import itertools
import pickle
from operator import getitem
from typing import Any, NamedTuple

import numpy as np

from treefold._shipping.pack.arrays import runs_of
from treefold._shipping.pack.pickling import NEXT_BUFFER, DeferredCall
from treefold._values.arrays import Array, Index

LEAST_ARRAYS = 16


class Arrays(NamedTuple):
    keys: list[Any]
    values: list[Array]
    forms: list[tuple[Any, Index, Index, bool, int]]
    """A dtype, a shape, strides, whether it is writable, and how many arrays in a row are so."""


def arrays_in(container: Any) -> Arrays | None:
    """None unless it is a long container of only arrays of numbers."""
    if (kind := type(container)) not in (list, tuple, dict) or len(container) < LEAST_ARRAYS:
        return None
    values = container.values() if kind is dict else container
    if type(next(iter(values))) is not np.ndarray or {*map(type, values := [*values])} != {np.ndarray}:
        return None
    keys = [*container] if kind is dict else []
    forms = [(each.dtype, each.shape, each.strides, each.flags.writeable, count) for each, count in runs_of(values)]
    are_numbers = all(dtype.kind in "biufc" and dtype.metadata is None for dtype, _, _, _, _ in forms)
    return Arrays(keys, values, forms) if are_numbers and {str, int}.issuperset(map(type, keys)) else None


class Bundles:
    """Those of one pickle."""

    def __init__(self, beside: list[tuple[Array, Any]]) -> None:
        self._beside = beside
        self._containers: dict[int, tuple[Any, DeferredCall | None]] = {}
        self._homes: dict[int, tuple[DeferredCall, dict[int, int]] | None] = {}
        """The bundle of each array that has been met. One that the pickle holds itself has none."""

    def reference_to_array(self, array: Array) -> DeferredCall | None:
        home = self._homes.setdefault(id(array), None)
        return home and DeferredCall(getitem, home[0], home[1][id(array)])

    def reference_to(self, container: Any) -> DeferredCall | None:
        """If it is one."""
        if (key := id(container)) not in self._containers:
            self._containers[key] = container, self._bundle(container)
        return self._containers[key][1]

    def _bundle(self, container: Any) -> DeferredCall | None:
        if not (found := arrays_in(container)):
            return None
        keys, arrays, forms = found
        homes = dict(zip(map(id, arrays), itertools.count()))
        is_usual = all(is_writable and all(shape) for _, shape, _, is_writable, _ in forms)
        if not is_usual or len(homes) < len(arrays) or not self._homes.keys().isdisjoint(homes.keys()):
            return None
        bundle = DeferredCall(_load, [NEXT_BUFFER] * len(arrays), pickle.dumps(forms))
        self._beside += zip(arrays, itertools.repeat(()))
        self._homes |= dict.fromkeys(homes, (bundle, homes))
        return DeferredCall(_with_keys, bundle, keys) if keys else DeferredCall(type(container), bundle)


def _with_keys(arrays: list[Array], keys: list[Any]) -> dict[Any, Array]:
    """The keys come second, since they may have a buffer too, and buffers are read in the order of their adding."""
    return dict(zip(keys, arrays, strict=True))


def _load(buffers: list[Any], forms: bytes) -> list[Array]:
    rest = iter(buffers)
    return [
        np.ndarray(shape, dtype, *buffer)
        for dtype, shape, _, _, count in pickle.loads(forms)
        for buffer in itertools.islice(rest, count)
    ]
