"""Objects that take the place of a value's parts and note what is done to them. Any look at their data raises."""

from collections.abc import Callable
from typing import Any, NoReturn

import numpy as np

from treefold._proof.closed import Unproved
from treefold._values.containers import ATOMS
from treefold._values.operations import Operation, is_allowed
from treefold._values.window import Window

LEFT, RIGHT = "left", "right"
_OPERATORS = {"add": "add", "mul": "multiply", "or": "bitwise_or", "and": "bitwise_and", "xor": "bitwise_xor"}


def refuse(*_: Any, **__: Any) -> NoReturn:
    raise Unproved("it does more than add matching parts or take their maxima")


class StandIn:
    __slots__ = ()
    __bool__ = __eq__ = __hash__ = __iter__ = __contains__ = __repr__ = __format__ = refuse


class Number(StandIn):
    """One array or scalar. It holds the left operand's, the right one's, or one operation on those two."""

    __slots__ = ("_holds", "_like", "_place")

    def __init__(self, place: int, like: Any, holds: str | Operation) -> None:
        """Only the type and the shape of `like` are read."""
        self._place, self._like, self._holds = place, like, holds

    @property
    def shape(self) -> Any:
        return self._like.shape

    def copy(self) -> "Number":
        if not (type(self._like) is np.ndarray and self._like.flags.c_contiguous):  # or the copy has another order
            refuse()
        return Number(self._place, self._like, self._holds)

    def __getitem__(self, index: Any) -> "Number":
        is_all = index is ... or (type(index) is slice and index.start is index.stop is index.step is None)
        return self if is_all and type(self._like) is np.ndarray else refuse()

    def __setitem__(self, index: Any, other: Any) -> None:
        self[index]._holds = other._holds if type(other) is Number and other._place == self._place else refuse()


def _is_array(number: Number) -> bool:
    return type(number._like) in (np.ndarray, Window)


def _combine(name: str, first: Any, second: Any, out: Any = None) -> Number:
    numbers = [first, second] if out is None else [first, second, out]
    if not all(type(each) is Number and each._place == first._place for each in numbers):
        refuse()
    like, operation = first._like, Operation(name, swapped=first._holds == RIGHT, in_place=out is first)
    if {first._holds, second._holds} != {LEFT, RIGHT} or not is_allowed(name, like):
        refuse()
    if out is None:
        return Number(first._place, like, operation)
    if type(like) is Window:  # which takes only `+=`
        can_write = name == "add" and out is first
    else:  # with one element, numpy's loop may depend on which argument is overwritten
        can_write = type(like) is np.ndarray and (like.size > 1 or out is first)
    out._holds = operation if can_write else refuse()
    return out  # type: ignore[no-any-return]


def _operator(name: str, *, in_place: bool) -> Callable[[Number, Any], Number]:
    def apply(self: Number, other: Any) -> Number:
        if _is_array(self):
            return _combine(name, self, other, self if in_place else None)
        return _combine("+", self, other) if name == "add" else refuse()

    return apply


class Side(StandIn):
    """Anything at all, so long as no `Number` has gone into it. Whatever is done to it gives another."""

    __slots__ = ("_keys",)

    def __init__(self, keys: list[object]) -> None:
        """`keys` gathers what has stood for all the keys of a side in `{**side}`."""
        self._keys = keys

    def __call__(self, *args: Any, **options: Any) -> "Side":
        return Side(self._keys) if is_aside([args, options], self._keys) else refuse()

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return self._give_keys if name == "keys" else self()

    def _give_keys(self) -> list[object]:
        self._keys.append(object())
        return self._keys[-1:]

    __getitem__ = __setitem__ = __call__


for _short, _name in _OPERATORS.items():
    setattr(Number, f"__{_short}__", _operator(_name, in_place=False))
    setattr(Number, f"__i{_short}__", _operator(_name, in_place=True))
for _short in (*_OPERATORS, "sub", "truediv"):
    setattr(Side, f"__{_short}__", Side.__call__)
    setattr(Side, f"__i{_short}__", Side.__call__)


def is_aside(value: Any, keys: list[object], found: set[int] | None = None) -> bool:
    """Whether it is made only of sides and constants. The ids of any of `keys` in it are added to `found`."""
    if type(value) in (tuple, list, set):
        return all(is_aside(each, keys, found) for each in value)
    if type(value) is dict:
        return is_aside([*value, *value.values()], keys, found)
    if type(value) is slice:
        return is_aside([value.start, value.stop, value.step], keys, found)
    if is_key := any(value is key for key in keys):
        (set() if found is None else found).add(id(value))
    return is_key or value is None or type(value) is Side or type(value) in ATOMS


def on_sides(otherwise: Callable[..., Any]) -> Callable[..., Any]:
    """A function that gives a side if its first argument is or begins with one."""

    def call(first: Any, *args: Any, **options: Any) -> Any:
        side = first[0] if type(first) in (tuple, list) and first else first
        return side(first, *args, **options) if type(side) is Side else otherwise(first, *args, **options)

    return call


def ufunc(name: str) -> Callable[..., Any]:
    return on_sides(lambda first, second, /, out=None: _combine(name, first, second, out))


def builtin(name: str) -> Callable[..., Any]:
    """Python's `max` or `min`."""
    return on_sides(lambda first, second, /: _combine(name, first, second))
