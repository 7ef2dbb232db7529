"""Traces the op of a `treefold.elementwise` to a formula that gives its very bits. See `partials/formulas`."""

from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._engine.partials.formulas import FUNCTIONS, evaluate
from treefold._ops.proof.sandbox import Sandbox
from treefold._ops.proof.tracers import Tracer, refuse
from treefold._python.closed_code import Unproved

MOST_STEPS = 32  # a node does not count their temporaries
_OPERATORS = {"add": "add", "sub": "subtract", "mul": "multiply", "truediv": "divide", "mod": "remainder"}
_OPERATORS |= {"and": "bitwise_and", "or": "bitwise_or", "xor": "bitwise_xor"}
_OTHERS = {"lt": "less", "le": "less_equal", "gt": "greater", "ge": "greater_equal", "eq": "equal", "ne": "not_equal"}
_OTHERS |= {"abs": "absolute", "neg": "negative", "invert": "invert"}


class _Chunk(Tracer):
    """One of the formula's values. `_dtype` is that of the operands, and `_like` has its own."""

    __slots__ = ("_dtype", "_like", "_number", "_steps")

    def __init__(self, steps: list[str], number: int, like: Any, dtype: np.dtype[Any]) -> None:
        self._steps, self._number, self._like, self._dtype = steps, number, like, dtype

    def __pow__(self, exponent: Any) -> "_Chunk":
        return _call("square", self) if type(exponent) is int and exponent == 2 else refuse()

    __ipow__ = refuse  # or Python would make a new value, and leave other names for this one unchanged


def formula_of(op: Callable[[Any, Any], Any], dtype: np.dtype[Any]) -> str:
    """For two arrays of this dtype. Raises `Unproved` if there is none."""
    if dtype.kind not in "iu" and dtype.char not in "fd":
        refuse()
    steps, zeros = list[str](), np.zeros(2, dtype)
    known = {id(real): _function(name) for name, real in FUNCTIONS.items()}
    try:
        with np.errstate(all="ignore"):
            result = Sandbox(known | {id(abs): abs}).of(op)(*[_Chunk(steps, k, zeros, dtype) for k in (0, 1)])
        with np.errstate(all="raise"):  # Nodes skip what is zero in both, and compute zeros beside what they need.
            of_zeros = evaluate(formula := ";".join(steps), zeros, zeros)
    except Unproved:
        raise
    except Exception:
        refuse()
    is_last = type(result) is _Chunk and result._number == len(steps) + 1
    return formula if is_last and of_zeros.dtype == dtype and not any(of_zeros.tobytes()) else refuse()


def _function(name: str) -> Callable[..., _Chunk]:
    return lambda *arguments, out=None: _call(name, *arguments, out=out)


def _call(name: str, *arguments: Any, out: Any = None) -> _Chunk:
    function, chunk = FUNCTIONS[name], next(each for each in arguments if type(each) is _Chunk)
    steps, dtype = chunk._steps, chunk._dtype
    if len(arguments) != getattr(function, "nin", 3) or len(steps) == MOST_STEPS:
        refuse()
    cast = [each._like if type(each) is _Chunk else _constant(name, each, dtype) for each in arguments]
    like = function(*[each._like if type(each) is _Chunk else each for each in arguments])
    if like.dtype.char not in (dtype.char, "?") or function(*cast).dtype.char != like.dtype.char:
        refuse()
    if name == "remainder" and dtype.kind == "f":  # libm's
        refuse()
    steps.append(" ".join([name, *(f"${each._number}" if type(each) is _Chunk else repr(each) for each in arguments)]))
    if out is None:
        return _Chunk(steps, len(steps) + 1, like, dtype)
    if type(out) is not _Chunk or name == "where" or out._like.dtype.char != like.dtype.char:
        refuse()
    out._number = len(steps) + 1
    return out


def _constant(name: str, number: Any, dtype: np.dtype[Any]) -> Any:
    """Only one that every numpy converts alike, and that leaves a loop no choice between two NaNs or two zeros."""
    if type(number) is not int and not (type(number) is float and dtype.kind == "f"):
        refuse()
    with np.errstate(all="raise"):
        cast = np.array(number).astype(dtype)[()]
    if cast != cast or (type(number) is int and int(cast) != number):
        refuse()
    return refuse() if name in ("maximum", "minimum") and dtype.kind == "f" and not cast else cast


def _operator(name: str) -> Callable[[_Chunk, Any], _Chunk]:
    def apply(self: _Chunk, other: Any) -> _Chunk:
        # numpy may swap these to reuse a temporary of 256 KiB, which changes the NaN that is kept.
        may_swap = name in ("add", "multiply") and self._dtype.char == "d" and type(other) is _Chunk
        return refuse() if may_swap and other._number > 1 else _call(name, self, other)

    return apply


for _short, _name in _OPERATORS.items():
    setattr(_Chunk, f"__{_short}__", _operator(_name))
    setattr(_Chunk, f"__r{_short}__", lambda self, other, name=_name: _call(name, other, self))
    setattr(_Chunk, f"__i{_short}__", lambda self, other, name=_name: _call(name, self, other, out=self))
for _short, _name in _OTHERS.items():
    setattr(_Chunk, f"__{_short}__", _function(_name))
