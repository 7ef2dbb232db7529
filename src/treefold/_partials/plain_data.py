"""Data that `treefold.add` sums, and that is copied and pickled, without any user code. Any process may sum it."""

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Container
from functools import lru_cache
from typing import Any

import numpy as np

from treefold._partials.layout import SCALAR_CODES
from treefold._python.containers import container_kind, is_literal, summed_kind, take_apart
from treefold._values.collect import Collect
from treefold._values.window import Window

_NUMBERS = frozenset({*SCALAR_CODES, bool, type(None)})
_KEYS = _NUMBERS | {str, bytes}
_HOOKS = ("__copy__", "__getattribute__", "__getstate__", "__reduce__", "__reduce_ex__", "__setstate__", "__iter__")
_PART_BYTES = 8


def plain_bytes(value: Any, leaving_out: Container[int] = ()) -> int | None:
    """About how many bytes it has outside any Collect and the parts with these ids. None if it is not plain data."""
    cls = value.__class__
    if cls in _NUMBERS or cls is Collect or id(value) in leaving_out:
        return 0
    if cls in (str, bytes):
        return len(value)
    if cls in (np.ndarray, Window):
        return None if value.dtype.hasobject else int(value.nbytes)
    if not (_is_plain_container(cls) and (kind := container_kind(cls))):
        return None
    keys, children = take_apart(value, kind)
    if not (_KEYS.issuperset(map(type, keys)) or all(map(is_literal, keys))):
        return None
    total = _PART_BYTES * len(children)
    for child in () if _NUMBERS.issuperset(map(type, children)) else children:
        if (nbytes := plain_bytes(child, leaving_out)) is None:
            return None
        total += nbytes
    return total


@lru_cache(maxsize=256)
def _is_plain_container(cls: type) -> bool:
    if cls in (tuple, list, dict, OrderedDict, defaultdict, Counter):
        return True
    base = tuple if hasattr(cls, "_fields") else object
    is_record = summed_kind(cls) == "dataclass" or (summed_kind(cls) == "sequence" and cls.__bases__ == (base,))
    return is_record and all(getattr(cls, name, None) is getattr(base, name, None) for name in _HOOKS)
