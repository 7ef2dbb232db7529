"""Digests of cached values and their arguments, which are equal in any two processes that have made them alike."""

import functools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._libraries.cupy import is_cupy_array
from treefold._libraries.row import OpenFile, Reducer
from treefold._libraries.table import gpu_mark, lazy_for
from treefold._libraries.torch import is_tensor
from treefold._python.containers import attributes
from treefold._python.objects import ATOMS, CONSTANTS, HEAP_TYPE, is_immutable, needs_a_token
from treefold._shipping.pack.cache_entries import Expected, all_parts, is_a_librarys_object
from treefold._shipping.pack.digests import Digester
from treefold._shipping.pack.lazy_fields import LazyFields, cached_properties
from treefold._shipping.pack.left_behind import reopener_for
from treefold._shipping.pack.packages import is_importable
from treefold._shipping.pack.reach import Reach, class_variables
from treefold._values.arrays import bases_of
from treefold._values.sameness import are_same

_UNSEEN = "unseen", ()


class _NothingSent:
    def __init__(self) -> None:
        self.reach, self.left_behind = Reach(), dict[int, Any]()

    def failure(self, value: Any) -> str:
        return "it has no pickle"


class Fingerprinter(Digester):
    """It passes over what has no pickle, and over the whole of a library's object that holds such a thing."""

    def __init__(self, token_of: Callable[[Any], object] | None = None, *, skips_properties: bool = False) -> None:
        """`token_of` names the objects that all the processes have, and those are not read."""
        super().__init__(_NothingSent())
        self._pickler.carries_lost_fields = False  # A library may keep its process's id in one.
        self._token_of, self._is_in_a_library = token_of, False
        self._skips_properties, self.skipped_any = skips_properties, False
        self._parts: dict[int, tuple[bytes, Any]] = {}
        self.saw_all, self.met_a_stranger = True, False
        """These are of the last value. A stranger equals only itself, and no other process has it."""

    def take(self, value: Any) -> bytes:
        self.saw_all, self.met_a_stranger = True, False
        try:
            return self._walk(value, {}, {})
        except RecursionError:
            self.saw_all = False
            return b""
        finally:
            self._is_in_a_library = False
            self._parts.clear()

    def _open(self, obj: Any, seen: Any, outer: Any) -> tuple[str, Any]:
        kind: Any = type(obj)
        if self._token_of and (token := self._token_of(obj)):
            return "token", (token,)
        if issubclass(kind, type):
            is_new = self._token_of and obj.__flags__ & HEAP_TYPE and not is_importable(obj)
            return "class", (obj.__qualname__, *(class_variables([obj]) if is_new else ()))
        is_itself = needs_a_token(obj)
        self.met_a_stranger |= is_itself and not (issubclass(kind, CONSTANTS) or self._is_in_a_library)
        if kind.__hash__ and not is_itself:  # Which equal values are one object follows what a process has cached.
            del seen[id(obj)]
            if id(obj) not in self._parts:
                self._parts[id(obj)] = b"", obj
                self._parts[id(obj)] = self._by_itself(obj, seen), obj
            return "value", (self._parts[id(obj)][0],)
        if is_a_librarys_object(obj) and not self._is_in_a_library:
            return "library's", (self._by_itself(obj, seen),)
        return self._take_apart(obj, seen, outer)

    def _by_itself(self, obj: Any, seen: Any) -> bytes:
        was_inside, saw_all = self._is_in_a_library, self.saw_all
        self._is_in_a_library, self.saw_all = was_inside or is_a_librarys_object(obj), True
        digest = self._walk(self._take_apart(obj, {}, seen), {}, seen)
        is_hidden = self._is_in_a_library and not self.saw_all
        self._is_in_a_library, self.saw_all = was_inside, saw_all and self.saw_all
        return b"" if is_hidden else digest

    def _take_apart(self, obj: Any, seen: Any, outer: Any) -> tuple[str, Any]:
        if issubclass(type(obj), np.ndarray):
            for each in bases_of(obj):
                if type(each) is np.memmap and each.filename:  # The file may be far larger than memory.
                    start = obj.ctypes.data - bases_of(obj)[-2].ctypes.data + each.offset
                    return "map", (str(each.filename), start, obj.shape, obj.strides, obj.dtype.str)
        if (is_tensor(obj) or is_cupy_array(obj)) and (mark := gpu_mark(obj)):
            return "on a GPU", mark
        try:
            reopen = reopener_for(type(obj))
            head, parts = self._open_file(obj, reopen) if reopen else super()._open(obj, seen, outer)
        except (MemoryError, RecursionError):
            raise
        except Exception:
            head, parts = _UNSEEN
        self.saw_all &= head not in ("unseen", "left behind")
        kind: Any = type(obj)
        if self._skips_properties and head == "reduced" and cached_properties(kind):
            return head, (*parts[:2], self._without_properties(kind, next(iter(parts[2:]), None)), *parts[3:])
        return head, parts

    def _open_file(self, handle: Any, reopen: Reducer) -> tuple[str, Any]:
        """The caller's counts by its path and how it is read. Among workers it does not, since finding out is slow."""
        if self._token_of:
            return _UNSEEN
        files = [each for each in all_parts(reopen(handle)) if type(each) is OpenFile]
        return ("open file", (repr([(each.path, each.arguments) for each in files]),)) if files else _UNSEEN

    def _without_properties(self, kind: type, state: Any) -> Any:
        if type(state) is not dict:
            return state
        names = {name for name, each in cached_properties(kind).items() if isinstance(each, functools.cached_property)}
        self.skipped_any |= not names.isdisjoint(state)
        return {name: each for name, each in state.items() if name not in names} or None


class _ButForReads(Fingerprinter):
    """It takes a new value, and then a used one. It leaves out what the check of `fn` takes for no write."""

    def __init__(self) -> None:
        super().__init__(skips_properties=True)
        self._lazy, self._met = LazyFields(), list[Any]()
        self._twins: Iterator[Any] = iter(())
        self._has_lost_a_field = False

    def are_alike(self, new: Any, used: Any) -> bool:
        with self._lazy.marking(is_first=True):
            first = self.take(new)
        self._twins = iter(self._met[:])
        return self.take(used) == first and not self._has_lost_a_field

    def _take_apart(self, obj: Any, seen: Any, outer: Any) -> tuple[str, Any]:
        kind: Any = type(obj)
        if lazy_for(kind):
            self._meet(obj)
            return "changed by reads", (kind,)
        head, parts = super()._take_apart(obj, seen, outer)
        if head == "array" and obj.dtype.kind in "biufc":  # A copy may have other strides, and another dtype object.
            return head, (obj.dtype.str, str(obj.shape), parts[2])
        if head == "reduced" and is_a_librarys_object(obj):
            self._meet(obj)
            parts = self._lazy.reduction_without(obj, parts)
        elif kind.__dictoffset__ and not issubclass(kind, CONSTANTS):
            self._meet(obj)
        return head, parts

    def _meet(self, obj: Any) -> None:
        self._met.append(obj)
        if (twin := next(self._twins, None)) is not None:
            self._lazy.take_for(obj, twin)
            self._has_lost_a_field |= not _has_the_fields_of(obj, twin)


def _has_the_fields_of(used: Any, new: Any) -> bool:
    """The used one has come through its pickle, which may drop or reset a field. No digest of a pickle shows that."""
    kind: Any = type(new)

    def outline(name: str, field: Any) -> object:
        if lazy_for(kind) and (name.startswith("_") or type(field) not in ATOMS):  # Reads may replace it.
            return None
        size = isinstance(field, dict | list | set) and len(field)
        return repr(field) if type(field) in ATOMS else (type(field), size)

    wanted, found = attributes(new), attributes(used)
    names = LazyFields().without(new, wanted)
    return all(name in found and outline(name, found[name]) == outline(name, wanted[name]) for name in names)


def has_only_been_read(value: Any, expected: Expected) -> bool:
    """Whether reads could explain how the caller's differs from a new value. Only the caller's may be used then."""
    return any(_ButForReads().are_alike(value, each) for each in expected.copies)


def expect(value: Any, *, can_travel: bool) -> Expected:
    """In the caller."""
    if is_immutable(value) and can_travel:
        return Expected((value,))
    fingerprint = (fingerprinter := Fingerprinter(skips_properties=can_travel)).take(value)
    if not can_travel:
        return Expected((), fingerprint, not fingerprinter.saw_all)
    return Expected((value,), fingerprint, fingerprinter.skipped_any or not fingerprinter.saw_all)


def is_as_expected(value: Any, expected: Expected) -> bool:
    """In a worker."""
    if any(are_same(value, each) for each in expected.copies):
        return True
    take = Fingerprinter(skips_properties=bool(expected.copies)).take
    return (own := take(value)) == expected.fingerprint or own in map(take, expected.copies)
