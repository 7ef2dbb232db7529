"""What cannot be pickled, but has no state to lose. If a module holds it, a job makes a new one."""

import contextlib
import ctypes
import io
import os
import random
import struct
import sys
import threading
import types
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._libraries.row import OpenFile
from treefold._pack.pickling import Call, by_name, receive
from treefold._python.objects import compares_by_identity, referents, walk
from treefold._python.reductions import set_attributes

_NEVER_SET = "fn or op waited for a module's event or condition. No thread of the caller's can reach a worker's copy."


def recipe_for(obj: Any) -> Any:
    """A reduction, or None."""
    return (recipe := _recipe_of(type(obj))) and recipe(obj)


def _recipe_of(kind: type) -> Callable[[Any], Any] | None:
    if kind.__module__ == "multiprocessing.synchronize" and kind.__name__ in ("Lock", "RLock"):
        return lambda _: _RECIPES[type(getattr(threading, kind.__name__)())](None)
    if (kind.__module__, kind.__name__) == ("concurrent.futures.thread", "ThreadPoolExecutor"):
        return _pool  # Its module cannot be imported once the main thread has ended.
    return _RECIPES.get(kind) or next((each for base, each in _FOR_SUBCLASSES.items() if issubclass(kind, base)), None)


def stateless_parts(obj: Any, *, may_wait: bool) -> list[Any]:
    """None if it holds a condition, as a queue does, since a thread of the caller's may be what serves it."""
    ends = (type, types.FunctionType, types.ModuleType)
    parts = list(walk([obj], lambda part: () if _is_whole(part) else referents(part), ends=ends))
    is_waited_on = not may_wait and any(type(each) is threading.Condition for each in parts if each is not obj)
    return [] if is_waited_on else [each for each in parts if _is_whole(each) or (each is obj and recipe_for(obj))]


def _is_whole(part: Any) -> bool:
    """A condition's lock may be shared."""
    return type(part) is not threading.Condition and bool(recipe_for(part))


def _event(is_set: bool, wait: Any) -> threading.Event:
    event = threading.Event()
    event.set() if is_set else vars(event).update(wait=wait)
    return event


def _condition(lock: Any, wait: Any) -> threading.Condition:
    vars(condition := threading.Condition(lock)).update(wait=wait)
    return condition


def _descriptor(base: Any, *functions: str) -> Callable[[Any], Any]:
    def reduce(each: Any) -> Any:
        parts = [vars(base)[name].__get__(each) for name in functions]
        return _new_descriptor, (base, type(each), parts), getattr(each, "__dict__", None), None, None, set_attributes

    return reduce


def _new_descriptor(base: Any, kind: type, functions: list[Any]) -> Any:
    base.__init__(new := base.__new__(kind), *functions)
    return new


def _weak_reference(reference: Any) -> Any:
    """A job keeps what compares by identity alive, whether or not what holds it in the caller has travelled."""
    target = reference()
    is_kept = target is not None and compares_by_identity(getattr(target, "__self__", target))
    has_a_callback = type(reference) is weakref.ref and reference.__callback__
    return (type(reference), (target,)) if is_kept and not has_a_callback else None


def _callback(function: Any) -> Any:
    thunk = (function._objects or {}).get("0")
    called = [each for each in referents(thunk) if type(each) is types.FunctionType]
    return (type(function), (called[0],)) if type(thunk).__name__ == "CThunkObject" and len(called) == 1 else None


def _decorator(manager: Any) -> Any:
    """Until it is entered, it has its arguments."""
    return (type(manager), (manager.func, manager.args, manager.kwds)) if hasattr(manager, "args") else None


def _pool(pool: Any) -> Any:
    context = pool._create_worker_context() if hasattr(pool, "_create_worker_context") else None  # Python 3.14
    how = (context.initializer, context.initargs) if context else (pool._initializer, pool._initargs)
    return None if pool._shutdown else (type(pool), (pool._max_workers, "", *how))


def _python_ufunc(ufunc: Any) -> Any:
    functions = [each for each in referents(ufunc) if callable(each)]
    is_plain = ufunc.__name__.endswith(" (vectorized)") and ufunc.identity is None and len(functions) == 1
    return (np.frompyfunc, (functions[0], ufunc.nin, ufunc.nout)) if is_plain else None


def _log(file: Any) -> Any:
    """A file that is open only for appending has no position, so no writer can spoil another's lines."""
    for name in ("__stdout__", "__stderr__"):
        if file is (stream := getattr(sys, name)) or file is getattr(stream, "buffer", None):
            return by_name, ("sys", name if file is stream else f"{name}.buffer")
    with contextlib.suppress(OSError, ValueError):  # It is closed, or has been removed.
        buffer = getattr(file, "buffer", file)
        if type(raw := getattr(buffer, "raw", buffer)) is io.FileIO and (
            raw.mode == "ab" or (raw.mode, raw.name) == ("wb", os.devnull)
        ):
            path = os.readlink(f"/proc/self/fd/{raw.fileno()}")
            if os.path.samestat(os.stat(path), os.fstat(raw.fileno())):
                file.flush()
                how = ("ab", 0 if file is raw else -1)
                text = () if file is buffer else ("a", 1 if file.line_buffering else -1, file.encoding, file.errors)
                return receive, ("reopened", OpenFile, path, "", _open, text or how)
    return None


def _open(*arguments: Any) -> Any:
    """A worker's `open` is not the one that pickle would find."""
    return open(*arguments)


_RECIPES: dict[type, Callable[[Any], Any]] = {
    type(threading.Lock()): lambda _: (threading.Lock, ()),
    type(threading.RLock()): lambda _: (threading.RLock, ()),
    threading.Semaphore: lambda each: (threading.Semaphore, (max(each._value, 1),)),
    threading.BoundedSemaphore: lambda each: (threading.BoundedSemaphore, (each._initial_value,)),
    threading.Event: lambda each: (_event, (each.is_set(), Call(receive, "unavailable", _NEVER_SET))),
    threading.Condition: lambda each: (
        _condition,
        (
            each._lock,
            Call(receive, "unavailable", _NEVER_SET),
        ),
    ),
    weakref.ref: _weak_reference,
    weakref.WeakMethod: _weak_reference,
    contextlib._GeneratorContextManager: _decorator,
    struct.Struct: lambda each: (struct.Struct, (each.format,)),
    random.SystemRandom: lambda _: (random.SystemRandom, ()),
    np.ufunc: _python_ufunc,
} | dict.fromkeys((io.TextIOWrapper, io.BufferedWriter, io.FileIO), _log)
_FOR_SUBCLASSES: dict[type, Callable[[Any], Any]] = {
    property: _descriptor(property, "fget", "fset", "fdel"),
    classmethod: _descriptor(classmethod, "__func__"),
    staticmethod: _descriptor(staticmethod, "__func__"),
    vars(ctypes)["_CFuncPtr"]: _callback,
}
