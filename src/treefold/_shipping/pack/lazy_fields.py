"""Fields that an object fills when they are first read. That is no change, so marks leave them out."""

import contextlib
import functools
import io
import re
import sys
import threading
import types
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from treefold._libraries.attrs import cached_slots
from treefold._libraries.row import WhatCounts
from treefold._libraries.table import lazy_fields_of, lazy_for, users_fields_of
from treefold._python.containers import attributes
from treefold._python.derived_fields import derived_fields, given_fields, known_names, settable_fields
from treefold._python.objects import ATOMS, referents, shows_all_its_state
from treefold._shipping.pack.cache_entries import attributes_of
from treefold._shipping.pack.caches import CACHE, store_of
from treefold._shipping.pack.packages import is_library_module, top_of
from treefold._values.arrays import Array

PICKLING_HOOKS = ("__getstate__", "__reduce__", "__reduce_ex__")
_NAME_OF_A_CACHE = re.compile(r"cache|memo(?!ry)|lazy|reify", re.IGNORECASE)
_SMALL_BYTES = 1 << 16
_LOWEST_ADDRESS = 1 << 20


@functools.lru_cache(maxsize=1024)
def cached_properties(kind: type) -> dict[str, Any]:
    """By name: those of `functools`, and their like in other libraries."""
    members = {name: member for base in reversed(kind.__mro__) for name, member in vars(base).items()}
    slots = cached_slots(kind)
    return {
        name: member
        for name, member in members.items()
        if isinstance(member, functools.cached_property)
        or name in slots
        or (type(member) is not CACHE and _NAME_OF_A_CACHE.search(type(member).__name__) and _is_a_descriptor(member))
    }


def _is_set(value: Any) -> bool:
    return value is not None and value is not False


@functools.lru_cache(maxsize=4096)
def _is_its_cache(kind: Any, name: str) -> bool:
    """The program may have given the object a field of such a name."""
    return bool(_NAME_OF_A_CACHE.search(name)) and (name.startswith("_") or name in known_names(kind))


@functools.lru_cache(maxsize=4096)
def may_be_lazy(kind: Any, name: object) -> bool:
    """Whether a read may fill that field of a library's object."""
    if type(name) is not str or name.startswith("_") or _is_its_cache(kind, name):
        return True
    return name in lazy_fields_of(kind) or name in cached_properties(kind) or name in derived_fields(kind)


def may_be_given(kind: Any, name: str) -> bool:
    """Whether a private field of a library's object may have come from the program, itself or through a method."""
    if _is_its_cache(kind, name) or name in lazy_fields_of(kind) or name in cached_properties(kind):
        return False
    is_compiled = any(type(each).__name__.startswith("cython_function") for each in vars(kind).values())
    return name in given_fields(kind) or not (is_compiled or name in known_names(kind))


def _is_an_address(name: str, value: Any) -> bool:
    """A library keeps one to know an object again, and renews it in another process."""
    is_named_so = name.startswith("_") and name.endswith("_id")
    return is_named_so and type(value) is int and value >= _LOWEST_ADDRESS and not value % 8


def _is_a_descriptor(member: Any) -> bool:
    return hasattr(type(member), "__get__")


@functools.lru_cache(maxsize=1024)
def _is_a_librarys(kind: type) -> bool:
    return kind is not types.SimpleNamespace and is_library_module(kind.__module__)


@functools.lru_cache(maxsize=1024)
def _chooses_its_state(kind: type) -> bool:
    """Whether the user has written how it is pickled."""
    own = [base for base in kind.__mro__ if not is_library_module(base.__module__)]
    return any(hook in vars(base) for base in own for hook in PICKLING_HOOKS)


def is_a_librarys_decorator(value: Any) -> bool:
    if type(value) is CACHE:
        return True
    is_a_closure = type(value) is types.FunctionType and value.__closure__
    return bool(is_a_closure) and is_library_module(value.__globals__.get("__name__"))


def memoizes_for_the_user(value: Any) -> bool:
    kind: Any = type(value)
    if not (callable(value) and kind.__dictoffset__ and _is_a_librarys(kind)) or issubclass(kind, type):
        return False
    return "__wrapped__" in vars(value) and store_of(value) is not None and not is_library_module(value.__module__)


def held_for_the_user(decorator: Any) -> list[tuple[str, Any]]:
    """What it calls, and the attributes that the program gave it. What it keeps for itself is not the user's state."""
    held, own = [(".__wrapped__", vars(decorator).get("__wrapped__"))], attributes_of(decorator)
    if type(decorator) is not CACHE:
        cells = zip(decorator.__code__.co_freevars, map(referents, decorator.__closure__), strict=True)
        held += [(name, each) for name, cell in cells for each in cell if _may_be_the_users(each)]
        if top_of(decorator.__globals__["__name__"]) not in sys.stdlib_module_names:
            return held
        own = {name: each for name, each in own.items() if not callable(each)}
        if type(own.get("registry")) is types.MappingProxyType:  # `singledispatch`
            own["registry"] = [each for each in own["registry"].values() if not _is_a_librarys_code(each)]
    return held + [(f".{name}", each) for name, each in own.items() if not name.startswith("__")]


def _may_be_the_users(value: Any) -> bool:
    called = value.func if type(value) is functools.partial else value
    is_code = type(called) in (types.FunctionType, types.MethodType, CACHE)
    return type(value) is types.FunctionType or (is_code and not is_library_module(called.__module__))


def _is_a_librarys_code(value: Any) -> bool:
    """A library may register more as its modules are imported."""
    return type(value) is types.FunctionType and is_library_module(value.__module__)


def positions_in(obj: Any) -> list[int]:
    """Where a file that can be read stands, or the files that an iterator such as `csv.reader` draws from."""
    if not hasattr(type(obj), "__next__"):
        return []
    positions = []
    for file in [obj] if _is_a_file(obj) else filter(_is_a_file, referents(obj)):
        with contextlib.suppress(OSError, ValueError):  # A text file that `next` has moved does not tell any more.
            positions += [file.tell()] if file.readable() else []
    return positions


def _is_a_file(obj: Any) -> bool:
    return issubclass(type(obj), io.IOBase) and not issubclass(type(obj), io.BytesIO | io.StringIO)


class LazyFields:
    """It learns which fields each object has when it is first marked.

    Of those that it lacked, a user's object may gain its cached properties. A library's may also gain private fields,
    and those that it derives from its others. What it calls a cache never counts, nor any order or layout.
    """

    def __init__(
        self,
        tells_of_fills: Callable[[Any], bool] = lambda kind: kind is functools.cached_property,
        is_scratch: Callable[[Array], bool] = lambda array: False,
    ) -> None:
        """`tells_of_fills` says whether what a class of descriptors computes is put into `filled`."""
        self._thread, self._is_scratch = threading.local(), is_scratch
        self._tells_of_fills: Callable[[Any], bool] = functools.cache(tells_of_fills)
        self.caches: dict[int, Any] = {}
        """The cached functions that it has met, by id."""
        self.filled: dict[tuple[int, str], Any] = {}
        """What cached properties have computed, by its object's id and its name."""
        self._had: dict[int, tuple[Any, frozenset[str]]] = {}
        self._readers: dict[int, tuple[Any, WhatCounts | None]] = {}

    @contextlib.contextmanager
    def marking(self, is_first: bool) -> Iterator[None]:
        """It learns only from first marks, since pickling makes new objects each time. Any thread may fill a cache."""
        outer, self._thread.is_first = self._is_learning, is_first
        try:
            yield
        finally:
            self._thread.is_first = outer

    @property
    def _is_learning(self) -> bool:
        return getattr(self._thread, "is_first", False)

    def unfilled(self, obj: Any) -> list[str]:
        """The cached properties that a user's object lacked when it was first marked."""
        kind: Any = type(obj)
        if id(obj) not in self._had or _is_a_librarys(kind):
            return []
        return [name for name in cached_properties(kind) if name not in self._had[id(obj)][1]]

    def meet(self, obj: Any) -> None:
        if self._is_learning and (type(obj) is CACHE or memoizes_for_the_user(obj)):
            self.caches[id(obj)] = obj

    def what_counts(self, obj: Any) -> WhatCounts | None:
        """For an object of a class that `Library.lazy` has."""
        kind: Any = type(obj)
        if not (make := lazy_for(kind)):
            return None
        if self._is_learning and id(obj) not in self._readers:
            self._readers[id(obj)] = obj, reader if callable(reader := make(obj)) else None
        return self._readers.get(id(obj), (obj, None))[1]

    def take_for(self, obj: Any, twin: Any) -> None:
        """It counts as having had the fields that its twin had when that was first marked."""
        if id(twin) in self._had:
            self._had[id(obj)] = obj, self._had[id(twin)][1]

    def without(self, obj: Any, fields: dict[Any, Any]) -> dict[Any, Any]:
        """The `fields` of `obj` that count."""
        kind: Any = type(obj)
        is_a_librarys, properties = _is_a_librarys(kind), cached_properties(kind)
        if listed := {"_ufunc"} if issubclass(kind, np.vectorize) else lazy_fields_of(kind):
            fields = {name: each for name, each in fields.items() if name not in listed}
        if not (is_a_librarys or properties):
            return fields
        if self._is_learning and id(obj) not in self._had:
            self._had[id(obj)] = obj, frozenset(name for name, each in fields.items() if _is_set(each))
        told = () if is_a_librarys else {name for name, each in properties.items() if self._tells_of_fills(type(each))}
        had = self._had[id(obj)][1] if id(obj) in self._had else fields

        def is_lazy(name: Any, value: Any) -> bool:
            if type(name) is not str or (name.endswith("__data") and issubclass(kind, Mapping)):
                return False  # A mapping's entries count, though its class's name is part of their field's.
            if is_a_librarys:
                if name in users_fields_of(kind):  # A read may put an empty dict in the place of None.
                    return value is None or (type(value) is dict and not value)
                if _is_its_cache(kind, name) or _is_an_address(name, value):
                    return True
                if (_is_set(value) and name in had) or name in settable_fields(kind):
                    return False
                return name.startswith("_") or name in properties or name in derived_fields(kind)
            if name in had or name not in properties:
                return False
            return name not in told or self.filled.get((id(obj), name), self) is value

        counted = {name: each for name, each in fields.items() if not is_lazy(name, each)}
        if not is_a_librarys:
            return counted
        if ATOMS.issuperset(map(type, counted.values())):
            return {name: counted[name] for name in sorted(counted, key=str)}
        if not issubclass(kind, Iterator):  # Any other reader of a library's seeks for itself, as an `.npz` file does.
            counted |= {name: id(each) for name, each in counted.items() if _is_a_file(each)}
        return {name: self._values_of(counted[name]) for name in sorted(counted, key=str)}

    def reduction_without(self, obj: Any, reduction: tuple[Any, ...]) -> tuple[Any, ...]:
        """With only the fields that count."""
        make, arguments, state, *rest = (*reduction, None) if len(reduction) == 2 else reduction
        if type(state) is tuple and len(state) == 2 and type(state[1]) is dict and type(state[0] or {}) is dict:
            state = (state[0] or {}) | state[1]  # It has slots.
        if type(state) is dict and type(state.get("__dict__")) is dict:  # as pydantic has it
            state = state["__dict__"] | {name: each for name, each in state.items() if name != "__dict__"}
        kind: Any = type(obj)
        if _chooses_its_state(kind):
            state = [self.without(obj, attributes(obj)), None if shows_all_its_state(obj) else state]
        elif type(state) is dict or (state is None and kind.__dictoffset__):
            state = self.without(obj, state or {})
        elif type(state) is tuple and state and (type(state[-1]) is dict or kind.__dictoffset__):
            has_fields = type(state[-1]) is dict  # Extension types put them last, if there are any.
            state = [*state[: len(state) - has_fields], self.without(obj, state[-1] if has_fields else {})]
        return make, arguments, None if type(state) is dict and not state else state, *rest

    def _values_of(self, value: Any) -> Any:
        """A library may broadcast an array of its own, or make it contiguous, when it first needs that."""
        if type(value) is not np.ndarray or value.dtype.kind not in "biufc" or self._is_scratch(value):
            return value
        distinct = value[*(slice(None if stride else 1) for stride in value.strides), ...]
        return value if distinct.nbytes > _SMALL_BYTES else (distinct.dtype.str, distinct.shape, distinct.tobytes())
