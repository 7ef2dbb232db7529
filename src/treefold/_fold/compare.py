"""Compares values by what they hold. Equal values need not have equal pickles, and `==` often gives no answer."""

import decimal
import math
from collections.abc import Mapping, Set
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._fold.objects import ATOMS, CONSTANTS, is_tensor

Summary = dict[str, Any]
"""A small description of a value: text or `_Numbers` for each of its parts, by path."""

_SAMPLE = 4096
_LEAST_TOLERANCE = 1e-5
_ROUNDED = (float, complex, np.inexact, decimal.Decimal)


class _Numbers(NamedTuple):
    exact: str
    shape: tuple[int, ...] = ()
    sample: Any = None
    """Some of the numbers, and the sum of all. Those of a single number are just that."""
    tolerance: float = 0.0

    def __repr__(self) -> str:
        return self.exact


def summarize(value: Any) -> Summary:
    summary: Summary = {}
    _add(summary, "", value, {})
    return summary


def digest(value: Any) -> str:
    """Equal, in any process, for values with the same bits."""
    return _digest(repr(sorted(summarize(value).items())).encode(errors="replace"))


def differences(first: Summary, second: Summary) -> set[str]:
    """The paths at which the bits differ."""
    return {path for path in first.keys() | second.keys() if repr(first.get(path)) != repr(second.get(path))}


def differ_clearly(first: Summary, second: Summary, terms: list[Summary]) -> bool:
    """Whether they differ by more than rounding can explain, if they are both made of `terms`."""
    for path in differences(first, second):
        a, b, *others = (summary.get(path) for summary in (first, second, *terms))
        if type(a) is not _Numbers or type(b) is not _Numbers or a.shape != b.shape:
            return True
        numbers = [each for each in (a, b, *others) if type(each) is _Numbers]
        tolerance = max(each.tolerance for each in numbers)
        with np.errstate(all="ignore"):
            scale = max(np.abs(each.sample).max(initial=0, where=np.isfinite(each.sample)) for each in numbers)
            if not np.allclose(a.sample, b.sample, 0, tolerance * scale, equal_nan=True):
                return True
    return False


def _add(summary: Summary, path: str, value: Any, seen: dict[int, Any]) -> None:
    kind = type(value)
    if issubclass(kind, _ROUNDED):
        tolerance = _tolerance(value.dtype) if issubclass(kind, np.inexact) else _LEAST_TOLERANCE
        summary[path] = _Numbers(repr(value), (), complex(value), tolerance)
    elif kind is int or issubclass(kind, np.integer | np.bool_):
        summary[path] = _Numbers(f"{int(value):x}", (), float(value) if abs(int(value)) < 1e308 else math.inf)
    elif issubclass(kind, CONSTANTS):
        summary[path] = getattr(value, "__qualname__", None) or str(value)
    elif kind in ATOMS or kind is bytearray:
        summary[path] = _digest(repr(value).encode(errors="replace"))
    elif kind is np.ndarray and not (value.dtype.hasobject or value.dtype.names):
        summary[path] = _array(value)
    elif isinstance(value, Set):
        summary[path] = _digest(repr(sorted(map(_text, value))).encode())
    elif id(value) not in seen:
        seen[id(value)] = value
        for step, part in _parts(value):
            _add(summary, path + step, part, seen)
        if kind in (tuple, list, dict):  # these are visited again, unless that would be a cycle
            del seen[id(value)]


def _parts(value: Any) -> list[tuple[str, Any]]:
    """Libraries' containers are read as their users see them, because their insides depend on how they were built."""
    if isinstance(value, Mapping):
        return [(".len", len(value)), *((f"[{_text(key)}]", part) for key, part in value.items())]
    if isinstance(value, list | tuple):
        return [(".len", len(value)), *((f"[{index}]", part) for index, part in enumerate(value))]
    if is_tensor(value):
        dense = value.detach().cpu().to_dense()
        return [("", (dense.float() if dense.is_floating_point() and dense.itemsize < 4 else dense).numpy())]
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


def _array(array: Any) -> _Numbers | str:
    flat = array.ravel()
    padded = flat.dtype.char in "gG"  # a long double has arbitrary bytes behind it
    exact = f"{array.dtype}{array.shape}{_digest((flat.astype(complex) if padded else flat).view(np.uint8).data)}"
    if flat.dtype.kind not in "biufc":
        return exact
    with np.errstate(all="ignore"):
        sample = np.append(flat[:: len(flat) // _SAMPLE + 1], [flat.mean(dtype=complex)] if len(flat) else [])
    return _Numbers(exact, array.shape, sample.astype(complex), _tolerance(flat.dtype))


def _tolerance(dtype: np.dtype[Any]) -> float:
    return max(float(np.finfo(dtype).eps) ** 0.4, _LEAST_TOLERANCE) if dtype.kind in "fc" else 0.0


def _text(value: Any) -> str:
    return repr(value if type(value) in (str, int) else summarize(value))


def _digest(data: Any) -> str:
    return blake3(data).hexdigest(16)
