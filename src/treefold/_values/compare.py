"""Compares values by what they hold. Equal values need not have equal pickles, and `==` often gives no answer."""

import math
import numbers
import sys
from collections.abc import Iterator, Mapping, Set
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._libraries.cupy import is_cupy_array
from treefold._libraries.table import row_of
from treefold._libraries.torch import is_tensor, numbers_of
from treefold._python.objects import ATOMS, CONSTANTS

Summary = dict[str, Any]
"""A small description of a value: text or `_Numbers` for each of its parts, by path."""

_BLOCKS = 4096
_NOISE_EPSILONS = 16
_MOST_SORTED = 1 << 20
_LEAST_TOLERANCE = 1e-5
_SHORT_FLOAT_TOLERANCE = 0.1


class _Numbers(NamedTuple):
    exact: str
    shape: tuple[int, ...] = ()
    sample: Any = None
    """The number, or the means of an array's blocks."""
    tolerance: float = 0.0

    def __repr__(self) -> str:
        return self.exact


def summarize(value: Any, *, in_order: bool = True) -> Summary:
    """Without `in_order`, lists and all but huge arrays are sorted first."""
    summary: Summary = {}
    _add(summary, "", value, {}, in_order)
    return summary


def digest(value: Any) -> str:
    """Equal, in any process, for values with the same bits."""
    return _digest(repr(sorted(summarize(value).items())).encode(errors="replace"))


def differences(first: Summary, second: Summary) -> set[str]:
    """The paths at which the bits differ."""
    return (second.keys() - first.keys()) | {
        path
        for path, part in first.items()
        if (other := second.get(path)) is not part and getattr(part, "exact", part) != getattr(other, "exact", other)
    }


def clear_differences(first: Summary, second: Summary, terms: list[Summary]) -> set[str]:
    """The paths at which they differ by more than rounding can explain, if they are both made of `terms`."""
    if not (paths := differences(first, second)):
        return paths
    # A part that is a small difference of large ones, such as a third moment, has their rounding errors.
    noise = max((_size(each) * _epsilon(each) for each in first.values() if type(each) is _Numbers), default=0)
    return {
        path
        for path in paths
        if _differ(_NOISE_EPSILONS * noise, *(each.get(path) for each in (first, second, *terms)))
    }


def distances(first: Summary, second: Summary) -> dict[str, float]:
    """How far apart their numbers are, by path. Where anything else differs, that is infinitely far."""
    found = {}
    for path in differences(first, second):
        a, b = first.get(path), second.get(path)
        found[path] = math.inf
        if type(a) is _Numbers and type(b) is _Numbers and a.shape == b.shape:
            with np.errstate(all="ignore"):
                is_apart = ~np.isclose(a.sample, b.sample, 0, 0, equal_nan=True)
                gaps = np.abs(np.subtract(a.sample, b.sample))
            found[path] = float(np.nan_to_num(gaps, nan=math.inf, posinf=math.inf).max(initial=0, where=is_apart))
    return found


def last_place(part: Any) -> float:
    """About what one rounding changes in a part of a summary."""
    return _size(part) * _epsilon(part) if type(part) is _Numbers else 0.0


def _size(numbers: _Numbers) -> float:
    return float(np.abs(numbers.sample).max(initial=0, where=np.isfinite(numbers.sample)))


def _epsilon(numbers: _Numbers) -> float:
    return sys.float_info.epsilon if numbers.tolerance == _LEAST_TOLERANCE else numbers.tolerance**2


def _differ(noise: float, a: Any, b: Any, *terms: Any) -> bool:
    if type(a) is not _Numbers or type(b) is not _Numbers or a.shape != b.shape:
        return True
    known = [each for each in (a, b, *terms) if type(each) is _Numbers]
    with np.errstate(all="ignore"):
        tolerance = max(map(_size, known)) * max(each.tolerance for each in known)
        return not np.allclose(a.sample, b.sample, 0, tolerance and max(tolerance, noise), equal_nan=True)


def _add(summary: Summary, path: str, value: Any, seen: dict[int, Any], in_order: bool) -> None:
    kind: Any = type(value)
    if kind is int or (kind is not np.timedelta64 and issubclass(kind, np.integer | np.bool_)):
        summary[path] = _SMALL_COUNTS.get(value := int(value)) or _whole_number(value)
    elif kind is bool or issubclass(kind, CONSTANTS):
        summary[path] = getattr(value, "__qualname__", None) or str(value)
    elif kind is not np.timedelta64 and issubclass(kind, numbers.Number):
        summary[path] = _Numbers(
            repr(value), (), complex(value), _tolerance(value if issubclass(kind, np.inexact) else 0.0)
        )
    elif kind in ATOMS or kind is bytearray:
        summary[path] = _digest(repr(value).encode(errors="replace"))
    elif kind is np.ndarray and not (value.dtype.hasobject or value.dtype.names):
        # Another library may have added the type, as with bfloat16.
        is_short = value.dtype.kind == "V" and np.can_cast(value.dtype, "f")
        array = value.astype("f") if is_short else value
        summary[path] = _array(array, in_order, _SHORT_FLOAT_TOLERANCE if is_short else _tolerance(array))
    elif is_cupy_array(value):
        _add(summary, path, value.get(), seen, in_order)
    elif is_tensor(value):
        array, is_short = numbers_of(value)
        summary[path] = _array(array, in_order, _SHORT_FLOAT_TOLERANCE if is_short else _tolerance(array))
    elif isinstance(value, Set):
        summary[path] = _digest(repr(sorted(map(_text, value))).encode())
    elif not in_order and isinstance(value, Iterator):  # A chain, for example, is nested as it was grouped.
        summary[path] = "an iterator"
    elif not in_order and (measures := row_of(kind.__module__).measures(value)) is not None:
        for step, part in measures:
            _add(summary, path + step, part, seen, in_order)
    elif id(value) not in seen:
        seen[id(value)] = value
        for step, part in _parts(sorted(value, key=_rank) if isinstance(value, list) and not in_order else value):
            if in_order or step != ".index":  # Row labels may be left over from the grouping.
                _add(summary, path + step, part, seen, in_order)
        if kind in (tuple, list, dict):  # These are visited again, unless that would be a cycle.
            del seen[id(value)]


def _whole_number(value: int) -> _Numbers:
    return _Numbers(f"{value:x}", (), float(value) if abs(value) < 1e308 else math.inf)


_SMALL_COUNTS = {count: _whole_number(count) for count in range(64)}


def _rank(value: Any) -> list[tuple[str, float]]:
    """An order in which rounding moves only numbers that are nearly equal."""
    parts = summarize(value, in_order=False).values()
    return sorted(
        (("", _along_a_slope(np.nansum(each.sample))) if type(each) is _Numbers else (each, 0.0) for each in parts),
        reverse=True,
    )


def _along_a_slope(number: complex) -> float:
    """Conjugates have the same real part, but for rounding."""
    return float(number.real) + float(number.imag) / math.pi


def _sorted(array: Any) -> Any:
    flat = array.flatten()
    # Sorted together, conjugates could swap by rounding.
    for part in (flat.real, flat.imag) if flat.dtype.kind == "c" else (flat,):
        part.sort()
    return flat


def _parts(value: Any) -> list[tuple[str, Any]]:
    """Libraries' containers are read as their users see them, because their insides depend on how they were built."""
    if isinstance(value, Mapping):
        return [(".len", len(value)), *((f"[{_text(key)}]", part) for key, part in value.items())]
    if isinstance(value, list | tuple):
        return [(".len", len(value)), *((f"[{index}]", part) for index, part in enumerate(value))]
    if isinstance(value, np.ndarray) and value.dtype.names:
        return [(f"[{name!r}]", np.asarray(value[name])) for name in value.dtype.names]
    if isinstance(value, np.ma.MaskedArray):
        return [("", np.asarray(value.filled(0))), (".mask", np.ma.getmaskarray(value))]
    if type(value) is np.ndarray:
        return [("", value.tolist())]
    if hasattr(value, "tocsr"):
        matrix = value.tocsr(copy=True)
        matrix.sum_duplicates()
        matrix.eliminate_zeros()
        return [(".data", matrix.data), (".indices", matrix.indices.astype(int)), (".rows", matrix.indptr.astype(int))]
    if hasattr(value, "__array__"):
        labels = [name for name in ("index", "columns") if hasattr(getattr(value, name, None), "__array__")]
        return [("", np.asarray(value)), *((f".{name}", getattr(value, name)) for name in labels)]
    _, arguments, *rest = (reduction,) * 2 if isinstance(reduction := value.__reduce_ex__(4), str) else reduction
    held = [list(part) if hasattr(part, "__next__") else part for part in rest]
    return [(".type", type(value)), (".arguments", arguments), (".state", held)]


def _array(array: Any, in_order: bool, tolerance: float) -> _Numbers | str:
    flat = array.ravel() if in_order or array.size > _MOST_SORTED else _sorted(array)
    padded = flat.dtype.char in "gG"  # A long double has arbitrary bytes behind it.
    exact = f"{array.dtype}{array.shape}{_digest((flat.astype(complex) if padded else flat).view(np.uint8).data)}"
    if flat.dtype.kind not in "biufc" or not len(flat):
        return exact
    width, wide = len(flat) // _BLOCKS + 1, complex if flat.dtype.kind == "c" else float
    whole = len(flat) - len(flat) % width
    with np.errstate(all="ignore"):
        sums = np.append(flat[:whole].reshape(-1, width).sum(axis=1, dtype=wide), flat[whole:].sum(dtype=wide))
    return _Numbers(exact, array.shape, sums / width, tolerance)


def _tolerance(value: Any) -> float:
    dtype = np.result_type(value)
    return max(float(np.finfo(dtype).eps) ** 0.5, _LEAST_TOLERANCE) if dtype.kind in "fc" else 0.0


def _text(value: Any) -> str:
    return repr(value if type(value) is str or _is_literal(value) else summarize(value))


def _is_literal(value: Any) -> bool:
    return type(value) in (str, int) or (type(value) is tuple and all(map(_is_literal, value)))


def _digest(data: Any) -> str:
    return blake3(data).hexdigest(16)
