"""Pickles the user's functions and classes, and notes in a `Reach` what they refer to."""

import functools
import importlib
import io
import os
import random
import sys
import types
from typing import Any

import numpy as np

from treefold._usercode import classes
from treefold._usercode.caches import CACHED_FUNCTION, reduce_script_cache
from treefold._usercode.pickling import DataPickler
from treefold._usercode.reach import Reach, is_importable, is_in_user_module
from treefold._usercode.sources import is_user_module
from treefold._usercode.variables import closure_values

RANDOM_GENERATORS = (np.random.Generator, np.random.RandomState, random.Random)
_FUNCTION_FIELDS = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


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
            if is_in_user_module(obj):
                state = {name: getattr(obj, name) for name in _FUNCTION_FIELDS}, closure_values(obj)
                return _new_function, (obj.__code__, obj.__globals__["__name__"]), state, None, None, _fill_function
        elif issubclass(kind, types.ModuleType):
            reach.add_module(obj.__name__, as_object=True)
        elif issubclass(kind, RANDOM_GENERATORS):
            reach.generators.append(obj)
        elif obj is os.environ:  # a copy would hold the cluster key
            return getattr, (os, "environ")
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
            self._reach.add_cache(obj, is_in_script=True)
            return reduce_script_cache(obj)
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
