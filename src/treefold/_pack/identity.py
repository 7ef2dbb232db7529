"""Objects that compare by identity are themselves wherever they have been. Each has a token: its id in the caller."""

import copy
import functools
import pickle
import sys
import types
from collections import ChainMap
from typing import Any

from treefold._libraries.row import Reducer
from treefold._pack.packages import SCRIPT, is_importable, is_library_module, is_user_module
from treefold._pack.pickling import NEXT_BUFFER, Call, Loader, Pickler, complete_classes, copy_of_globals, dump, receive
from treefold._python.objects import compares_by_identity
from treefold._values.arrays import Array, Index, memory_order, reduce_tiny, usable_array_over
from treefold._values.compare import digest
from treefold._values.ownership import Ownership

Space = str | int
"""A namespace of globals: a module's name, or the token of one that cannot be imported."""

_NUMBER_BYTES = 21
"""A float's pickle. It has no room to name a function of ours, or a NaN."""
_MANY_ARRAYS = 16
"""After this many, a result's tiny arrays go inside the pickle, which is several times quicker for each."""


def module_space(namespace: dict[str, Any]) -> str | None:
    """The name under which another process finds these globals."""
    if namespace is globals_of(sys.modules[SCRIPT]):
        return SCRIPT
    name = namespace.get("__name__")
    is_named = (is_user_module(name) or is_library_module(name)) and globals_of(sys.modules[name or ""]) is namespace
    return name if is_named else None


def globals_of(module: Any) -> dict[str, Any]:
    """Unlike `vars`, this does not make a worker fetch those that have not come."""
    getter = vars(types.ModuleType)["__dict__"].__get__
    return getter(module) if issubclass(type(module), types.ModuleType) else vars(module)  # type: ignore[no-any-return]


class Originals:
    """One process's objects for a job's tokens. It pickles and loads the job's results."""

    def __init__(self) -> None:
        self.objects: dict[int, Any] = {}
        """Those that came with `fn`, which every worker has."""
        self.local: dict[int, Any] = {}
        """Those that only some items hold."""
        self.spaces: dict[Space, dict[str, Any]] = {}
        self.ownership: Ownership | None = None
        """In a worker, where `op` may change what is loaded."""
        self._tokens: dict[int, int] = {}
        self._tokens_known = 0

    def dump(self, value: Any) -> tuple[list[Any], list[tuple[Array, Index | None]]]:
        if type(value) in (int, float) and value == value:  # A tiny job would feel the making of a pickler.
            return [pickle.dumps(value)], []
        pickler = dump(lambda: ResultPickler(self), value)
        return pickler.frames, pickler.arrays

    def load(self, stream: Any, buffers: list[Any]) -> Any:
        if len(stream) <= _NUMBER_BYTES:
            return pickle.loads(stream, buffers=buffers)
        return Loader([stream], buffers, self, ChainMap(self.local, self.objects)).load()

    def tokens(self) -> ChainMap[int, int]:
        """By the objects' ids in this process."""
        if self._tokens_known != len(self.objects):
            self._tokens, self._tokens_known = (
                {id(obj): token for token, obj in self.objects.items()},
                len(self.objects),
            )
        return ChainMap(self._tokens, {id(obj): token for token, obj in self.local.items()})

    # What pickles ask for

    def original(self, token: int) -> Any:
        return self.objects[token]

    def arrived(self, token: int, duplicate: Any, is_key: bool) -> Any:
        """The object itself, unless `fn` or `op` had changed it. A key is itself in any case."""
        known = self.objects[token] if token in self.objects else self.local.setdefault(token, duplicate)
        if is_key:
            return known
        if known is not duplicate and digest(known) != digest(duplicate):
            return duplicate
        if self.ownership is None or self.ownership.lend(known):
            return known
        duplicate = self.ownership.copy(known) if known is duplicate else duplicate
        self.ownership.note_origin(duplicate, known)
        return duplicate

    def namespace(self, space: Space) -> dict[str, Any]:
        if space in self.spaces or isinstance(space, int):
            return self.spaces[space]
        return globals_of(sys.modules.get(space) or __import__(space, fromlist=["__name__"]))

    def set_members(self, kind: type, members: dict[str, Any]) -> None:
        """Of a class that was defined in a worker."""
        for name, value in members.items() if kind not in complete_classes else ():
            setattr(kind, name, value)
        complete_classes.add(kind)


class ResultPickler(Pickler):
    def __init__(self, originals: Originals, reduce_first: Reducer | None = None) -> None:
        """`reduce_first` gives None for the objects that it leaves to the usual rules."""
        super().__init__()
        self._originals, self._reduce_first = originals, reduce_first
        self._begun: set[int] = set()

    @functools.cached_property
    def _tokens(self) -> ChainMap[int, int]:
        return self._originals.tokens()

    def reducer_override(self, obj: Any) -> Any:
        if self._reduce_first and (reduction := self._reduce_first(obj)):
            return reduction
        if not compares_by_identity(obj) or type(obj) is Call or id(obj) in self._begun:
            return super().reducer_override(obj)
        ownership = self._originals.ownership
        origin = ownership.origins[obj] if ownership and obj in ownership.origins else obj
        if (token := self._tokens.get(id(origin))) is None:
            return super().reducer_override(obj)
        is_key = origin is obj and not (ownership and id(obj) in ownership.loans)
        if is_key and token in self._originals.objects:
            return receive, ("original", token)
        self._begun.add(id(obj))  # If it holds itself, it travels as a plain copy.
        return receive, ("arrived", token, copy.copy(obj), is_key)

    def reduce_array(self, array: Array) -> Any:
        if len(self.arrays) >= _MANY_ARRAYS and (tiny := reduce_tiny(array)):
            return tiny
        self.arrays.append((array, order := memory_order(array)))
        dtype = array.dtype.char if array.dtype.isbuiltin == 1 else array.dtype
        return usable_array_over, (NEXT_BUFFER, dtype, array.shape, order)

    def reduce_function(self, function: Any, with_hints: bool = True) -> Any:
        return NotImplemented if is_importable(function) else super().reduce_function(function, with_hints)

    def globals_of(self, function: types.FunctionType) -> tuple[Any, Any]:
        spaces = (space for space, known in self._originals.spaces.items() if known is function.__globals__)
        if (space := module_space(function.__globals__) or next(spaces, None)) is None:
            return copy_of_globals(function, {})
        return Call(receive, "namespace", space), None

    def nan_token(self, nan: float) -> int | None:
        return self._tokens.get(id(nan))
