"""Makes a value private, so that neither the next `fn` call nor an in-place `op` can change something else.

Reference counts prove that a fresh array is private already; any other value of `fn` is copied. Values are passed
as `container[key]`, because the count of a local variable depends on the interpreter's version.

A copy of an object that compares by identity would be another value. So such an object is not copied if it is a key or
a marker.
"""

import contextlib
import copy
import weakref
from sys import getrefcount
from typing import Any

import numpy as np

from treefold._errors import NotSerializable
from treefold._fold.compare import digest
from treefold._fold.objects import (
    ATOMS,
    compares_by_identity,
    is_a_marker,
    is_immutable,
    is_tensor,
    reachable,
)
from treefold._values.add import add

ONE_HOLDER = 2
"""What `getrefcount(container[key])` gives when only the container holds the value."""


class _Memo(dict[int, Any]):
    """A memo for `deepcopy` that keeps a graph's shape, but gives each mention of an array its own copy."""

    separate: type = np.ndarray

    def __setitem__(self, key: int, value: Any) -> None:
        if key == id(self) or not isinstance(value, self.separate) or compares_by_identity(value):
            super().__setitem__(key, value)


class _TreeMemo(_Memo):
    """For an `op` that adds leaf by leaf in place, no container may be mentioned twice either."""

    separate = object


class Ownership:
    def __init__(self, op: Any = None) -> None:
        self._memo = _TreeMemo if op is add else _Memo
        self.origins: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()
        """The copies of objects that compare by identity, with those objects."""

    def make_private(self, container: Any, key: Any, *, by_op: bool = False) -> None:
        """Leave in `container[key]` an equal value that shares nothing mutable. What `op` builds is trusted."""
        alone = getrefcount(container[key]) == ONE_HOLDER and not weakref.getweakrefcount(container[key])
        value = container[key]
        if type(value) is np.ndarray and not value.dtype.hasobject:
            if not (alone and value.flags.forc and value.flags.writeable and value.flags.owndata):
                container[key] = value.copy(order="K")
        elif not (is_immutable(value) or (alone and by_op)):
            container[key] = self.copy(value)

    def copy(self, value: Any, stand_ins: dict[int, Any] | None = None) -> Any:
        """A deep copy, in which `stand_ins` take the places of the objects with these ids."""
        memo, copied = self._memo(), []
        kept: dict[int, Any] = {}
        for part in reachable(value):
            if issubclass(type(part), dict | set | frozenset) and not ATOMS.issuperset(map(type, part)):
                kept |= {id(each): each for key in part for each in reachable(key) if compares_by_identity(each)}
            elif is_tensor(part):  # a deep copy would take all the storage behind a view, and fail on a loss's graph
                if not (vars(part) or (part.is_leaf and part.requires_grad)):
                    kept[id(part)] = part.detach().clone()
            elif compares_by_identity(part):
                if is_a_marker(part):
                    kept[id(part)] = part
                else:
                    copied.append(part)
        memo.update(kept | (stand_ins or {}))
        try:
            value = copy.deepcopy(value, memo)
        except (TypeError, copy.Error) as error:
            raise NotSerializable(f"a result of type {type(value).__qualname__} cannot be copied: {error}") from error
        for part in copied:
            if memo.get(id(part), part) is not part:
                self.note_origin(memo[id(part)], self.origins[part] if part in self.origins else part)  # noqa: SIM401
        return value

    def note_origin(self, duplicate: Any, origin: Any) -> None:
        with contextlib.suppress(TypeError):  # it allows no weak references
            if duplicate is not origin:
                self.origins[duplicate] = origin

    def with_originals(self, value: Any) -> Any:
        """`value`, with the objects themselves in the place of those copies that are still like them."""
        pairs = [(each, origin) for each, origin in self.origins.items() if digest(each) == digest(origin)]
        return self.copy(value, {id(each): origin for each, origin in pairs}) if pairs else value
