"""What cannot be pickled, but has no state to lose. If a module holds it, a job makes a new one."""

import contextlib
import csv
import ctypes
import functools
import importlib
import io
import json
import os
import random
import struct
import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from treefold._libraries import jax
from treefold._libraries.row import OpenFile
from treefold._python.appended_files import Appended
from treefold._python.objects import compares_by_identity, referents, walk
from treefold._python.reductions import set_attributes
from treefold._shipping.pack.pickling import DeferredCall, by_name, receive

_NEVER_SET = (
    "fn or op waited with no timeout for a module's event or condition. "
    "No thread of the caller's can reach a worker's copy."
)


def recipe_for(obj: Any) -> Any:
    """A reduction, or None."""
    return (recipe := _recipe_of(type(obj))) and recipe(obj)


def _recipe_of(kind: type) -> Callable[[Any], Any] | None:
    if recipe := _BY_NAME.get(f"{kind.__module__}.{kind.__name__}"):
        return recipe
    return _RECIPES.get(kind) or next((each for base, each in _FOR_SUBCLASSES.items() if issubclass(kind, base)), None)


def stateless_parts(obj: Any, *, may_wait: bool) -> list[Any]:
    """None if it holds a condition, as a queue does, since a thread of the caller's may be what serves it."""
    ends = (type, types.FunctionType, types.ModuleType)
    parts = list(walk([obj], lambda part: () if _is_whole(part) else referents(part), ends=ends))
    is_waited_on = not may_wait and any(type(each) is threading.Condition for each in parts if each is not obj)
    remade = (each for each in parts if each is obj or type(each) is not threading.Condition)
    return [] if is_waited_on else list(filter(recipe_for, remade))


def _is_whole(part: Any) -> bool:
    """A condition's lock and a writer's file may be shared, and a descriptor brings its attributes."""
    is_open = type(part) in (threading.Condition, _CSV_WRITER) or hasattr(type(part), "__get__")
    return not is_open and bool(recipe_for(part))


def _event(is_set: bool, refuse: Any) -> threading.Event:
    event = threading.Event()
    event.set() if is_set else _refuse_endless_waits(vars(event)["_cond"], refuse)
    return event


def _condition(lock: Any, refuse: Any) -> threading.Condition:
    _refuse_endless_waits(condition := threading.Condition(lock), refuse)
    return condition


def _refuse_endless_waits(condition: threading.Condition, refuse: Any) -> None:
    vars(condition)["wait"] = functools.partial(_wait, condition, refuse)


def _wait(condition: threading.Condition, refuse: Any, timeout: float | None = None) -> Any:
    return refuse() if timeout is None else threading.Condition.wait(condition, timeout)


def _process_lock(lock: Any) -> Any:
    """Only one that has a name can be given to a process that is not forked."""
    return _new_process_lock, (type(lock).__name__, "spawn" if lock._semlock.name else "fork")


def _new_process_lock(kind: str, start_method: str) -> Any:
    return getattr(importlib.import_module("multiprocessing").get_context(start_method), kind)()


def _json_scanner(scanner: Any) -> Any:
    names = ("strict", "object_hook", "object_pairs_hook", "parse_float", "parse_int", "parse_constant", "array_hook")
    return _new_json_scanner, (_options(scanner, names),)


def _new_json_scanner(options: dict[str, Any]) -> Any:
    return vars(json.JSONDecoder(**options))["scan_once"]


def _msgspec_coder(coder: Any) -> Any:
    decoders = ("type", "strict", "dec_hook", "float_hook", "ext_hook")
    names = (*decoders, "enc_hook", "decimal_format", "uuid_format", "order")
    kind: Any = type(coder)
    return functools.partial(kind, **_options(coder, names)), ()


def _csv_writer(writer: Any) -> Any:
    names = ("delimiter", "doublequote", "escapechar", "lineterminator", "quotechar", "quoting", "skipinitialspace")
    files = [each.__self__ for each in referents(writer) if type(each) is types.BuiltinMethodType]
    is_a_logs = len(files) == 1 and type(files[0]) is io.TextIOWrapper and _log(files[0])
    return (functools.partial(csv.writer, **_options(writer.dialect, names)), (files[0],)) if is_a_logs else None


def _options(obj: Any, names: Iterable[str]) -> dict[str, Any]:
    return {name: getattr(obj, name) for name in names if hasattr(obj, name)}


def _descriptor(base: Any, *functions: str) -> Callable[[Any], Any]:
    def reduce(each: Any) -> Any:
        parts = [vars(base)[name].__get__(each) for name in functions]
        return _new_descriptor, (base, type(each), parts), getattr(each, "__dict__", None), None, None, set_attributes

    return reduce


def _new_descriptor(base: Any, kind: type, functions: list[Any]) -> Any:
    base.__init__(new := base.__new__(kind, *functions), *functions)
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
                text = () if file is buffer else _text_options(file)
                return receive, ("reopened", OpenFile, path, "", _open, text or how)
    return None


def _text_options(file: Any) -> tuple[Any, ...]:
    """No attribute tells its `newline`."""
    newline = next((each for each in referents(file) if type(each) is str and each in ("\r", "\r\n")), None)
    return "a", 1 if file.line_buffering else -1, file.encoding, file.errors, newline


def _open(*arguments: Any) -> Any:
    """A worker's `open` is not the one that pickle would find."""
    return open(*arguments)


_CSV_WRITER = type(csv.writer(io.StringIO()))
_BY_NAME: dict[str, Callable[[Any], Any]] = {
    "concurrent.futures.thread.ThreadPoolExecutor": _pool,  # It cannot be imported once the main thread has ended.
    "multiprocessing.synchronize.Lock": _process_lock,
    "multiprocessing.synchronize.RLock": _process_lock,
    "_json.Scanner": _json_scanner,
    **jax.STATELESS,
} | {f"msgspec.{form}.{kind}": _msgspec_coder for form in ("json", "msgpack") for kind in ("Decoder", "Encoder")}
_RECIPES: dict[type, Callable[[Any], Any]] = {
    type(threading.Lock()): lambda _: (threading.Lock, ()),
    type(threading.RLock()): lambda _: (threading.RLock, ()),
    threading.Semaphore: lambda each: (threading.Semaphore, (max(each._value, 1),)),
    threading.BoundedSemaphore: lambda each: (threading.BoundedSemaphore, (each._initial_value,)),
    threading.Event: lambda each: (_event, (each.is_set(), DeferredCall(receive, "unavailable", _NEVER_SET))),
    threading.Condition: lambda each: (
        _condition,
        (
            each._lock,
            DeferredCall(receive, "unavailable", _NEVER_SET),
        ),
    ),
    weakref.ref: _weak_reference,
    weakref.WeakMethod: _weak_reference,
    contextlib._GeneratorContextManager: _decorator,
    struct.Struct: lambda each: (struct.Struct, (each.format,)),
    random.SystemRandom: lambda _: (random.SystemRandom, ()),
    np.ufunc: _python_ufunc,
    _CSV_WRITER: _csv_writer,
} | dict.fromkeys((io.TextIOWrapper, io.BufferedWriter, Appended, io.FileIO), _log)
_FOR_SUBCLASSES: dict[type, Callable[[Any], Any]] = {
    property: _descriptor(property, "fget", "fset", "fdel"),
    classmethod: _descriptor(classmethod, "__func__"),
    staticmethod: _descriptor(staticmethod, "__func__"),
    vars(ctypes)["_CFuncPtr"]: _callback,
}
