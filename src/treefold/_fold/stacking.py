"""Recognises an `op` that only puts two arrays end to end, such as `lambda a, b: np.concatenate([a, b])`."""

import functools
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any, NoReturn

import numpy as np

_FUNCTIONS = {name: getattr(np, name) for name in ("concatenate", "vstack", "hstack")}


class _Operand:
    """It stands in for an array, and can do nothing but be passed to numpy."""

    def __init__(self, calls: list[Any]) -> None:
        self._calls = calls

    def __array_function__(self, function: Any, _: Any, arguments: Any, options: Any) -> "_Operand":
        self._calls.append((result := _Operand(self._calls), function, arguments, options))
        return result

    def _refuse(self, *_: Any) -> NoReturn:
        raise TypeError

    __bool__ = __eq__ = __hash__ = __repr__ = _refuse


def stacker_of(op: object) -> Callable[[list[Any]], Any] | None:
    """What does the same to any number of arrays of one dtype."""
    if type(op) is not FunctionType or not _can_only_stack(op):
        return None
    calls: list[Any] = []
    left, right = _Operand(calls), _Operand(calls)
    try:
        result = op(left, right)
        ((returned, function, ((first, second), *axis), options),) = calls
    except Exception:
        return None
    is_plain = set(options) <= {"axis"} and len(axis) <= 1
    if not (is_plain and first is left and second is right and result is returned):
        return None
    return functools.partial(function, **options, **dict(zip(["axis"], axis, strict=False)))


def _can_only_stack(op: FunctionType) -> bool:
    """Whether its body names nothing but one of the functions, so that a call with stand-ins shows all that it does."""
    code = op.__code__
    if code.co_argcount != 2 or code.co_kwonlyargcount or code.co_freevars or code.co_exceptiontable:
        return False
    match code.co_names:
        case (name,):
            is_known = any(op.__globals__.get(name) is function for function in _FUNCTIONS.values())
        case (module, name):
            is_known = name in _FUNCTIONS and op.__globals__.get(module) is np
        case _:
            return False
    return is_known and CodeType not in map(type, code.co_consts)
