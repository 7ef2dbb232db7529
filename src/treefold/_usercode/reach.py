"""Finds the state in the user's modules that a job's code can reach.

A worker imports the user's modules, but an import does not give what the caller has: the caller may have assigned
to a global, patched a function or edited the file since. So each global, class attribute and function body that
reachable code mentions travels too, as a `Setting` that the worker lays over its own import.
"""

import enum
import functools
import sys
import types
from collections.abc import Hashable, Iterator, Sized
from typing import Any, NamedTuple

import cloudpickle

from treefold._usercode.caches import CACHED_FUNCTION
from treefold._usercode.ownership import ATOMS
from treefold._usercode.sources import absolute_imports, code_facts, is_library_module, is_user_module
from treefold._usercode.variables import closure_values

_MOST_DECORATORS = 20
_MADE_BY_IMPORT = {
    f"__{name}__" for name in ("name", "doc", "file", "cached", "package", "path", "spec", "loader", "builtins")
}


class Setting(NamedTuple):
    identity: Hashable
    """Tells owners apart, in the driver."""
    label: str
    owner: Any
    name: str
    value: Any


class Cache(NamedTuple):
    cached: Any
    in_worker: Any
    """What to pickle to get the worker's own."""
    outermost: Any
    """The function with all its decorators."""


class _Call:
    """Stands for what a call gives in the worker."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduction = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


class Reach:
    """What the pickles of one job refer to."""

    def __init__(self) -> None:
        self.captured: dict[int, Any] = {}
        """What `fn` and `op` hold that is compared by identity, by id."""
        self.captured_in_items: dict[int, Any] = {}
        """Those that items hold too. They must be the same objects in a worker."""
        self.modules: set[str] = set()
        self.strings: set[str] = set()
        self.classes: dict[str, type] = {}
        """Those that cannot be imported, by token."""
        self.generators: list[Any] = []
        self.caches: dict[int, Cache] = {}
        self._names: set[str] = set()
        """Any of these may be read from a class, a function, or a module that is used as an object."""
        self._globals: set[tuple[str, str]] = set()
        self._used_as_objects: set[str] = set()
        self._script_caches: dict[int, Any] = {}
        self._namespaces: dict[str, Any] = {}
        """The user's modules and importable classes."""
        self._functions: dict[int, tuple[str, Any, types.FunctionType]] = {}
        self._visited: set[tuple[str, types.CodeType]] = set()

    def for_one_page(self) -> "Reach":
        """A scratch copy, to pickle items again in any thread."""
        reach = Reach()
        reach.captured = self.captured_in_items
        return reach

    def extent(self) -> int:
        """A number that grows whenever more comes into reach."""
        parts: list[Sized] = [self._names, self._globals, self._used_as_objects, self._namespaces, self._functions]
        return sum(map(len, [*parts, self.classes, self.caches, self.captured_in_items]))

    def add_module(self, name: str, as_object: bool = False) -> None:
        if as_object:
            self._used_as_objects.add(name)
        if name not in self.modules:
            self.modules.add(name)
            if is_user_module(name):
                self._namespaces[name] = sys.modules[name]
        if parent := name.rpartition(".")[0]:
            self.add_module(parent, as_object)

    def add_script_cache(self, cached: Any) -> None:
        self.caches[id(cached)] = Cache(cached, cached, cached)
        self._script_caches[id(cached)] = cached

    def add_code(self, function: types.FunctionType) -> None:
        module = function.__globals__.get("__name__") or "__main__"
        if (module, function.__code__) in self._visited or is_library_module(module):
            return
        self._visited.add((module, function.__code__))
        facts = code_facts(function.__code__)
        self._names |= facts.names | facts.strings
        self.strings |= facts.strings
        self._globals.update((module, name) for name in facts.globals)
        self.add_module(module, as_object=not facts.names.isdisjoint(("globals", "eval", "exec", "modules")))
        for name in absolute_imports(facts, function.__globals__.get("__package__")):
            self.add_module(name, as_object=True)

    def add_importable(self, obj: Any) -> None:
        self.add_module(obj.__module__)
        if not is_user_module(obj.__module__):
            return
        label = f"{obj.__module__}.{obj.__qualname__}"
        if isinstance(obj, type):
            if label not in self._namespaces:
                self._namespaces[label] = obj
                for base in filter(is_importable, obj.__mro__[1:]):
                    self.add_importable(base)
            return
        owner = obj
        for layer in _layers(obj):
            if type(layer) is CACHED_FUNCTION:
                self.caches[id(layer)] = Cache(layer, owner, obj)
            if is_user_module(home_of(layer)):
                self._functions[id(layer)] = label, owner, layer
                self.add_code(layer)
            owner = _Call(getattr, owner, "__wrapped__")

    def settings(self) -> Iterator[Setting]:
        """All that are known so far. Pickling their values can bring more into reach."""
        for key, cached in list(self._script_caches.items()):
            label = getattr(cached, "__name__", str(key))
            yield Setting(key, label, _Call(getattr, cached, "__wrapped__"), "function", cached.__wrapped__)
        for label, owner, function in list(self._functions.values()):
            yield Setting(id(function), label, owner, "__code__", function.__code__)
            for name in ("__defaults__", "__kwdefaults__"):
                if getattr(function, name):
                    yield Setting(id(function), label, owner, name, getattr(function, name))
            for name, value in vars(function).items():
                if name in self._names and name != "__wrapped__":
                    yield Setting(id(function), f"{label}.{name}", owner, name, value)
            for index, value in enumerate(closure_values(function)):
                if id(value) not in map(id, _layers(function)):  # what a decorator wraps has settings of its own
                    variable = f"{function.__code__.co_freevars[index]} in {label}"
                    yield Setting((id(function), index), variable, _Call(_cell, owner, index), "cell_contents", value)
        for label, namespace in list(self._namespaces.items()):
            wanted = self._is_wanted_member if isinstance(namespace, type) else self._is_wanted_global
            for name, value in list(vars(namespace).items()):
                if wanted(namespace, name, value):
                    yield Setting(id(namespace), f"{label}.{name}", namespace, name, value)

    def _is_wanted_global(self, module: Any, name: str, value: Any) -> bool:
        if (module.__name__, name) in self._globals:
            return name not in _MADE_BY_IMPORT
        # Numbers and short text cost nothing, and may be read under a name that no code spells out.
        is_small = type(value) in ATOMS and sys.getsizeof(value) < 1000
        return (
            module.__name__ in self._used_as_objects
            and (name in self._names or is_small)
            and name not in _MADE_BY_IMPORT
        )

    def _is_wanted_member(self, kind: type, name: str, value: Any) -> bool:
        inner: Any = value.fget if isinstance(value, property) else value
        inner = inner.func if isinstance(inner, functools.cached_property) else inner
        inner = _layers(inner)[-1] if hasattr(type(value), "__get__") else inner
        if isinstance(inner, types.FunctionType):
            if is_library_module(inner.__globals__.get("__name__")) or inner.__code__.co_filename.startswith("<"):
                return False
            self.add_code(inner)
            return not isinstance(value, functools.cached_property)
        is_data = not (hasattr(type(value), "__get__") or name.startswith("__") or issubclass(kind, enum.Enum))
        return is_data and name in self._names


def is_importable(obj: Any) -> bool:
    module, name = getattr(obj, "__module__", None), getattr(obj, "__qualname__", None)
    if not (_can_import(module) and isinstance(name, str)):
        return False
    found: Any = sys.modules[obj.__module__]
    for part in name.split("."):
        found = getattr(found, part, None)
    return found is obj


def home_of(function: Any) -> str | None:
    """The name of the importable module whose globals a function uses."""
    if type(function) is not types.FunctionType:
        return None
    name = function.__globals__.get("__name__")
    return name if _can_import(name) and vars(sys.modules[name or ""]) is function.__globals__ else None


def _can_import(module: object) -> bool:
    return (
        isinstance(module, str)
        and module != "__main__"
        and getattr(sys.modules.get(module), "__spec__", None) is not None
        and module.partition(".")[0] not in cloudpickle.list_registry_pickle_by_value()
    )


def _layers(decorated: Any) -> list[Any]:
    layers = [decorated]
    while len(layers) < _MOST_DECORATORS and hasattr(layers[-1], "__wrapped__"):
        layers.append(layers[-1].__wrapped__)
    return layers


def _cell(function: Any, index: int) -> Any:
    return function.__closure__[index]
