"""Pickles the user's functions and classes, and finds the module state that they can reach.

A worker imports the user's modules, but an import does not give what the caller has: the caller may have assigned
to a global, patched a function or edited the file since. So each global, class attribute and function body that
reachable code mentions travels too, as a `Setting` that the worker lays over its own import.
"""

import enum
import functools
import importlib
import io
import random
import sys
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from treefold._usercode import classes
from treefold._usercode.ownership import ATOMS
from treefold._usercode.pickling import DataPickler
from treefold._usercode.sources import absolute_imports, code_facts, is_library_module, is_user_module
from treefold._usercode.variables import closure_values

RANDOM_GENERATORS = (np.random.Generator, np.random.RandomState, random.Random)
CACHED_FUNCTION: type = type(functools.cache(len))
_FUNCTION_FIELDS = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


class Setting(NamedTuple):
    label: str
    owner: Any
    name: str
    value: Any


class _Call:
    """Stands for what a call gives in the worker."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduction = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


class Reach:
    """What the pickles of one job refer to."""

    def __init__(self) -> None:
        self.modules: set[str] = set()
        self.names: set[str] = set()
        self.strings: set[str] = set()
        self.classes: dict[str, type] = {}
        """Those that cannot be imported, by token."""
        self.generators: list[Any] = []
        self._namespaces: dict[str, Any] = {}
        """The user's modules and importable classes."""
        self._functions: dict[str, tuple[Any, types.FunctionType]] = {}
        self._visited: set[types.CodeType] = set()

    def extent(self) -> int:
        """A number that grows whenever more comes into reach."""
        return len(self.names) + len(self.classes) + len(self._namespaces) + len(self._functions)

    def add_module(self, name: str) -> None:
        if name not in self.modules:
            self.modules.add(name)
            if is_user_module(name):
                self._namespaces[name] = sys.modules[name]
            if parent := name.rpartition(".")[0]:
                self.add_module(parent)

    def add_code(self, function: types.FunctionType) -> None:
        module = function.__globals__.get("__name__")
        if function.__code__ in self._visited or is_library_module(module):
            return
        self._visited.add(function.__code__)
        facts = code_facts(function.__code__)
        self.names |= facts.names | facts.strings
        self.strings |= facts.strings
        for name in (*absolute_imports(facts, function.__globals__.get("__package__")), module or "__main__"):
            self.add_module(name)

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
        while not _is_in_user_module(obj) and hasattr(obj, "__wrapped__"):
            owner, obj = _Call(getattr, owner, "__wrapped__"), obj.__wrapped__
        if _is_in_user_module(obj):
            self._functions[label] = owner, obj
            self.add_code(obj)

    def settings(self) -> Iterator[Setting]:
        """All that are known so far. Pickling their values can bring more into reach."""
        for label, (owner, function) in list(self._functions.items()):
            yield Setting(label, owner, "__code__", function.__code__)
            for name in ("__defaults__", "__kwdefaults__"):
                if getattr(function, name):
                    yield Setting(label, owner, name, getattr(function, name))
            for name, value in vars(function).items():
                if name in self.names:
                    yield Setting(f"{label}.{name}", owner, name, value)
            for index, value in enumerate(closure_values(function)):
                variable = function.__code__.co_freevars[index]
                yield Setting(f"{variable} in {label}", _Call(_cell, owner, index), "cell_contents", value)
        for label, namespace in list(self._namespaces.items()):
            wanted = self._is_wanted_member if isinstance(namespace, type) else self._is_wanted_global
            for name, value in list(vars(namespace).items()):
                if wanted(namespace, name, value):
                    yield Setting(f"{label}.{name}", namespace, name, value)

    def _is_wanted_global(self, module: Any, name: str, value: Any) -> bool:
        # Numbers and short text cost nothing, and may be read under a name that no code spells out.
        is_small = type(value) in ATOMS and sys.getsizeof(value) < 1000
        return (name in self.names or is_small) and not name.startswith("__")

    def _is_wanted_member(self, kind: type, name: str, value: Any) -> bool:
        inner = value.fget if isinstance(value, property) else value
        inner = inner.func if isinstance(value, functools.cached_property) else inner
        inner = getattr(inner, "__wrapped__", inner) if hasattr(type(value), "__get__") else inner
        if isinstance(inner, types.FunctionType):
            if is_library_module(inner.__globals__.get("__name__")) or inner.__code__.co_filename.startswith("<string"):
                return False
            self.add_code(inner)
            return not isinstance(value, functools.cached_property)
        is_data = not (hasattr(type(value), "__get__") or name.startswith("__") or issubclass(kind, enum.Enum))
        return is_data and name in self.names


def is_importable(obj: Any) -> bool:
    module, name = getattr(obj, "__module__", None), getattr(obj, "__qualname__", None)
    if not (isinstance(module, str) and isinstance(name, str)) or module == "__main__":
        return False
    found = sys.modules.get(module)
    if getattr(found, "__spec__", None) is None and getattr(found, "__file__", None) is None:
        return False
    for part in name.split("."):
        found = getattr(found, part, None)
    return found is obj


def _is_in_user_module(function: Any) -> bool:
    if type(function) is not types.FunctionType:
        return False
    name = function.__globals__.get("__name__")
    return is_user_module(name) and vars(sys.modules[name or ""]) is function.__globals__


class ItemPickler(DataPickler):
    """Leaves the definitions of classes to the job's own pickle."""

    def __init__(self, file: Any, reach: Reach) -> None:
        super().__init__(file)
        self._reach = reach

    def reduce_other(self, obj: Any) -> Any:
        kind, reach = type(obj), self._reach
        if issubclass(kind, type):
            if is_importable(obj):
                reach.add_importable(obj)
            elif obj.__module__ != "builtins":
                reach.classes[token := classes.token_for(obj)] = obj
                return self.reduce_class(obj, token)
        elif kind is types.FunctionType:
            if is_importable(obj):
                reach.add_importable(obj)
                return NotImplemented
            reach.add_code(obj)
            if _is_in_user_module(obj):
                state = {name: getattr(obj, name) for name in _FUNCTION_FIELDS}, closure_values(obj)
                return _new_function, (obj.__code__, obj.__globals__["__name__"]), state, None, None, _fill_function
        elif issubclass(kind, types.ModuleType):
            reach.add_module(obj.__name__)
        elif issubclass(kind, RANDOM_GENERATORS):
            reach.generators.append(obj)
        elif issubclass(kind, io.IOBase):
            return _reduce_file(obj)
        elif kind in (types.MethodType, types.BuiltinMethodType):
            return self._reduce_method(obj)
        elif callable(obj):
            return self._reduce_callable(obj)
        else:
            return NotImplemented
        return super().reduce_other(obj)

    def reduce_class(self, kind: type, token: str) -> Any:
        return classes.class_named, (token,)

    def _reduce_method(self, method: Any) -> Any:
        # `from random import seed` names a method of the global generator, not of a copy of it.
        for module in (random, np.random):
            if getattr(module, method.__name__, None) is method:
                return getattr, (module, method.__name__)
        if isinstance(module_name := getattr(method, "__module__", None), str):
            self._reach.add_module(module_name)
        return NotImplemented

    def _reduce_callable(self, obj: Any) -> Any:
        """Decorated functions: caches, compiled kernels and the like."""
        if getattr(np.random, getattr(obj, "__name__", ""), None) is obj:
            return getattr, (np.random, obj.__name__)
        if is_importable(obj):
            self._reach.add_importable(obj)
            if is_user_module(obj.__module__):
                return _import, (obj.__module__, obj.__qualname__)
        elif type(obj) is CACHED_FUNCTION:
            return _new_cache, (obj.__wrapped__, obj.cache_parameters())
        return NotImplemented


class JobPickler(ItemPickler):
    keep_aliases = True

    def reduce_class(self, kind: type, token: str) -> Any:
        return DataPickler.reduce_other(self, kind)


def _reduce_file(file: Any) -> Any:
    for name in ("stdout", "stderr"):
        if file is getattr(sys, name):
            return getattr, (sys, name)
    if isinstance(file, io.TextIOWrapper):  # cloudpickle would turn it into a copy of the text
        raise TypeError("cannot pickle an open file")
    return NotImplemented


def _import(module: str, qualname: str) -> Any:
    return functools.reduce(getattr, qualname.split("."), importlib.import_module(module))


def _cell(function: Any, index: int) -> Any:
    return function.__closure__[index]


def _new_cache(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _new_function(code: types.CodeType, module: str) -> types.FunctionType:
    """A nested function or a lambda that shares its module's globals, as the original does."""
    closure = tuple(types.CellType() for _ in code.co_freevars)
    return types.FunctionType(code, vars(importlib.import_module(module)), closure=closure)


def _fill_function(function: types.FunctionType, state: tuple[dict[str, Any], list[Any]]) -> None:
    fields, values = state
    for name, value in fields.items():
        setattr(function, name, value)
    for cell, value in zip(function.__closure__ or (), values, strict=True):
        cell.cell_contents = value
