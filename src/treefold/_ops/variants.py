"""Copies of a value with other numbers in it. The trial of `op` learns from them what rounding and overflow can do."""

import io
import pickle
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._libraries.torch import is_tensor
from treefold._ops.initial import numeric_parts
from treefold._python.objects import CONSTANTS

_LEAST_NUDGE = 2.0**-40  # some thousands of a double's last places
_NUDGE_EPSILONS = 4
_PATTERN = 1021


def nudged(value: Any, random: np.random.Generator) -> Any:
    """Each float has moved by a few last places, as if it had been rounded otherwise."""

    def nudge(part: Any) -> Any:
        if is_tensor(part):
            return part * (1 + _NUDGE_EPSILONS * 2.0**-23 * random.uniform(-1, 1)) if part.is_floating_point() else part
        if (dtype := np.asarray(part).dtype).kind not in "fc":
            return part
        size = max(_NUDGE_EPSILONS * float(np.finfo(dtype).eps), _LEAST_NUDGE)
        factors = (1 + size * random.uniform(-1, 1, min(np.size(part), _PATTERN))).astype(np.finfo(dtype).dtype)
        return _like(part, np.asarray(part) * np.resize(factors, np.shape(part)))

    return _with_numbers(value, nudge)


def at_their_limit(value: Any, *, is_upper: bool) -> Any:
    """Its booleans and narrow integers are the greatest, or the least, that their types hold."""

    def fill(part: Any) -> Any:
        if not (isinstance(part, np.ndarray | np.generic) and is_narrow(part.dtype)):
            return part
        limits = (0, 1) if part.dtype == bool else (np.iinfo(part.dtype.name).min, np.iinfo(part.dtype.name).max)
        return _like(part, np.full(part.shape, limits[is_upper]))

    return _with_leaves(value, fill)


def widened(value: Any, *, is_exact: bool) -> Any:
    """Its numpy numbers have the widest of the usual types. If it `is_exact`, its integers are Python's."""

    def widen(part: Any) -> Any:
        if not isinstance(part, np.ndarray | np.generic):
            return part
        return part.astype(object if is_exact and part.dtype.kind in "iu" else np.promote_types(part.dtype, float))

    return _with_numbers(value, widen)


def counting(value: Any, reversed_axis: int | None = None) -> Any:
    """Each of its arrays counts its own elements."""

    def count(part: Any) -> Any:
        if type(part) is not np.ndarray or not part.ndim:
            return part
        numbers = np.arange(part.size).reshape(part.shape)
        return _like(part, numbers if reversed_axis is None else np.flip(numbers, reversed_axis))

    return _with_leaves(value, count)


def is_narrow(dtype: Any) -> bool:
    """Whether an everyday sum can overflow in it."""
    return isinstance(dtype, np.dtype) and dtype.kind in "biu" and dtype.itemsize < 8


def _like(part: Any, numbers: Any) -> Any:
    if not isinstance(part, np.ndarray):
        return type(part)(numbers[()])
    np.asarray(duplicate := part.copy())[...] = numbers
    return duplicate


def _with_leaves(value: Any, change: Callable[[Any], Any]) -> Any:
    """Inside a library's object, integers may be indexes that compiled code follows unchecked."""
    leaves = {id(leaf): leaf for _, leaf in numeric_parts(value)}
    return _with_numbers(value, lambda part: change(part) if id(part) in leaves else part)


def _with_numbers(value: Any, change: Callable[[Any], Any]) -> Any:
    """A pickler finds the numbers inside any class, and leaves the original alone."""
    parts: list[Any] = []

    class Writer(pickle.Pickler):
        def persistent_id(self, part: Any) -> int | None:
            is_numeric = isinstance(part, np.ndarray | np.generic) and part.dtype.kind in "biufc"
            if is_numeric or is_tensor(part) or type(part) in (float, complex):
                parts.append(change(part))
            elif isinstance(part, CONSTANTS):
                parts.append(part)
            else:
                return None
            return len(parts) - 1

    class Reader(pickle.Unpickler):
        def persistent_load(self, place: int) -> Any:
            return parts[place]

    Writer(file := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
    try:
        return Reader(io.BytesIO(file.getvalue())).load()
    finally:
        parts.clear()  # The two classes hold it in a cycle.
