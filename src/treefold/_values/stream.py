"""`treefold.stream`: an input that `fn` may begin to read before all of it has come."""

import operator
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from treefold._values.arrays import Array
from treefold._values.forms import extent_of

gates: set[Callable[[list[tuple[int, int]]], None]] = set()
"""In a worker, one for each job whose inputs are arriving. It returns once those ranges of addresses are here."""
_LEAST_GAP_BYTES, _MOST_SLICES = 256 << 10, 128  # A smaller gap holds no whole block.
_held = weakref.WeakValueDictionary[int, Array]()


class Stream(NDArrayOperatorsMixin):
    """What `treefold.stream` returns."""

    __slots__ = ("__weakref__", "_holder")
    __array_ufunc__: Any  # It has none, so operators and ufuncs go through `__array__`.

    def __init__(self, array: Array) -> None:
        own = array.view(np.ndarray)  # A pickle can tell this object from a plain reference to the same memory.
        _held[id(own)] = own
        # Some code reads any array that the collector shows it in a value, and the collector cannot see past `flat`.
        self._holder = own.flat if gates else own

    @property
    def _array(self) -> Array:
        return self._holder if isinstance(self._holder, np.ndarray) else self._holder.base

    @property
    def shape(self) -> tuple[int, ...]:
        return self._array.shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._array.dtype

    @property
    def ndim(self) -> int:
        return self._array.ndim

    def __len__(self) -> int:
        return len(self._array)

    def __getitem__(self, key: Any) -> Any:
        if gates:
            await_bytes(box_around(self._array, key))
        return self._array[key]

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(len(self)))

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        return np.asarray(self[...], dtype) if copy is None else np.array(self[...], dtype, copy=copy)

    def __bool__(self) -> bool:
        return bool(self[...])

    def __contains__(self, value: object) -> bool:
        return value in self[...]

    def __hash__(self) -> int:
        return id(self)

    def __reduce__(self) -> Any:
        await_bytes(self._array)  # Whatever copies or pickles it is about to read it.
        return Stream, (self._array,)

    def __repr__(self) -> str:
        return f"treefold.stream(<{self.dtype} array of shape {self.shape}>)"


def stream(array: Array | Stream) -> Stream:
    """Let `fn` begin before all of `array` has reached its node.

    `model[box]` waits for that part only, and gives what `array[box]` does. `np.asarray(model)` waits for all of it.
    Nothing is copied, and outside a worker nothing waits.
    """
    if isinstance(array, Stream):
        return array
    if type(array) not in (np.ndarray, np.memmap):
        raise TypeError(f"treefold.stream takes a plain numpy array of numbers, not {type(array).__name__}")
    if array.dtype.kind not in "biufc":
        raise TypeError(f"treefold.stream takes an array of numbers, not one of dtype {array.dtype}")
    return Stream(array)


def await_bytes(array: Array) -> None:
    for gate in tuple(gates) if gates and array.size else ():
        gate(_stretches_of(array))


def _stretches_of(array: Array) -> list[tuple[int, int]]:
    """One, or one for each slice of its slowest axis if those lie far apart, as in `model[:, box]`."""
    start, stop, _ = extent_of(array)
    axes = ((abs(step), count) for step, count in zip(array.strides, array.shape, strict=True) if count > 1)
    step, count = max(axes, default=(0, 1))
    nbytes = stop - start - (count - 1) * step
    if step - nbytes < _LEAST_GAP_BYTES or count > _MOST_SLICES:
        return [(start, stop)]
    return [(at, at + nbytes) for at in range(start, stop, step)]


def unread(model: Stream) -> Array:
    """For code that looks at where it lies. Its bytes may not be here."""
    return model._array


def ids_of_streamed_arrays() -> set[int]:
    return {id(array) for each in _held.valuerefs() if (array := each()) is not None}


def box_around(array: Array, key: Any) -> Array:
    """A view that has every element of `array[key]`, made without reading any. If in doubt it is the whole array."""
    try:
        parts = [bound for part in (key if isinstance(key, tuple) else (key,)) for bound in _bounds_of(part)]
        box: Array = array[(*parts, *[...] * (... not in parts))]  # With `...`, even one element is a view.
    except (TypeError, ValueError, IndexError):
        return array
    return box


def _bounds_of(part: Any) -> list[Any]:
    """Basic indexes for the same axes."""
    if part is None or part is ... or type(part) is slice:
        return [part]
    if type(part) is int or isinstance(part, np.integer):
        return [operator.index(part)]
    if not isinstance(part, np.ndarray | list | tuple | range | bool | np.bool_):
        raise TypeError
    index = np.asarray(part)
    if index.dtype.kind == "b":
        axes = range(index.ndim)
        return [_around(np.flatnonzero(index.any(tuple({*axes} - {axis})))) for axis in axes]
    return [_around(index.astype(np.intp, casting="same_kind", copy=False) if index.size else index)]


def _around(index: Array) -> slice:
    if not index.size:
        return slice(0)
    low, high = int(index.min()), int(index.max())
    return slice(None) if low < 0 <= high else slice(low, high + 1 or None)
