"""What cannot be pickled, but has no state to lose. If a module holds it, a job makes a new one."""

import contextlib
import io
import os
import random
import struct
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from treefold._libraries.row import OpenFile
from treefold._pack.pickling import Call, receive
from treefold._python.objects import referents, walk

_NEVER_SET = "fn or op waited for a module's `threading.Event`. No thread of the caller's can set a worker's copy."


def recipe_for(obj: Any) -> Any:
    """A reduction, or None."""
    return (recipe := _RECIPES.get(type(obj))) and recipe(obj)


def stateless_parts(obj: Any, *, may_wait: bool) -> list[Any]:
    """None if it has a condition, as a queue has, since only a thread of the caller's would notify that."""
    parts = list(walk([obj], lambda part: () if type(part) in _RECIPES else referents(part)))
    is_waited_on = not may_wait and any(type(each) is threading.Condition for each in parts)
    return [] if is_waited_on else [each for each in parts if recipe_for(each)]


def _event(is_set: bool, wait: Any) -> threading.Event:
    event = threading.Event()
    event.set() if is_set else vars(event).update(wait=wait)
    return event


def _pool(pool: Any) -> Any:
    context = pool._create_worker_context() if hasattr(pool, "_create_worker_context") else None  # Python 3.14
    how = (context.initializer, context.initargs) if context else (pool._initializer, pool._initargs)
    return None if pool._shutdown else (ThreadPoolExecutor, (pool._max_workers, "", *how))


def _python_ufunc(ufunc: Any) -> Any:
    functions = [each for each in referents(ufunc) if callable(each)]
    is_plain = ufunc.__name__.endswith(" (vectorized)") and ufunc.identity is None and len(functions) == 1
    return (np.frompyfunc, (functions[0], ufunc.nin, ufunc.nout)) if is_plain else None


def _log(file: Any) -> Any:
    """A file that is open only for appending has no position, so no writer can spoil another's lines."""
    with contextlib.suppress(OSError, ValueError):  # It is closed, or has been removed.
        buffer = getattr(file, "buffer", file)
        if type(raw := getattr(buffer, "raw", buffer)) is io.FileIO and raw.mode == "ab":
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
    ThreadPoolExecutor: _pool,
    struct.Struct: lambda each: (struct.Struct, (each.format,)),
    random.SystemRandom: lambda _: (random.SystemRandom, ()),
    np.ufunc: _python_ufunc,
} | dict.fromkeys((io.TextIOWrapper, io.BufferedWriter, io.FileIO), _log)
