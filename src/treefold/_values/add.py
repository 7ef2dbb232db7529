"""`treefold.add`: the sum of two containers, leaf by leaf."""

import copy
import itertools
import operator
from typing import Any

import numpy as np

from treefold._python.containers import BUILTIN_ATOMS, build, summed_kind, take_apart
from treefold._values.arrays import can_hold_result
from treefold._values.collect import Collect
from treefold._values.window import Window, absorb

_IN_PLACE_BYTES = 32 * 1024
"""Inside a container, a smaller array is cheaper to allocate than to check for aliases."""


def add(a: Any, b: Any) -> Any:
    """Sum tuples, lists, dicts and dataclasses leaf by leaf, and anything else with `+`. Changes neither argument.

    A key that only one dict has keeps its value, and `None` adds nothing.
    """
    return _sum(a, b, None, None)


def add_owned(left: Any, right: Any) -> Any:
    """`add`, writing into the large leaves of operands that nothing else uses."""
    writes = _Writes()
    total = _sum(left, right, None, writes)
    if not writes.pairs:
        return total
    if not writes.are_safe():
        return add(left, right)
    for target, source in writes.pairs:
        if type(target) is Window:
            absorb(target, source)
        else:
            np.add(target, source, out=target)
    return total


class _Writes:
    """Sums to do in place. They wait until the whole value has been seen, since it may hold one array twice."""

    __slots__ = ("kept_mutable", "pairs")

    def __init__(self) -> None:
        self.pairs: list[tuple[Any, Any]] = []
        self.kept_mutable = False

    def are_safe(self) -> bool:
        if self.kept_mutable:
            return False
        if len(self.pairs) == 1:
            return True
        windows = [id(window) for pair in self.pairs if type(pair[0]) is Window for window in pair]
        extents = sorted((array.ctypes.data, array.nbytes) for array, _ in self.pairs if type(array) is not Window)
        return len(set(windows)) == len(windows) and all(
            start + size <= following for (start, size), (following, _) in itertools.pairwise(extents)
        )


_Path = tuple["_Path", Any] | None


def _sum(left: Any, right: Any, path: _Path, writes: _Writes | None) -> Any:
    cls: type = type(left)
    other: type = type(right)
    if cls in BUILTIN_ATOMS and cls is other:
        return operator.add(left, right)
    if left is None or right is None:
        return _keep(right if left is None else left, writes)
    kind, other_kind = summed_kind(cls), summed_kind(other)
    if (kind is None and other_kind is None) or (cls is list and other is Collect):
        return _sum_leaves(left, right, path, writes)
    if kind == other_kind == "mapping":
        total = left.copy() if cls is dict else copy.copy(left)
        for key, value in right.items():
            total[key] = _sum(left[key], value, (path, key), writes) if key in left else _keep(value, writes)
        if writes is not None and len(total) > len(right) and not BUILTIN_ATOMS.issuperset(map(type, left.values())):
            for key in left.keys() - right.keys():
                _keep(left[key], writes)
        return total
    if kind is None or cls is not other:
        raise TypeError(f"treefold.add cannot add {cls.__name__} and {other.__name__}{_where(path)}")
    if kind == "sequence":
        if len(left) != len(right):
            raise ValueError(
                f"treefold.add cannot add {cls.__name__}s of lengths {len(left)} and {len(right)}{_where(path)}; "
                "to join them, use operator.add"
            )
        sums = [_sum(child, right[i], (path, i), writes) for i, child in enumerate(left)]
        return tuple(sums) if cls is tuple else build(cls, (), sums)
    names, children = take_apart(left, kind)
    pairs = zip(names, children, strict=True)
    return build(cls, names, [_sum(child, getattr(right, name), (path, name), writes) for name, child in pairs])


def _sum_leaves(left: Any, right: Any, path: _Path, writes: _Writes | None) -> Any:
    if writes is not None and (
        type(left) is type(right) is Window
        or (type(left) is np.ndarray and left.nbytes >= _IN_PLACE_BYTES and can_hold_result(left, right))
    ):
        writes.pairs.append((left, right))
        return left
    try:
        return operator.add(left, right)
    except Exception as error:
        if path is not None:
            error.add_note(f"treefold.add was adding the values{_where(path)}")
        raise


def _keep(value: Any, writes: _Writes | None) -> Any:
    """A value with nothing to add to it. It might be, or hold, an array that is about to be overwritten."""
    if writes is not None and value is not None and type(value) not in BUILTIN_ATOMS:
        writes.kept_mutable = True
    return value


def _where(path: _Path) -> str:
    keys = ""
    while path is not None:
        path, key = path
        keys = f"[{key!r}]{keys}"
    return f" at {keys}" if keys else ""
