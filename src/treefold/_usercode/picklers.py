"""Pickles the user's functions and classes, and notes in a `Reach` what they refer to."""

import enum
import functools
import importlib
import io
import marshal
import random
import sys
import types
from typing import Any

import numpy as np

from treefold._usercode import classes
from treefold._usercode.caches import CACHED_FUNCTION, reduce_script_cache
from treefold._usercode.pickling import DataPickler, captured_object
from treefold._usercode.reach import Reach, home_of, is_importable
from treefold._usercode.sources import is_library_module, is_user_module
from treefold._usercode.variables import closure_values

RANDOM_GENERATORS = (np.random.Generator, np.random.RandomState, random.Random)
_FUNCTION_FIELDS = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


class ItemPickler(DataPickler):
    """Leaves the definitions of classes to the job's own pickle."""

    def __init__(self, file: Any, reach: Reach) -> None:
        super().__init__(file)
        self._reach = reach
        self._ordinary: set[type] = set()
        """Classes whose instances have turned out to need nothing from us."""

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) in self._ordinary and id(obj) not in self._reach.captured:
            return NotImplemented
        return DataPickler.reducer_override(self, obj)

    def reduce_other(self, obj: Any) -> Any:
        if id(obj) in self._reach.captured:
            self._reach.captured_in_items[id(obj)] = obj
            return captured_object, (id(obj),)
        return self._reduce_anew(obj)

    def _reduce_anew(self, obj: Any) -> Any:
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
            if home := home_of(obj):
                reach.add_module(home)
                state = {name: getattr(obj, name) for name in _FUNCTION_FIELDS}, closure_values(obj)
                return _new_function, (obj.__code__, home), state, None, None, _fill_function
        elif kind is types.CodeType:
            return marshal.loads, (_marshalled(obj, obj.co_filename),)
        elif issubclass(kind, types.ModuleType):
            reach.add_module(obj.__name__, as_object=True)
        elif issubclass(kind, RANDOM_GENERATORS):
            if obj is np.random.mtrand._rand:  # scipy's distributions hold it
                return getattr, (np.random.mtrand, "_rand")
            reach.generators.append(obj)
        elif place := _place_in_a_library(obj):
            reach.add_module(place[0])
            return _import, place
        elif issubclass(kind, io.IOBase):
            return _reduce_file(obj)
        elif kind in (types.MethodType, types.BuiltinMethodType):
            return self._reduce_method(obj)
        elif callable(obj):
            return self._reduce_callable(obj)
        else:
            self._note_ordinary(kind)
            return NotImplemented
        return DataPickler.reduce_other(self, obj)

    def _note_ordinary(self, kind: type) -> None:
        # A library may have single instances of its own classes, which must be looked for one by one.
        if not is_library_module(str(kind.__module__).partition(".")[0]):
            self._ordinary.add(kind)

    def reduce_class(self, kind: type, token: str) -> Any:
        return classes.class_named, (token,)

    def _reduce_method(self, method: Any) -> Any:
        name = getattr(method, "__name__", "")
        # `from random import seed` names a method of the global generator, not of a copy of it.
        if vars(random).get(name) is method or vars(np.random).get(name) is method:
            return getattr, (random if vars(random).get(name) is method else np.random, name)
        if isinstance(module_name := getattr(method, "__module__", None), str):
            self._reach.add_module(module_name)
        return NotImplemented

    def _reduce_callable(self, obj: Any) -> Any:
        """Decorated functions: caches, compiled kernels and the like."""
        if type(obj) is type(np.random.seed):  # how some versions of Cython make a method
            return self._reduce_method(obj)
        if is_importable(obj):
            self._reach.add_importable(obj)
            if is_user_module(obj.__module__):
                return _import, (obj.__module__, obj.__qualname__)
        elif type(obj) is CACHED_FUNCTION:
            self._reach.add_script_cache(obj)
            return reduce_script_cache(obj)
        return NotImplemented


class JobPickler(ItemPickler):
    keep_aliases = True

    def reduce_other(self, obj: Any) -> Any:
        is_named = isinstance(obj, type | types.ModuleType | enum.Enum) or (callable(obj) and is_importable(obj))
        kind: Any = type(obj)
        if kind.__eq__ is object.__eq__ and not is_named:
            self._reach.captured[id(obj)] = obj
        return self._reduce_anew(obj)

    def _note_ordinary(self, kind: Any) -> None:
        if kind.__eq__ is not object.__eq__:  # the others must each be noted as captured
            super()._note_ordinary(kind)

    def reduce_class(self, kind: type, token: str) -> Any:
        return DataPickler.reduce_other(self, kind)


class Explorer(JobPickler):
    """Finds what a value refers to although it cannot be pickled. Its output is of no use."""

    def reducer_override(self, obj: Any) -> Any:
        try:
            reduction = super().reducer_override(obj)
            if reduction is NotImplemented and not callable(obj) and type(obj) not in self.dispatch_table:
                return obj.__reduce_ex__(5)
        except Exception:
            return tuple, ()
        return reduction


@functools.lru_cache(maxsize=4096)
def _marshalled(code: types.CodeType, filename: str) -> bytes:
    """cloudpickle would drop the file's name, and with it the source lines of tracebacks. Equality ignores it too."""
    return marshal.dumps(code)


def _place_in_a_library(obj: Any) -> tuple[str, str] | None:
    """Where to find an object that a library has only one of, so that a copy would not do.

    That is what a package offers at its top, such as `os.environ`, or a marker, such as the default of an argument.
    """
    kind: Any = type(obj)
    module = str(kind.__module__)
    if kind is object:
        return _bare_markers(len(sys.modules)).get(id(obj))
    is_marker = kind.__base__ is object and kind.__new__ is object.__new__ and getattr(obj, "__dict__", None) == {}
    module = module if is_marker else module.partition(".")[0]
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
        for name, value in list(vars(sys.modules[module]).items())
        if type(value) is object
    }


def _reduce_file(file: Any) -> Any:
    for name in ("stdout", "stderr"):
        if file is getattr(sys, name):
            return getattr, (sys, name)
    if isinstance(file, io.TextIOWrapper):  # cloudpickle would turn it into a copy of the text
        raise TypeError("cannot pickle an open file")
    return NotImplemented


def _import(module: str, qualname: str) -> Any:
    return functools.reduce(getattr, qualname.split("."), importlib.import_module(module))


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
