"""The rules of all pickles. `code` adds those for inputs, `identity` for results, and `snapshot` for digests."""

import ast
import contextvars
import copyreg
import ctypes
import enum
import functools
import importlib
import io
import itertools
import marshal
import math
import operator
import pickle
import random
import struct
import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterable, MutableMapping, Sequence
from typing import Any, TypeVar

import cloudpickle
import numpy as np

from treefold._libraries import table as libraries
from treefold._libraries.c_libraries import recipe_of_c_type
from treefold._native.kernels import find_sets_and_nans
from treefold._python.collector import no_collections
from treefold._python.mentions import mentions
from treefold._python.objects import HEAP_TYPE, compares_by_identity
from treefold._python.reductions import reducer_of_subclass, set_attributes
from treefold._python.set_order import sets_of_numbers, slots_to_keep, with_slots, written_by
from treefold._shipping.pack import hints
from treefold._shipping.pack.arrays import LARGE_BYTES
from treefold._shipping.pack.classes import take_apart
from treefold._shipping.pack.kept_hashes import hash_fields, with_new_hashes
from treefold._shipping.pack.moment import held_by
from treefold._shipping.pack.packages import SCRIPT, is_importable, is_library_module, is_user_module, top_of
from treefold._values.arrays import Array, Index
from treefold._values.lost_fields import with_lost_fields

NEXT_BUFFER = pickle.PickleBuffer(bytearray())
"""It loads as the next of the buffers that the loader was given, which may be any object."""
NAMED_NANS = {-1: np.nan, -2: math.nan}
"""A NaN is equal only to itself, so it keeps its identity as other such objects do."""

_FUNCTION_FIELDS = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")
_VIEWS = (np.void, ctypes.Array, ctypes.Structure, ctypes.Union)
_GLOBAL_GENERATORS = {id(np.random.mtrand._rand): ("numpy.random.mtrand", "_rand")}  # scipy's distributions hold it.

complete_classes: weakref.WeakSet[type] = weakref.WeakSet()
"""cloudpickle finds a class again when it comes back by value. These are not to be filled in once more."""
_receiver: contextvars.ContextVar[Any] = contextvars.ContextVar("receiver")


def receive(method: str, *arguments: Any) -> Any:
    """How a pickle asks the job that is loading it for something that only the job has."""
    return getattr(_receiver.get(), method)(*arguments)


class DeferredCall:
    """It loads as the result of a call."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self.reduction = function, arguments

    def __reduce__(self) -> Any:
        return self.reduction


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    carries_lost_fields = True

    def __init__(self, primed: "Sequence[Any] | Pickler" = ()) -> None:
        """`primed` are objects that the loader has too, and that are only referred to.

        A pickler that has been primed with them and never used is much quicker to copy them from.
        """
        self.frames: list[Any] = []
        self.arrays: list[tuple[Array, Index | None]] = []
        """The memory that lies beside the stream. What is not a plain array, but some library's buffer, has None."""
        arrays = self.arrays

        def set_aside(buffer: pickle.PickleBuffer) -> bool:  # A method would make a cycle, and keep the arrays alive.
            if is_kept := buffer is not NEXT_BUFFER and buffer.raw().nbytes:
                arrays.append((np.frombuffer(buffer.raw(), np.uint8), None))
            return buffer is not NEXT_BUFFER and not is_kept

        # cloudpickle's is a ChainMap, in which a miss costs as much as pickling a small object.
        self.dispatch_table = copyreg.dispatch_table | cloudpickle.Pickler._dispatch_table
        super().__init__(types.SimpleNamespace(write=self.frames.append), protocol=5, buffer_callback=set_aside)
        self.sets: dict[int, tuple[Any, DeferredCall | None]] = {}
        """By id, each that has been met, with what loads in its order if pickle's own way would not."""
        self.memo: Any
        if isinstance(primed, Pickler):
            self.memo = primed.memo
        elif primed:
            self.memo = {id(obj): (index, obj) for index, obj in enumerate(primed)}

    def reducer_override(self, obj: Any) -> Any:
        kind: Any = type(obj)
        if kind is np.ndarray:
            is_raw = obj.nbytes and obj.dtype.kind in "biufcmMSUV" and not obj.dtype.hasobject
            return self.reduce_array(obj) if is_raw else NotImplemented
        if kind is DeferredCall:
            return obj.reduction
        if kind is types.FunctionType:
            return self.reduce_function(obj)
        if issubclass(kind, type):
            return self.reduce_class(obj)
        if reduce := _REDUCERS.get(kind) or hints.REDUCERS.get(kind) or libraries.reducer_for(kind):
            return self.with_its_fields(obj, reduce(obj))
        if issubclass(kind, _VIEWS) and (reduction := _reduce_view(obj)):
            return reduction
        if reduce := reducer_of_subclass(kind):
            return self.for_another_process(obj, reduce(obj))
        if issubclass(type(obj), enum.Enum) and kind.__members__.get(obj.name) is obj:
            return operator.getitem, (kind, obj.name)  # Its value may be a copy, which equals nothing.
        if issubclass(kind, io.TextIOWrapper | ctypes.CDLL):  # These would become a copy of the text, and an address.
            return _reduce_handle(obj)
        return self.for_another_process(obj, self.reduce_object(obj))

    def for_another_process(self, obj: Any, reduction: Any) -> Any:
        kind: Any = type(obj)
        return with_new_hashes(obj, reduction) if hash_fields(kind) else self.with_its_fields(obj, reduction)

    def with_its_fields(self, obj: Any, reduction: Any) -> Any:
        if not self.carries_lost_fields or type(obj) in self.dispatch_table:
            return reduction
        return with_lost_fields(obj, reduction, 5, self.sendable)

    def sendable(self, name: str, value: Any) -> Any:
        """What travels for a field that the program has given a library's object."""
        return value

    def reduce_array(self, array: Array) -> Any:
        raise NotImplementedError

    def reduce_function(self, function: Any, with_hints: bool = True) -> Any:
        if is_library_function(function):
            return NotImplemented
        if function.__name__ == "__annotate__":
            return hints.annotator, (hints.evaluate(function),)
        namespace, needs = self.globals_of(function)
        state = {name: getattr(function, name) for name in _FUNCTION_FIELDS}
        state |= hints.of_function(function) if with_hints else {}
        return (
            new_function,
            (function.__code__, namespace, function.__closure__),
            (state, needs),
            None,
            None,
            _set_fields,
        )

    def globals_of(self, function: types.FunctionType) -> tuple[Any, Any]:
        """What loads as a function's globals, and anything else to load with the function."""
        raise NotImplementedError

    def reduce_class(self, kind: Any) -> Any:
        if is_importable(kind) or not kind.__flags__ & HEAP_TYPE:
            return super().reducer_override(kind)
        return recipe_of_c_type(kind) or self.reduce_class_by_value(kind)

    def reduce_class_by_value(self, kind: type) -> Any:
        complete_classes.add(kind)
        make, arguments, members = take_apart(kind)
        return make, arguments, hints.with_evaluated_hints(kind, members), None, None, _set_members

    def reduce_object(self, obj: Any) -> Any:
        if callable(obj) and isinstance(name := getattr(obj, "__name__", None), str):
            for module in (random, np.random):  # `from random import seed` is the global generator's, and not a copy's.
                if vars(module).get(name) is obj:
                    return by_name, (module.__name__, name)
            if is_library_module(getattr(obj, "__module__", None)) and is_importable(obj):
                return by_name, (obj.__module__, obj.__qualname__)
        if place := _GLOBAL_GENERATORS.get(id(obj)) or _place_in_a_library(obj):
            return by_name, place
        return NotImplemented

    def nan_token(self, nan: float) -> int | None:
        return id(nan)

    def reference_to_set(self, members: Any) -> DeferredCall | None:
        if id(members) not in self.sets:
            slots = slots_to_keep(members)
            call = DeferredCall(with_slots, type(members), [*members], slots) if slots else None
            self.sets[id(members)] = members, call
        return self.sets[id(members)][1]


_P = TypeVar("_P", bound=Pickler)


def dump(make: Callable[[], _P], value: Any) -> _P:
    """A pickler that has written `value`."""
    with no_collections():
        (pickler := make()).dump(value)
        has_a_set, has_a_nan = find_sets_and_nans(pickler.frames)
        if (has_a_set and _sets_to_keep(pickler, make)) or has_a_nan:
            # Only `persistent_id` sees those. It costs a call for every object, so it is not the first attempt.
            known, pickler = pickler.sets, make()
            pickler.sets = known
            pickler.persistent_id = functools.partial(_refer, weakref.proxy(pickler))
            pickler.dump(value)
    return pickler


def _sets_to_keep(pickler: Pickler, make: Callable[[], Pickler]) -> bool:
    """Whether it has written a set that would load in another order. It then knows of all its sets."""
    if not (sets := sets_of_numbers(written_by(pickler))):
        return False
    pickler.sets = {id(each): (each, None) for each in sets_of_numbers(written_by(make()))}  # It was primed with those.
    return any([*map(pickler.reference_to_set, sets)])


def _refer(pickler: Any, obj: Any) -> Any:
    if (kind := type(obj)) is set or kind is frozenset:
        return (call := pickler.reference_to_set(obj)) and [call]
    return name_a_nan(pickler, obj) if kind is float and obj != obj else None


def name_a_nan(pickler: Any, obj: Any) -> tuple[int, bytes] | None:
    if type(obj) is not float or obj == obj:
        return None
    token = next((token for token, nan in NAMED_NANS.items() if nan is obj), None) or pickler.nan_token(obj)
    return (token, struct.pack("d", obj)) if token else None


class Loader(pickle.Unpickler):
    def __init__(
        self,
        frames: Iterable[Any],
        buffers: Iterable[Any],
        receiver: Any = None,
        nans: MutableMapping[int, Any] | None = None,
        primed: Sequence[Any] = (),
    ) -> None:
        priming = pickle.PROTO + b"\5" + (pickle.NEXT_BUFFER + pickle.MEMOIZE + pickle.POP) * len(primed)
        frames = [priming, *frames]
        file = io.BytesIO(b"".join(frames)) if sum(map(len, frames)) < LARGE_BYTES else _Frames(frames)
        super().__init__(file, buffers=[*primed, *buffers])
        self._receiver, self._nans = receiver, {} if nans is None else nans

    def load(self) -> Any:
        outer = _receiver.set(self._receiver)
        try:
            with no_collections():
                return super().load()
        finally:
            _receiver.reset(outer)

    def persistent_load(self, pid: Any) -> Any:
        if type(pid) is list:  # The list holds the result of a call.
            return pid[0]
        return NAMED_NANS.get(pid[0]) or self._nans.setdefault(pid[0], struct.unpack("d", pid[1])[0])


class _Frames:
    """Reads several buffers as one file, without joining them."""

    def __init__(self, frames: list[Any]) -> None:
        self._frames = [memoryview(frame) for frame in reversed(frames)]

    def readinto(self, out: Any) -> int:
        done = 0
        while done < len(out) and self._frames:
            frame = self._frames.pop()
            count = min(len(frame), len(out) - done)
            out[done : done + count], done = frame[:count], done + count
            if count < len(frame):
                self._frames.append(frame[count:])
        return done

    def read(self, count: int) -> bytes:
        out = memoryview(bytearray(count))
        return bytes(out[: self.readinto(out)])

    def readline(self) -> bytes:
        raise pickle.UnpicklingError("protocol 5 has no lines")


def by_name(module: str, qualname: str = "") -> Any:
    return functools.reduce(getattr, filter(None, qualname.split(".")), importlib.import_module(module))


def is_library_function(function: Any) -> bool:
    """Whether a node has the same one under the same name."""
    home = function.__globals__.get("__name__")
    is_patch = home == SCRIPT or is_user_module(home)
    return is_library_module(function.__module__) and not is_patch and is_importable(function)


def copy_of_globals(function: types.FunctionType, copy: dict[str, Any]) -> tuple[Any, Any]:
    """For `Pickler.globals_of`: an empty dict loads as the namespace, and then gets what the function names."""
    namespace = function.__globals__
    named = {name: namespace[name] for name in ("__name__", *mentions(function.__code__).globals) if name in namespace}
    return copy, DeferredCall(dict.update, copy, named)


def new_function(code: types.CodeType, namespace: dict[str, Any], closure: Any) -> types.FunctionType:
    make = getattr(_receiver.get(), "function", types.FunctionType)
    return make(code, namespace, closure=closure)


def _set_fields(function: Any, state: tuple[dict[str, Any], Any]) -> None:
    for name, value in state[0].items():
        setattr(function, name, value)


def _set_members(kind: Any, members: dict[str, Any]) -> None:
    for subclass in members.pop("_abc_impl", ()):
        kind.register(subclass)
    receive("set_members", kind, members)


def _reduce_cell(cell: types.CellType) -> Any:
    try:
        return _new_cell, (), (None, {"cell_contents": cell.cell_contents})
    except ValueError:  # The variable has no value yet.
        return _new_cell, ()


def _new_cell() -> types.CellType:
    getattr(_receiver.get(), "cells", []).append(cell := types.CellType())
    return cell


@functools.lru_cache(maxsize=16384)
def _marshalled(code: types.CodeType, filename: str) -> bytes:
    """cloudpickle would drop the file's name, and with it the source lines of tracebacks. Equality ignores it too."""
    return marshal.dumps(code)


def _reduce_context_variable(variable: contextvars.ContextVar[Any]) -> Any:
    def held_in(context: contextvars.Context) -> list[Any]:
        try:
            return [context.run(variable.get)]
        except LookupError:
            return []

    here = contextvars.copy_context()
    return _new_context_variable, (variable.name, held_in(contextvars.Context()), held_in(here) * (variable in here))


def _new_context_variable(name: str, default: list[Any], value: list[Any]) -> contextvars.ContextVar[Any]:
    """The lists are empty if it has none. A value also serves as the default, unless the job has yet to start."""
    job = _receiver.get()
    fallback = default if getattr(job, "is_starting", False) else value or default
    variable = contextvars.ContextVar(name, default=fallback[0]) if fallback else contextvars.ContextVar[Any](name)
    if value and hasattr(job, "context_tokens"):
        job.context_tokens.append(variable.set(value[0]))
    return variable


def _reduce_view(obj: Any) -> Any:
    """For what is no array and may write through to one: a record, or a ctypes object over another's memory."""
    if isinstance(obj, np.void):
        is_a_view = obj.base is not None and obj.dtype.names and not obj.dtype.hasobject
        return (operator.getitem, (np.asarray(obj), ())) if is_a_view else None
    if obj._b_needsfree_ or not ctypes.sizeof(obj):
        return None
    obj.__reduce__()  # It refuses one that holds pointers.
    memory: Any = (ctypes.c_char * ctypes.sizeof(obj)).from_address(ctypes.addressof(obj))
    memory.owner = obj
    return _c_object_over, (type(obj), np.frombuffer(memory, np.uint8)), vars(obj) or None, None, None, set_attributes


def _c_object_over(kind: Any, memory: Array) -> Any:
    return kind.from_buffer(memory)


def _reduce_handle(handle: Any) -> Any:
    for name in ("stdout", "stderr"):
        if handle is getattr(sys, name):
            return by_name, ("sys", name)
    raise TypeError(
        "cannot pickle a loaded library" if isinstance(handle, ctypes.CDLL) else "cannot pickle an open file"
    )


def _place_in_a_library(obj: Any) -> tuple[str, str] | None:
    """Where to find an object that a library has only one of, so that a copy would not do.

    That is what a package offers at its top, such as `os.environ`, or a marker, such as the default of an argument.
    """
    kind: Any = type(obj)
    if kind is object:
        return _bare_markers(len(sys.modules)).get(id(obj))
    is_marker = compares_by_identity(obj) and kind.__base__ is object and not getattr(obj, "__dict__", None)
    return _find_in(str(kind.__module__) if is_marker else top_of(str(kind.__module__)), obj)


@functools.lru_cache(maxsize=1024)
def has_special_instances(kind: Any) -> bool:
    """Whether some objects of a type may travel by name, while others do not."""
    if kind is object or issubclass(kind, enum.Enum | np.random.RandomState):
        return True
    modules = {str(kind.__module__), top_of(str(kind.__module__))}
    return any(
        type(vars(sys.modules[each]).get(name)) is kind for each in modules for name in _instances_in(each).values()
    )


def _find_in(module: str, obj: Any) -> tuple[str, str] | None:
    name = _instances_in(module).get(id(obj))
    return (module, name) if name and vars(sys.modules[module]).get(name) is obj else None


@functools.cache
def _instances_in(module: str) -> dict[int, str]:
    if module == "builtins" or not is_library_module(module):
        return {}
    return {id(value): name for name, value in list(vars(sys.modules[module]).items())}


@functools.lru_cache(maxsize=1)
def _bare_markers(modules_loaded: int) -> dict[int, tuple[str, str]]:
    return {
        id(value): (module, name)
        for module in filter(is_library_module, list(sys.modules))
        for name, value in list(getattr(sys.modules[module], "__dict__", {}).items())
        if type(value) is object
    }


def _reduce_weak(container: Any) -> Any:
    entries = list(container if type(container) is weakref.WeakSet else container.items())
    return type(container), (), entries or None, None, None, _fill_weak


def _fill_weak(container: Any, entries: list[Any]) -> None:
    """What kept the entries alive may not have travelled."""
    container.update(entries)
    container._arrived_with = entries


def _reduce_getset(descriptor: Any) -> Any:
    """In Python 3.15, classes share a `__dict__` and a `__weakref__`, which claim to be `object`'s."""
    is_shared = descriptor.__objclass__ is object and descriptor.__name__ in ("__dict__", "__weakref__")
    return (_shared_getset, (descriptor.__name__,)) if is_shared else NotImplemented


def _shared_getset(name: str) -> Any:
    return vars(type("Plain", (), {}))[name]


_REDUCERS: dict[type, Callable[[Any], Any]] = {
    types.GetSetDescriptorType: _reduce_getset,
    types.CellType: _reduce_cell,
    types.CodeType: lambda code: (marshal.loads, (_marshalled(code, code.co_filename),)),
    memoryview: lambda view: (memoryview, (np.asarray(view),)),
    functools.cached_property: lambda each: (type(each), (each.func,), {"attrname": each.attrname}),
    contextvars.ContextVar: _reduce_context_variable,
    # Python 3.14 cannot pickle one.
    itertools.count: lambda count: (itertools.count, ast.literal_eval(f"{repr(count)[6:-1]},")),
    threading.local: lambda local: (threading.local, (), held_by(local), None, None, set_attributes),
    weakref.WeakSet: _reduce_weak,
    weakref.WeakKeyDictionary: _reduce_weak,
    weakref.WeakValueDictionary: _reduce_weak,
}
