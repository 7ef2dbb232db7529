"""Recognises an `op` that only puts two arrays end to end, such as `lambda a, b: np.concatenate([a, b])`."""

import functools
import itertools
from collections.abc import Callable
from types import FunctionType
from typing import Any

import numpy as np

from treefold._ops.proof.tracers import Tracer
from treefold._python.closed_code import names_in_a_simple_body
from treefold._system.threads import Threads

_FUNCTIONS = {name: getattr(np, name) for name in ("concatenate", "vstack", "hstack")}
_THREAD_BYTES, _MOST_THREADS = 32 << 20, 8


class _ArrayTracer(Tracer):
    """It can do nothing but be passed to numpy, which gives one that holds the call."""

    def __init__(self, *call: Any) -> None:
        self.call = call

    def __array_function__(self, function: Any, _: Any, arguments: Any, options: Any) -> "_ArrayTracer":
        return _ArrayTracer(function, arguments, options)


def stacker_of(op: object) -> Callable[[list[Any]], Any] | None:
    """What does the same to any number of arrays of one dtype."""
    if type(op) is not FunctionType or not _can_only_stack(op):
        return None
    left, right = _ArrayTracer(), _ArrayTracer()
    try:
        function, ((first, second), *axis), options = op(left, right).call
    except Exception:
        return None
    if not (set(options) <= {"axis"} and len(axis) <= 1 and first is left and second is right):
        return None
    return functools.partial(_stack, function, axis[0] if axis else options.get("axis", 0))


def _stack(function: Any, axis: int | None, arrays: list[Any]) -> Any:
    """On several threads, since most of the time goes into getting new pages. `ValueError` if the shapes differ."""
    if function is np.hstack:
        axis = int(arrays[0].ndim > 1)
    elif function is np.vstack:
        arrays = [np.atleast_2d(array) for array in arrays]
    if axis is None or any(not -array.ndim <= axis < array.ndim for array in arrays):
        raise ValueError
    stops = list(itertools.accumulate(array.shape[axis] for array in arrays))
    shape = list(arrays[0].shape)
    shape[axis] = stops[-1]
    parts = np.split(out := np.empty(shape, arrays[0].dtype), stops[:-1], axis)
    if any(part.shape != array.shape for part, array in zip(parts, arrays, strict=True)):
        raise ValueError
    with Threads(min(out.nbytes // _THREAD_BYTES + 1, _MOST_THREADS), "treefold-stack") as threads:
        list(threads.map(np.copyto, parts, arrays))
    return out


def _can_only_stack(op: FunctionType) -> bool:
    """Whether its body names nothing but one of the functions, so that a call with tracers shows all that it does."""
    match names_in_a_simple_body(op):
        case (name,):
            return any(op.__globals__.get(name) is function for function in _FUNCTIONS.values())
        case (module, name):
            return name in _FUNCTIONS and op.__globals__.get(module) is np
    return False
