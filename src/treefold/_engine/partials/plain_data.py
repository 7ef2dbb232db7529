"""Data that `treefold.add` sums, and that is copied and pickled, without any user code. Any process may sum it."""

from collections import Counter, OrderedDict, defaultdict
from functools import lru_cache
from typing import Any

import numpy as np

from treefold._engine.partials.layout import SCALAR_CODES
from treefold._python.containers import container_kind, is_literal, summed_kind, take_apart
from treefold._values.arrays import is_plain
from treefold._values.collect import Collect
from treefold._values.window import Window

_NUMBERS = frozenset({*SCALAR_CODES, bool, type(None)})
_KEYS = _NUMBERS | {str, bytes}
_HOOKS = ("__copy__", "__getattribute__", "__getstate__", "__reduce__", "__reduce_ex__", "__setstate__", "__iter__")
_PART_BYTES = 8

KeyPath = tuple[Any, ...]
"""The keys, positions and field names that lead to a part."""


class PlainData:
    """What one walk over a value finds. It stops at the first part that is not plain data."""

    def __init__(self, value: Any) -> None:
        self.arrays: dict[KeyPath, Any] = {}
        """Those of plain numbers, and Windows, outside any Collect."""
        self.other_bytes = 0
        """About how many the rest has, outside any Collect."""
        self.may_vary = False
        """Whether it has a dict, a leaf that is no number, or a collection without an array."""
        self.is_plain = self._visit(value, ())

    def _visit(self, part: Any, path: KeyPath) -> bool:
        cls = part.__class__
        if cls is Window or (cls is np.ndarray and part.ndim and is_plain(part.dtype)):
            self.arrays[path] = part
            return True
        if not (_is_plain_container(cls) and (kind := container_kind(cls))):
            self.may_vary |= cls not in SCALAR_CODES
            self.other_bytes += len(part) if cls in (str, bytes) else part.nbytes if cls is np.ndarray else 0
            return cls in _KEYS or cls is Collect or (cls is np.ndarray and not part.dtype.hasobject)
        (keys, children), found = take_apart(part, kind), len(self.arrays)
        if not (_KEYS.issuperset(map(type, keys)) or all(map(is_literal, keys))):
            return False
        self.other_bytes += _PART_BYTES * len(children)
        if _NUMBERS.issuperset(kinds := set(map(type, children))):
            self.may_vary |= not kinds <= SCALAR_CODES.keys()
        elif not all(self._visit(child, (*path, key)) for key, child in zip(keys, children, strict=True)):
            return False
        is_record = kind == "dataclass" or hasattr(cls, "_fields")
        self.may_vary |= kind == "mapping" or (len(self.arrays) == found and not is_record)
        return True


@lru_cache(maxsize=256)
def _is_plain_container(cls: type) -> bool:
    if cls in (tuple, list, dict, OrderedDict, defaultdict, Counter):
        return True
    base = tuple if hasattr(cls, "_fields") else object
    is_record = summed_kind(cls) == "dataclass" or (summed_kind(cls) == "sequence" and cls.__bases__ == (base,))
    return is_record and all(getattr(cls, name, None) is getattr(base, name, None) for name in _HOOKS)
