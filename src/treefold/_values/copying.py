"""The one way to copy a value. It takes objects apart as sending them does, so a copy shares no mutable memory.

A library's `__deepcopy__` may share some, as those of pandas and polars do.
"""

import copy
import functools
import types
import weakref
from collections.abc import Mapping
from typing import Any

import numpy as np

from treefold._libraries.cupy import is_cupy_array
from treefold._libraries.data_frames import has_a_pickle
from treefold._libraries.torch import is_tensor
from treefold._python.mentions import mentions
from treefold._python.objects import ATOMS, CONSTANTS, compares_by_identity, is_immutable, is_larger, referents, walk
from treefold._python.reductions import Reduced, fill, reduction_of
from treefold._python.set_order import copy_of, slots_to_keep
from treefold._python.users_code import is_users_function
from treefold._values.lost_fields import with_lost_fields
from treefold._values.views import Views

_NEVER_COPIED = (*CONSTANTS, types.BuiltinFunctionType, types.CodeType, property, weakref.ref)
_LARGEST_CLOSURE_BYTES = 1 << 20


class Memo(dict[int, Any]):
    """The copies, by their originals' ids. It keeps a graph's shape, but gives each mention of an array a copy."""

    separate: type = np.ndarray
    held_twice: Mapping[int, Any] = types.MappingProxyType({})
    """By id, what has one copy all the same."""
    views: Views | None = None
    copies_closures = False
    """For copies that `op` is tried on, since it may change what a function holds by calling it."""

    def __init__(self) -> None:
        self.whole: list[Any] = []
        """If a value is copied part by part, the containers that have been opened."""
        self.parts: set[int] = set()
        """The ids of the value's objects. A function that has one of them in its closure is copied too."""
        self.kept_keys: dict[int, Any] = {}

    def must_copy(self, function: types.FunctionType) -> bool:
        if self.copies_closures and _has_state(function):
            if is_larger(_held_by(function), _LARGEST_CLOSURE_BYTES):
                raise ValueError("a function holds too much to be copied for a trial")
            return True
        return any(map(self.holds_a_copied_part, function.__closure__ or ()))

    def holds_a_copied_part(self, cell: types.CellType) -> bool:
        held = (each for each in referents(cell) if id(each) in self.parts and not is_immutable(each))
        return any(self.get(id(each)) is not each for each in held)

    def copy_enclosed_arrays(self, parts: list[Any]) -> None:
        """Each of those has one copy, since the closure must see what is written to it."""
        functions = (each for each in referents(*parts) if type(each) is types.FunctionType and each.__closure__)
        for held in referents(*(cell for each in functions for cell in each.__closure__ or ())):
            if type(held) is np.ndarray and id(held) in self.parts:
                self.update({id(held): deep_copy(held, self)})

    def __setitem__(self, key: int, value: Any) -> None:
        if key == id(self) or not isinstance(value, self.separate) or compares_by_identity(value):
            super().__setitem__(key, value)

    def keep_alive(self, value: Any) -> None:
        """Its id can then not be used again."""
        self.setdefault(id(self), []).append(value)


class TreeMemo(Memo):
    """For an `op` that adds leaf by leaf in place, no container may be mentioned twice either."""

    separate = object


def deep_copy(value: Any, memo: Memo) -> Any:
    if (kind := type(value)) in ATOMS:
        return value
    if (key := id(value)) in memo:
        return memo[key]
    if kind is np.ndarray and not value.dtype.hasobject:
        array = value.copy(order="K") if (view := memo.views and memo.views.copy_of(value)) is None else view
        return memo.setdefault(key, array) if key in memo.held_twice else array
    if kind is types.FunctionType and memo.must_copy(value):
        return _copy_function(value, memo)
    if kind is types.BuiltinMethodType and id(value.__self__) in memo.parts:
        return getattr(deep_copy(value.__self__, memo), value.__name__)
    if issubclass(kind, _NEVER_COPIED) or value is np.random.mtrand._rand:  # scipy's distributions hold that.
        return value
    memo.keep_alive(value)
    if kind is tuple:
        parts = tuple([deep_copy(part, memo) for part in value])
        return memo.get(key, parts)  # It may hold itself.
    if kind is list:
        memo[key] = items = list[Any]()
        items += [deep_copy(part, memo) for part in value]
        return items
    if kind is dict:
        memo[key] = entries = dict[Any, Any]()
        entries |= {deep_copy(name, memo): deep_copy(part, memo) for name, part in value.items()}
        return entries
    if kind in (set, frozenset) and (ATOMS.issuperset(map(type, value)) or slots_to_keep(value)):
        memo[key] = members = copy_of(value) if kind is set else value
        return members
    if kind is types.MethodType:
        return types.MethodType(value.__func__, deep_copy(value.__self__, memo))
    if is_tensor(value):
        return _copy_tensor(value, memo)
    if kind is np.ndarray or _copies_itself(value):
        return _copy_objects(value, memo) if kind is np.ndarray else copy.deepcopy(value, memo)
    try:
        return _rebuilt(value, memo)
    except Exception:  # What cannot be sent may still be copied.
        if not hasattr(kind, "__deepcopy__"):
            raise
        memo.pop(key, None)
        return copy.deepcopy(value, memo)


def _copies_itself(value: Any) -> bool:
    """An array on a device is to stay there, and an object with an identity may want to stay itself."""
    is_an_array = is_cupy_array(value) or type(value).__name__ == "ArrayImpl"
    return hasattr(type(value), "__deepcopy__") and (is_an_array or compares_by_identity(value))


def _copy_tensor(tensor: Any, memo: Memo) -> Any:
    """A parameter's own way drops its gradient and its attributes."""
    duplicate = copy.deepcopy(tensor, memo)
    if tensor.is_leaf and tensor.grad is not None and duplicate.grad is None:
        duplicate.grad = tensor.grad.detach().clone()
    if vars(tensor) and not vars(duplicate):
        vars(duplicate).update(deep_copy(vars(tensor), memo))
    return duplicate


def _copy_function(function: types.FunctionType, memo: Memo) -> Any:
    """It shares the cells that hold no part of the value, unless it is for a trial."""
    memo.keep_alive(function)
    cells = function.__closure__ or ()
    new = [cell for cell in cells if id(cell) not in memo and (memo.copies_closures or memo.holds_a_copied_part(cell))]
    memo.update((id(cell), types.CellType()) for cell in new)
    closure = tuple(memo.get(id(cell), cell) for cell in cells)
    duplicate = types.FunctionType(function.__code__, function.__globals__, None, function.__defaults__, closure)
    for name in (*functools.WRAPPER_ASSIGNMENTS, "__kwdefaults__", "__dict__"):
        setattr(duplicate, name, getattr(function, name))
    memo.update({id(function): duplicate})
    for cell in filter(referents, new):
        memo[id(cell)].cell_contents = deep_copy(cell.cell_contents, memo)
    if memo.copies_closures:
        for name in ("__defaults__", "__kwdefaults__", "__dict__"):
            setattr(duplicate, name, deep_copy(getattr(function, name), memo))
    return duplicate


def _held_by(function: Any) -> list[Any]:
    if not (is_users_function(function) and "<locals>" in function.__code__.co_qualname):
        return []
    named = {**(function.__kwdefaults__ or {}), **vars(function)}
    return [*referents(*function.__closure__ or ()), *(function.__defaults__ or ()), *named.values()]


def _has_state(function: types.FunctionType) -> bool:
    def assigns_a_cell(each: Any) -> bool:
        return is_users_function(each) and not mentions(each.__code__).assigned.isdisjoint(each.__code__.co_freevars)

    parts = walk([function], lambda each: each if type(each) is tuple else _held_by(each), ends=())
    return any(assigns_a_cell(each) or not is_immutable(each) for each in parts)


def _copy_objects(array: Any, memo: Memo) -> Any:
    duplicate = array.copy(order="K")
    for name in array.dtype.names or ():
        duplicate[name] = deep_copy(array[name], memo)
    for index in () if array.dtype.kind != "O" else np.ndindex(array.shape):
        duplicate[index] = deep_copy(array[index], memo)
    return duplicate


def _rebuilt(value: Any, memo: Memo) -> Any:
    if (reduction := reduction_of(value)) is None:
        return value
    reduction = Reduced.of(with_lost_fields(value, (*reduction,), 4, functools.partial(_copied_if_possible, memo)))
    memo[id(value)] = duplicate = reduction.make(*[deep_copy(each, memo) for each in reduction.arguments])
    fill(duplicate, *(deep_copy(each, memo) for each in reduction[2:]))
    return duplicate


def _copied_if_possible(memo: Memo, _: str, field: Any) -> Any:
    """One that has no pickle, such as a lock, stays itself."""
    if not has_a_pickle(field):
        memo.update({id(field): field})
    return field
