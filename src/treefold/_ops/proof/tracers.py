"""Tracers take the place of a value's parts and note what is done to them. Any look at their data raises."""

from collections.abc import Callable
from typing import Any, NoReturn

import numpy as np

from treefold._engine.partials.operations import UFUNCS, Operation, is_allowed
from treefold._python.closed_code import Unproved
from treefold._values.window import Window

LEFT, RIGHT = "left", "right"
_OPERATORS = {"add": "add", "mul": "multiply", "or": "bitwise_or", "and": "bitwise_and", "xor": "bitwise_xor"}


def refuse(*_: Any, **__: Any) -> NoReturn:
    raise Unproved("it does more than add matching parts or take their maxima")


class Tracer:
    __slots__ = ()
    __bool__ = __eq__ = __hash__ = __iter__ = __contains__ = __repr__ = __format__ = refuse


class LeafTracer(Tracer):
    """One array or scalar. It holds the left operand's, the right one's, or one operation on those two."""

    __slots__ = ("_holds", "_like", "_place")

    def __init__(self, place: int, like: Any, holds: str | Operation) -> None:
        """Only the type and the shape of `like` are read."""
        self._place, self._like, self._holds = place, like, holds

    @property
    def shape(self) -> Any:
        return self._like.shape

    def copy(self) -> "LeafTracer":
        # Any other array's copy has another order.
        if not (type(self._like) is np.ndarray and self._like.flags.c_contiguous):
            refuse()
        return LeafTracer(self._place, self._like, self._holds)

    def __getitem__(self, index: Any) -> "LeafTracer":
        is_all = index is ... or (type(index) is slice and index.start is index.stop is index.step is None)
        return self if is_all and type(self._like) is np.ndarray else refuse()

    def __setitem__(self, index: Any, other: Any) -> None:
        self[index]._holds = other._holds if type(other) is LeafTracer and other._place == self._place else refuse()


def _is_array(number: LeafTracer) -> bool:
    return type(number._like) in (np.ndarray, Window)


def _combine(name: str, first: Any, second: Any, out: Any = None) -> LeafTracer:
    numbers = [first, second] if out is None else [first, second, out]
    if not all(type(each) is LeafTracer and each._place == first._place for each in numbers):
        refuse()
    like, operation = first._like, Operation(name, swapped=first._holds == RIGHT, in_place=out is first)
    if {first._holds, second._holds} != {LEFT, RIGHT} or not is_allowed(name, like):
        refuse()
    if out is None:
        return LeafTracer(first._place, like, operation)
    if type(like) is Window:  # A Window takes only `+=`.
        can_write = name == "add" and out is first
    else:  # With one element, numpy's loop may depend on which argument is overwritten.
        can_write = type(like) is np.ndarray and (like.size > 1 or out is first)
    out._holds = operation if can_write else refuse()
    return out  # type: ignore[no-any-return]


def _operator(name: str, *, in_place: bool) -> Callable[[LeafTracer, Any], LeafTracer]:
    def apply(self: LeafTracer, other: Any) -> LeafTracer:
        if _is_array(self):
            return _combine(name, self, other, self if in_place else None)
        return _combine("+", self, other) if name == "add" else refuse()

    return apply


for _short, _name in _OPERATORS.items():
    setattr(LeafTracer, f"__{_short}__", _operator(_name, in_place=False))
    setattr(LeafTracer, f"__i{_short}__", _operator(_name, in_place=True))


def function(name: str) -> Callable[..., Any]:
    """What stands for a ufunc, or for Python's `max` or `min`."""
    if name in UFUNCS:
        return lambda first, second, /, out=None: _combine(name, first, second, out)
    return lambda first, second, /: _combine(name, first, second)
