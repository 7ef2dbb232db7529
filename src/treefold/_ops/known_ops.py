"""The ops that are known at sight, whatever values they get."""

import operator
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np

from treefold._ops.gathering import Gathering
from treefold._ops.stacking import stacker_of
from treefold._python.closed_code import body_of
from treefold._python.objects import walk
from treefold._values.add import add
from treefold._values.in_place import Op


class KnownOp(NamedTuple):
    listed: Op | None = None
    """The elementwise operator that it is, or that its body applies."""
    gathering: Gathering | None = None
    """How it gathers plain lists, tuples, dicts or sets. It then changes no element and calls no user code."""
    stack: Callable[[list[Any]], Any] | None = None
    """If it only puts two arrays end to end, what does so for many."""


def _add_in_place(a: Any, b: Any) -> Any:
    a += b
    return a


def _extend(a: Any, b: Any) -> Any:
    a.extend(b)
    return a


def _or_in_place(a: Any, b: Any) -> Any:
    a |= b
    return a


def _update(a: Any, b: Any) -> Any:
    a.update(b)
    return a


def _identity(op: Any) -> object:
    """A body that uses no constant, global or closure does all that its bytecode says."""
    return (op is not add and body_of(op)) or id(op)


_OPS: dict[KnownOp, list[Any]] = {
    **{KnownOp(ufunc): [ufunc] for ufunc in (np.add, np.maximum, np.minimum)},
    KnownOp(add, "leaf by leaf"): [add],
    KnownOp(operator.add, "in order"): [operator.add, lambda a, b: a + b],
    KnownOp(operator.iadd, "in order"): [operator.iadd, _add_in_place],
    KnownOp(None, "in order"): [operator.concat, operator.iconcat, _extend, lambda a, b: [*a, *b]],
    KnownOp(None, "by key"): [
        operator.or_,
        operator.ior,
        _or_in_place,
        _update,
        lambda a, b: a | b,
        lambda a, b: {**a, **b},
    ],
}
_KNOWN = {_identity(op): known for known, ops in _OPS.items() for op in ops}


def recognise(op: object) -> KnownOp:
    if known := _KNOWN.get(_identity(op)):
        return known
    return KnownOp(None, "end to end", stack) if (stack := stacker_of(op)) else KnownOp()


_BUILT_IN = [max, min, *vars(operator).values(), *(each for each in vars(np).values() if type(each) is np.ufunc)]
_CONTAINERS = frozenset({tuple, list, set, frozenset, dict, Counter})


def runs_no_users_code(op: object, values: list[Any]) -> bool:
    """Whether `op`, the values and all their parts are Python's or numpy's own, so that no file can be written."""
    if not (recognise(op).listed or any(op is each for each in _BUILT_IN)):
        return False
    parts = walk(values, _elements, ends=())
    return all(type(each) in _CONTAINERS or (type(each) is np.ndarray and not each.dtype.hasobject) for each in parts)


def _elements(part: Any) -> Iterable[Any]:
    return () if type(part) is np.ndarray else [*part, *part.values()] if isinstance(part, dict) else part
