"""What a value holds now: a digest to compare later, and enough to rebuild it in this process."""

import contextlib
import functools
import pathlib
import types
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from blake3 import blake3

from treefold._libraries.table import gpu_mark
from treefold._native.kernels import find_sets_and_nans
from treefold._python.collector import no_collections
from treefold._python.objects import CONSTANTS
from treefold._shipping.pack.arrays import LARGE_BYTES, extent_of, large_read_only_map
from treefold._shipping.pack.caches import recipe_of
from treefold._shipping.pack.identity import module_space
from treefold._shipping.pack.lazy_fields import LazyFields, held_for_the_user, is_a_librarys_decorator, positions_in
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.pickling import (
    NEXT_BUFFER,
    Loader,
    Pickler,
    copy_of_globals,
    has_special_instances,
    is_library_function,
)
from treefold._values.arrays import Array
from treefold._values.forms import exact_copy
from treefold._values.stream import Stream, await_bytes, unread

_LONG_STREAM_BYTES = 4096
_ITSELF = (-1,)
"""In the place of an array's order: what lies beside the stream is an object that is not copied."""


def digest_of(array: Array) -> bytes:
    if large_read_only_map(array):  # It is taken not to change.
        return repr(extent_of(array)).encode()
    await_bytes(array)
    data = array.ravel("K").view(np.uint8).data
    return blake3(data, max_threads=blake3.AUTO if len(data) > 64 * LARGE_BYTES else 1).digest()


def _identity_of(obj: Any) -> bytes:
    """A dtype or a path counts by its value, since a reduction may make a new one each time."""
    if issubclass(kind := type(obj), np.dtype | pathlib.PurePath):
        text = obj.str if issubclass(kind, np.dtype) and obj.kind in "biufcmMSU" else str(obj)
        return f"{id(kind)}{text!a},".encode()
    return b"%d," % id(obj)


class Snapshot(Pickler):
    """It never fails: code, and what cannot be pickled, are taken not to change."""

    carries_lost_fields = False  # A library may count its reads in one.

    def __init__(
        self,
        value: Any,
        primed: Sequence[Any] = (),
        *,
        with_globals: bool = False,
        is_a_mark: bool = False,
        leave_out: Callable[[Any], int | None] | None = None,
    ) -> None:
        """`with_globals` includes the globals that the user's functions name. `primed` objects are left out.

        One that `is_a_mark` is only compared. So arrays on a GPU stay there, and a masked array's fill value, which is
        set when it is first read, is no change.
        `leave_out` is shown every object, and gives a number for those to skip. The value cannot be rebuilt then.
        """
        super().__init__(primed)
        self._primed, self._is_a_mark = primed, is_a_mark
        self._ordinary: set[type] = set()
        """Those whose objects need nothing of ours."""
        if leave_out:
            self.persistent_id = leave_out
        self._namespaces: dict[int, dict[str, Any]] | None = {} if with_globals else None
        try:
            with no_collections():
                self.dump(value)
        except Exception:  # The nesting may be too deep, for example.
            self.frames[:], self.arrays[:] = [b"\x80\x05\x97."], [(value, _ITSELF)]

    def digest(self, of_array: Callable[[Array], bytes] = digest_of) -> bytes:
        hasher = blake3()
        for frame in self.frames:
            hasher.update(frame)
        for each, order in self.arrays:
            hasher.update(_identity_of(each) if order is _ITSELF else of_array(each))
        return hasher.digest()

    @property
    def stream_bytes(self) -> int:
        return sum(map(len, self.frames))

    def plain_arrays(self) -> list[Array]:
        return [each for each, _ in self.arrays if type(each) is np.ndarray]

    def held_arrays(self) -> list[Array]:
        return [each for each, order in self.arrays if order is not _ITSELF]

    def may_hold_a_nan(self) -> bool:
        return find_sets_and_nans(self.frames)[1]

    def save(self, store: Callable[[Any], Callable[[], Any]], nans: dict[int, float] | None = None) -> Any:
        """A function that rebuilds the value. `store` keeps an array, and gives the function that fetches it."""
        stream = b"".join(self.frames)
        is_long = len(stream) > _LONG_STREAM_BYTES
        fetch_stream = store(np.frombuffer(stream, np.uint8)) if is_long else functools.partial(_same, stream)
        beside = [functools.partial(_same, each) if order is _ITSELF else store(each) for each, order in self.arrays]
        return functools.partial(_rebuild, fetch_stream, beside, nans or None, primed=self._primed)

    def reducer_override(self, obj: Any) -> Any:
        kind: Any = type(obj)
        if kind is np.ndarray and obj.dtype.kind in "fiuc" and obj.size:  # These are common, so they come first.
            return self.reduce_array(obj)
        if self._is_a_mark and kind is Stream:  # A worker finds writes to it without reading it.
            return _same, (unread(obj),)
        if self._is_a_mark and (mark := gpu_mark(obj)):
            return _same, (mark,)
        if kind in self._ordinary:
            with contextlib.suppress(Exception):
                return obj.__reduce_ex__(5)
        if self._is_a_mark and issubclass(kind, np.ma.MaskedArray):
            _ = obj.fill_value
        if kind is _Itself:
            return self._itself(obj.obj)
        if kind is types.FunctionType:
            if obj is _same:
                return NotImplemented
            if not (is_library_function(obj) or obj.__name__ == "__annotate__"):
                return self._reduce_function(obj)
        elif not (issubclass(kind, CONSTANTS) or kind is types.CodeType or (callable(obj) and recipe_of(obj))):
            try:
                reduction = super().reducer_override(obj)
                if reduction is NotImplemented and kind not in self.dispatch_table:
                    reduction = obj.__reduce_ex__(5)
                if not isinstance(reduction, str):
                    return reduction
            except Exception:
                return self._without_a_pickle(obj)
        return self._itself(obj)

    def _without_a_pickle(self, obj: Any) -> Any:
        return self._itself(obj)

    def reduce_object(self, obj: Any) -> Any:
        kind: Any = type(obj)
        has_own_way = kind.__reduce__ is not object.__reduce__ or kind.__reduce_ex__ is not object.__reduce_ex__
        if not (has_own_way or callable(obj) or has_special_instances(kind) or kind in self.dispatch_table):
            self._ordinary.add(kind)
        return super().reduce_object(obj)

    def for_another_process(self, obj: Any, reduction: Any) -> Any:
        return reduction

    def reduce_array(self, array: Array) -> Any:
        self.arrays.append((array, ()))
        return _same, (NEXT_BUFFER, array.shape, array.strides, array.dtype.str)

    def _itself(self, obj: Any) -> Any:
        self.arrays.append((obj, _ITSELF))
        return _same, (NEXT_BUFFER,)

    def _reduce_function(self, function: types.FunctionType) -> Any:
        has_globals = self._copies_globals_of(function)
        if has_globals or function.__closure__ or function.__defaults__ or function.__kwdefaults__ or vars(function):
            return self.reduce_function(function, with_hints=False)
        return self._itself(function)

    def _copies_globals_of(self, function: types.FunctionType) -> bool:
        return self._namespaces is not None and not is_library_module(module_space(function.__globals__))

    def globals_of(self, function: types.FunctionType) -> tuple[Any, Any]:
        if self._namespaces is not None and self._copies_globals_of(function):
            return copy_of_globals(function, self._namespaces.setdefault(id(function.__globals__), {}))
        return _Itself(function.__globals__), None


class _Itself:
    """It loads as the object that it was given."""

    def __init__(self, obj: Any) -> None:
        self.obj = obj


def _same(value: Any, *_: Any) -> Any:
    return value


def _rebuild(
    stream: Callable[[], Any],
    beside: list[Callable[[], Any]],
    nans: dict[int, float] | None,
    memo: dict[int, Any] | None = None,
    *,
    primed: Sequence[Any],
) -> Any:
    """`memo` gets the value's parts, by their places in the pickle."""
    value = (loader := Loader([stream()], [fetch() for fetch in beside], nans=nans, primed=primed)).load()
    if memo is not None:
        memo.update(loader.memo.copy())
    return value


def keep_in_memory(array: Array) -> Callable[[], Array]:
    return functools.partial(_same, exact_copy(array))


class Frozen:
    """Calling it gives the value as it is now: the object itself, unless it has changed meanwhile."""

    def __init__(
        self,
        value: Any,
        snapshot: Snapshot,
        store: Callable[[Array], Callable[[], Array]] = keep_in_memory,
        *,
        with_globals: bool = False,
    ) -> None:
        self.value, self._with_globals = value, with_globals
        self._digest, self._rebuild = snapshot.digest(), snapshot.save(store)

    def is_unchanged(self) -> bool:
        return Snapshot(self.value, with_globals=self._with_globals).digest() == self._digest

    def __call__(self) -> Any:
        return self.value if self.is_unchanged() else self._rebuild()


def freeze(value: Any, store: Callable[[Array], Callable[[], Array]] = keep_in_memory) -> Frozen:
    """With the globals that its functions name."""
    return Frozen(value, Snapshot(value, with_globals=True), store, with_globals=True)


class WithoutLazyFields(Snapshot):
    """It also has the fields that a user's `__getstate__` leaves out."""

    def __init__(self, value: Any, primed: Sequence[Any], lazy: LazyFields) -> None:
        self._lazy = lazy
        super().__init__(value, primed, is_a_mark=True)

    def _without_a_pickle(self, obj: Any) -> Any:
        return *self._itself(obj), positions_in(obj) or None

    def reducer_override(self, obj: Any) -> Any:
        self._lazy.meet(obj)
        if what_counts := self._lazy.what_counts(obj):
            return *self._itself(obj), [what_counts()]
        if is_a_librarys_decorator(obj):
            return *self._itself(obj), [each for _, each in held_for_the_user(obj)]
        reduction = super().reducer_override(obj)
        if type(reduction) is not tuple or issubclass(type(obj), CONSTANTS):
            return reduction
        return self._lazy.reduction_without(obj, reduction)
