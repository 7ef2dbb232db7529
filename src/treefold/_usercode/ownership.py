"""Makes a value private, so that neither the next `fn` call nor an in-place `op` can change something else.

Reference counts prove that a fresh value is private already; only what may be shared is copied. Values are passed
as `container[key]`, because the count of a local variable depends on the interpreter's version.
"""

import collections
import copy
import datetime
import decimal
import enum
import fractions
import functools
import gc
import pathlib
import types
from sys import getrefcount
from typing import Any

import numpy as np

from treefold._errors import NotSerializable
from treefold._usercode.arrays import is_plain_tensor
from treefold._values.add import add
from treefold._values.window import Window

ATOMS = frozenset(
    {int, float, complex, bool, str, bytes, range, type(None), decimal.Decimal, fractions.Fraction}
    | {datetime.date, datetime.datetime, datetime.time, datetime.timedelta}
    | set(np.sctypeDict.values()) - {np.void, np.object_}
)
"""Types whose instances never change."""

_CONSTANTS = (type, enum.Enum, np.dtype, pathlib.PurePath, types.FunctionType, types.ModuleType, np.ufunc)
_TRANSPARENT = {object, dict, list, tuple, set, frozenset, bytearray, types.SimpleNamespace, collections.deque}
_TRANSPARENT |= {collections.defaultdict, collections.OrderedDict}
_COLLECTIONS = {tuple, list, dict, collections.Counter}
_ONE_HOLDER = 2
"""What `getrefcount(container[key])` gives when only the container holds the value."""
_DEEPEST = 32


class _Memo(dict[int, Any]):
    """A memo for `deepcopy` that keeps a graph's shape, but gives each mention of an array its own copy."""

    separate: type = np.ndarray

    def __setitem__(self, key: int, value: Any) -> None:
        if key == id(self) or not isinstance(value, self.separate):
            super().__setitem__(key, value)


class _TreeMemo(_Memo):
    """For an `op` that adds leaf by leaf in place, no part at all may be mentioned twice."""

    separate = object


def memo_type(op: Any) -> type[_Memo]:
    return _TreeMemo if op is add else _Memo


def make_private(container: Any, key: Any, memo: _Memo, widest: int = 1 << 62, depth: int = 0) -> None:
    """Leave in `container[key]` an equal value that shares nothing mutable with anything else.

    The contents of collections with more than `widest` entries are taken to be private.
    """
    kind = type(container[key])
    alone = getrefcount(container[key]) == _ONE_HOLDER
    if kind is np.ndarray and not container[key].dtype.hasobject:
        if not (alone and _owns_its_memory(container[key])):
            container[key] = container[key].copy(order="K")
    elif kind in _COLLECTIONS and depth < _DEEPEST:
        value = container[key]
        if len(value) > widest or ATOMS.issuperset(map(type, value if kind in (tuple, list) else value.values())):
            if not alone and kind is not tuple:
                container[key] = value.copy()
        elif not alone:
            container[key] = private_copy(value, memo)
        else:
            container[key] = None
            value = list(value) if kind is tuple else value
            for part in range(len(value)) if kind in (tuple, list) else value:
                if type(value[part]) not in ATOMS:
                    make_private(value, part, memo, widest, depth + 1)
            container[key] = tuple(value) if kind is tuple else value
    elif not issubclass(kind, _CONSTANTS) and not (alone and _holds_only_private_parts(container[key], widest)):
        container[key] = private_copy(container[key], memo)


def private_copy(value: Any, memo: _Memo) -> Any:
    if is_plain_tensor(value):
        # A deep copy of a view would copy all the storage behind it.
        return value.clone()
    try:
        return copy.deepcopy(value, memo)
    except (TypeError, copy.Error) as error:
        raise NotSerializable(f"a result of type {type(value).__qualname__} cannot be copied: {error}") from error


def _owns_its_memory(array: Any) -> bool:
    """Whether the array is contiguous, writable, and the only way to reach memory of about its size."""
    flags = array.flags
    if not (flags.forc and flags.writeable):
        return False
    return bool(
        flags.owndata
        or (
            type(array.base) is np.ndarray
            and getrefcount(array.base) == _ONE_HOLDER
            and array.base.flags.owndata
            and array.base.nbytes <= 2 * array.nbytes
        )
    )


def _is_fresh(window: Window) -> bool:
    """A quick proof that a Window of one box is private."""
    return (
        () in window._boxes
        and getrefcount(window._boxes) == getrefcount(window._boxes[()]) == _ONE_HOLDER
        and getrefcount(window._boxes[()][2]) == _ONE_HOLDER
        and _owns_its_memory(window._boxes[()][2])
    )


def _holds_only_private_parts(value: Any, widest: int) -> bool:
    if type(value) is set and (len(value) > widest or ATOMS.issuperset(map(type, value))):
        return True
    if type(value) is Window and _is_fresh(value):
        return True
    pending = [value]
    while pending:
        value = pending.pop()
        if isinstance(value, np.ndarray):
            if value.dtype.hasobject or not _owns_its_memory(value):
                return False
            parts: list[Any] = [value.__dict__] if hasattr(value, "__dict__") else []
        elif _shows_all_its_state(type(value)):  # type: ignore[arg-type]
            parts = gc.get_referents(value)
        else:
            return False
        if len(parts) > widest or ATOMS.issuperset(map(type, parts)):
            continue
        for index in range(len(parts)):
            if type(parts[index]) in ATOMS or isinstance(parts[index], _CONSTANTS):
                continue
            if type(parts[index]) is tuple and ATOMS.issuperset(map(type, parts[index])):
                continue
            if getrefcount(parts[index]) > _ONE_HOLDER + 1:
                return False
            pending.append(parts[index])
    return True


@functools.lru_cache(maxsize=64)
def _shows_all_its_state(kind: type) -> bool:
    """False for extension types, which may point to memory that the garbage collector does not see."""
    return all(
        base in _TRANSPARENT or not isinstance(vars(base).get("__new__"), types.BuiltinFunctionType)
        for base in kind.__mro__
    ) and bool(kind in _TRANSPARENT or kind.__flags__ & 1 << 9)  # Py_TPFLAGS_HEAPTYPE
