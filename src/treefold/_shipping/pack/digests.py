"""Digests that are equal in any two processes for values that a worker could not tell apart. Pickles are not.

An error may go only one way: a value that is not understood gets a digest that nothing equals.
"""

import contextlib
import functools
import itertools
import marshal
import operator
import pathlib
import pickle
import re
import secrets
import sys
import types
import typing
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from blake3 import blake3

from treefold._libraries.row import OpenFile
from treefold._libraries.table import essence_for
from treefold._python.mentions import mentions, parts_of_code
from treefold._python.objects import HEAP_TYPE, walk
from treefold._python.wrapped_calls import WrappedCall
from treefold._shipping.pack import hints
from treefold._shipping.pack.arrays import LARGE_BYTES, large_read_only_map
from treefold._shipping.pack.cache_entries import attributes_of, entries_of
from treefold._shipping.pack.caches import CACHE, recipe_of
from treefold._shipping.pack.identity import globals_of, module_space
from treefold._shipping.pack.left_behind import Culprit, reopener_for
from treefold._shipping.pack.mapped_files import version_in_its_file
from treefold._shipping.pack.packages import is_importable, is_library_module
from treefold._shipping.pack.pickling import Pickler, is_library_function
from treefold._shipping.pack.reach import Reach
from treefold._shipping.pack.records import is_only_its_dict
from treefold._values.arrays import Array, memory_order

DIGEST_BYTES = 16
_LITERALS = frozenset({type(None), bool, int, float, complex, str, bytes})
_NUMBERS = frozenset({bool, int, float})
_WITHOUT_REFERENCES = 2  # Later versions of marshal also write which objects are shared or interned.
_NO_PART_OF_A_CLASS = frozenset(
    {"__dict__", "__doc__", "__firstlineno__", "__slotnames__", "__weakref__", "_abc_impl"}
    | {"__annotate__", "__annotate_func__", "__annotations_cache__"}
)
_LEAST_ROWS = 8
_CLASS_ID = re.compile(r"(?<=\S:)\d{7,15}(?=$|[],])")
_FORM = operator.attrgetter("dtype", "shape", "strides")

_Labels = dict[int, tuple[object, Any]]
"""By an object's id, what stands for it once it has been met. They keep the object, and so its id."""


class _Shipment(typing.Protocol):
    reach: Reach
    left_behind: dict[int, Culprit]

    def failure(self, value: Any) -> str: ...


class Digester:
    largest_hashed_map_bytes = 8 << 30
    """A larger one counts by its file's times, so a touch changes its digest."""

    def __init__(self, shipment: _Shipment) -> None:
        self._shipment, self._pickler = shipment, Pickler()
        self._known: _Labels = {}
        self._class_names: dict[type, str] = {}
        self.classes: dict[str, str] = {}
        """A value's digest has only the names of the user's classes. These are the classes' own digests."""
        self.library_names: set[str] = set()
        """Those of the libraries' functions that it has met, and of the attributes that an `attrgetter` takes."""
        self.failure = ""
        """Why the last digest that nothing equals is so."""

    def of(self, value: Any, remember_as: str = "") -> bytes:
        """With `remember_as`, later digests refer to this one for the objects in it, so it must be compared too."""
        if type(value) in _LITERALS:
            return blake3(marshal.dumps(value, _WITHOUT_REFERENCES)).digest(DIGEST_BYTES)
        seen: _Labels = {}
        try:
            digest = self._walk(value, seen, {})
        except MemoryError:
            raise
        except Exception as error:
            self.failure = repr(error)
            return secrets.token_bytes(DIGEST_BYTES)
        if remember_as:
            self._known |= {key: ((remember_as, label), obj) for key, (label, obj) in seen.items()}
        return digest

    def share(self, obj: Any) -> None:
        """For one that many items hold, and that is to be read only once."""
        if id(obj) not in self._known:
            self._known[id(obj)] = self.of(obj), obj

    def _walk(self, value: Any, seen: _Labels, outer: _Labels) -> bytes:
        """Each object adds a head, which says how many parts follow. So no two values give one stream."""
        hasher, stack, known = blake3(), [value], self._known
        has_schemas = "pydantic_core" in sys.modules
        while stack:
            obj = stack.pop()
            if (kind := type(obj)) in _LITERALS:
                hasher.update(b"'" + marshal.dumps(obj, _WITHOUT_REFERENCES))
            elif kind is not tuple and (met := seen.get(id(obj)) or outer.get(id(obj)) or known.get(id(obj))):
                hasher.update(b"@%a;" % (met[0],))
            else:
                if kind is not tuple:
                    seen[id(obj)] = len(seen) + len(outer), obj
                if kind is tuple or kind is list:
                    head, parts = (len(obj) >= _LEAST_ROWS and self._columns(obj, seen, outer)) or ("", obj)
                    head += kind.__name__
                else:
                    head, parts = self._open(obj, seen, outer)
                if has_schemas and str in map(type, parts):
                    parts = [
                        self._without_addresses(each) if type(each) is str and ":" in each else each for each in parts
                    ]
                hasher.update(b"(%s %d;" % (head.encode(), len(parts)))
                if _LITERALS.issuperset(map(type, parts)):
                    hasher.update(marshal.dumps(tuple(parts), _WITHOUT_REFERENCES))
                else:
                    stack += reversed(parts)
        return hasher.digest(DIGEST_BYTES)

    def _without_addresses(self, text: str) -> Any:
        """pydantic's schemas refer to a class by a text with its `id`, as in "__main__.Box:9447[int:9448]"."""
        classes = [self._classes_by_id.get(int(each)) for each in _CLASS_ID.findall(text)]
        return (_CLASS_ID, *_CLASS_ID.split(text), *classes) if classes and all(classes) else text

    @functools.cached_property
    def _classes_by_id(self) -> dict[int, type]:
        return {id(each): each for each in walk([object], type.__subclasses__, ends=())}

    def _columns(self, rows: Any, seen: _Labels, outer: _Labels) -> tuple[str, Any] | None:
        """Many values of one shape as a few long lists, which take no step of Python for each."""
        kind = type(first := rows[0])
        if kind in _LITERALS or len({*map(type, rows)}) > 1:
            return None
        if kind is tuple or (issubclass(kind, tuple) and hasattr(kind, "_fields") and not hasattr(first, "__dict__")):
            is_even = first and len({*map(len, rows)}) == 1
            return ("tuples in a ", [kind, *zip(*rows, strict=True)]) if is_even else None
        if kind is pathlib.PosixPath:
            return "paths in a ", [*map(str, rows)]
        if issubclass(kind, np.number) and kind is first.dtype.type and kind is not np.timedelta64:
            return "scalars in a ", (_text_of(first.dtype), _content(np.array(rows, kind)))
        ids = {*map(id, rows)}
        if len(ids) < len(rows) or not all(each.keys().isdisjoint(ids) for each in (seen, outer, self._known)):
            return None
        found: tuple[str, Any]
        if kind is np.ndarray and len({*map(_FORM, rows)}) == 1 and _is_small(first):
            found = "arrays in a ", (_text_of(first.dtype), str((len(rows), first.shape)), _digest_of_all(rows))
        elif kind is dict and (columns := _by_key(rows)):
            found = "dicts in a ", columns
        elif is_only_its_dict(kind) and (columns := _by_key([row.__dict__ for row in rows])):
            found = "objects in a ", (kind, *columns)
        else:
            return None
        seen.update(zip(map(id, rows), zip(itertools.count(len(seen) + len(outer)), rows), strict=True))
        return found

    def _open(self, obj: Any, seen: _Labels, outer: _Labels) -> tuple[str, Any]:
        kind: Any = type(obj)
        if kind is np.ndarray and not obj.dtype.hasobject:
            content = _content(obj, self.largest_hashed_map_bytes)
            return "array", (_text_of(obj.dtype), str((obj.shape, obj.strides)), content)
        if kind is dict:
            return "dict", (tuple(obj), tuple(obj.values()))
        if issubclass(kind, np.generic) and kind is obj.dtype.type and not obj.dtype.hasobject:
            return "scalar", (_text_of(obj.dtype), _without_padding(np.asarray(obj)).tobytes())
        if issubclass(kind, set | frozenset) and _NUMBERS.issuperset(map(type, obj)):
            return "ordered set", (kind, getattr(obj, "__dict__", None), tuple(obj))
        if kind is typing.TypeVar:  # Its pickle has a random id.
            return "type variable", (repr(obj), obj.__bound__, obj.__constraints__)
        if issubclass(kind, set | frozenset):  # Their order follows the process's hash seed.
            met = outer | seen
            return "set", (kind, getattr(obj, "__dict__", None), *sorted(self._walk(each, {}, met) for each in obj))
        if kind in (bytearray, pickle.PickleBuffer):
            return "buffer", (blake3(pickle.PickleBuffer(obj).raw()).digest(),)
        if kind is types.FunctionType:
            return self._open_function(obj)
        if kind is types.CodeType:
            return "code", parts_of_code(obj)
        if issubclass(kind, type):
            return "class", (self._name_of(obj),)
        if issubclass(kind, types.ModuleType):
            space = module_space(held := globals_of(obj))
            return "module", (kind, space or {name: held[name] for name in held if not name.startswith("__")})
        if callable(obj) and (recipe := recipe_of(obj)):
            extras: list[Any] = [*entries_of(obj), *attributes_of(obj).items()] if type(obj) is CACHE else []
            return "cache", (*recipe, *extras)
        if (essence_of := essence_for(kind)) and (essence := essence_of(obj)) is not NotImplemented:
            return "essence", (kind, essence)
        if issubclass(kind, WrappedCall):
            return self._open(obj.function, seen, outer)
        if kind is operator.attrgetter:
            self.library_names.update(obj.__reduce__()[1])
        if kind is OpenFile:
            return "open file", (obj.path, obj.arguments)  # A worker opens it, and so it counts as any file does.
        if reopen := reopener_for(kind):
            with contextlib.suppress(TypeError):
                return "reopened", reopen(obj)[:3]
        return self._reduce(obj)

    def _open_function(self, function: types.FunctionType) -> tuple[str, Any]:
        if is_library_function(function):
            self.library_names.add(function.__qualname__)
            return "named", (function.__module__, function.__qualname__)
        space = module_space(held := function.__globals__)
        names = (
            () if is_library_module(space) else tuple(filter(held.__contains__, mentions(function.__code__).globals))
        )
        values = () if space else tuple(map(held.get, names))  # Those of a module are compared by themselves.
        own = function.__name__, function.__defaults__, function.__kwdefaults__, vars(function)
        return "function", (
            space,
            function.__code__,
            function.__closure__,
            names,
            values,
            *own,
            hints.of_function(function),
        )

    def _reduce(self, obj: Any) -> tuple[str, Any]:
        """As the job's own pickle would."""
        try:
            reduction = NotImplemented if type(obj) is np.ndarray else self._pickler.reducer_override(obj)
            if reduction is NotImplemented:
                reduce: Callable[[Any], Any] | None = self._pickler.dispatch_table.get(type(obj))
                reduction = reduce(obj) if reduce else obj.__reduce_ex__(5)
        except Exception:
            if (culprit := self._shipment.left_behind.get(id(obj))) and culprit.place:
                return "named", culprit.place
            if not (culprit or self._shipment.failure(obj)):
                raise
            return "left behind", (type(obj).__qualname__,)  # It has no state, or a worker cannot use it.
        if isinstance(reduction, str):
            module = getattr(obj, "__module__", None)
            return "named", (module, reduction, None if is_library_module(module) else getattr(obj, "__dict__", None))
        return "reduced", (*reduction[:3], *(each and tuple(each) for each in reduction[3:5]), *reduction[5:])

    def _name_of(self, kind: type) -> str:
        if kind not in self._class_names:
            name = f"{kind.__module__}.{kind.__qualname__}"
            if not kind.__flags__ & HEAP_TYPE or (is_library_module(kind.__module__) and is_importable(kind)):
                self._class_names[kind] = name
                return name
            while name in self.classes:
                name += "'"
            self._class_names[kind], self.classes[name] = name, ""
            members = self._shipment.reach.read(kind, vars(kind))
            own = {key: members[key] for key in sorted(members.keys() - _NO_PART_OF_A_CLASS, key=str)}
            states = [vars(each) for each in own.values() if type(each) is kind and hasattr(each, "__dict__")]
            names = self._shipment.reach.names  # A dataclass's own text may hold addresses, so only if it is read.
            text = kind.__doc__ if names & {"__doc__", "getdoc"} else None
            subclasses: Any = type.__subclasses__(kind) if "__subclasses__" in names else None
            self.classes[name] = self.of((type(kind), kind.__bases__, own, states, text, subclasses)).hex()
        return self._class_names[kind]


def _is_small(array: Array) -> bool:
    return (
        array.flags.c_contiguous
        and _is_plain(array.dtype)
        and not array.dtype.hasobject
        and _used_bytes(array.dtype) is None
        and array.nbytes < LARGE_BYTES
    )


def _digest_of_all(arrays: list[Array]) -> bytes:
    hasher, step = blake3(), LARGE_BYTES // (arrays[0].nbytes + 1) + 1
    for start in range(0, len(arrays), step):
        hasher.update(b"".join(map(np.ndarray.tobytes, arrays[start : start + step])))
    return hasher.digest()


def _by_key(rows: list[dict[Any, Any]]) -> list[Any] | None:
    """If all have the same strings as keys: those, and the values of each."""
    keys = tuple(rows[0])
    if not keys or {*map(type, itertools.chain.from_iterable(rows))} != {str} or {*map(tuple, rows)} != {keys}:
        return None
    return [keys, *zip(*map(dict.values, rows), strict=True)]


def _is_plain(dtype: np.dtype[Any]) -> bool:
    """numpy's own, or a copy of a number's, as from a pickle or from a kernel in numba's cache."""
    is_a_number = dtype.kind in "biufc" and dtype.isnative and dtype.metadata is None and dtype.names is None
    return dtype.isbuiltin == 1 or (dtype.isbuiltin == 0 and is_a_number)


def _text_of(dtype: np.dtype[Any]) -> str:
    return dtype.str if _is_plain(dtype) else repr((dtype, dtype.str, dtype.metadata))


@functools.lru_cache
def _used_bytes(dtype: np.dtype[Any]) -> Array | None:
    """A mask for an element's, if some are padding, which holds whatever the memory held."""
    mask = np.full(dtype.itemsize, 0 if dtype.fields else 255, np.uint8)
    for field, offset, *_ in (dtype.fields or {}).values():
        inner = _used_bytes(field.base)
        mask[offset : offset + field.itemsize] |= 255 if inner is None else np.resize(inner, field.itemsize)
    if dtype.char in "gG" and dtype.isnative and np.finfo(dtype).nmant == 63:  # x86's 80 bits
        mask.reshape(-1, np.dtype("g").itemsize)[:, 10:] = 0
    return None if mask.all() else mask


def _without_padding(array: Array) -> Array:
    """It is contiguous."""
    if (mask := _used_bytes(array.dtype)) is None:
        return array
    return np.asarray(array.reshape(-1).view(np.uint8).reshape(-1, len(mask)) & mask)


def _content(array: Array, largest_hashed_map_bytes: int = 0) -> bytes:
    if array.flags.c_contiguous and array.nbytes < LARGE_BYTES:
        return blake3(_without_padding(array).tobytes()).digest()
    whole = large_read_only_map(array)
    if whole and len(whole) > largest_hashed_map_bytes and (version := version_in_its_file(array, whole)):
        return version
    array = array[(*(slice(None if step else 1) for step in array.strides), ...)]  # A broadcast repeats its data.
    hasher = blake3(max_threads=blake3.AUTO if array.nbytes > 64 * LARGE_BYTES else 1)
    for piece in _pieces(array.transpose(order) if (order := memory_order(array)) else array):
        hasher.update(_without_padding(piece).reshape(-1).view(np.uint8).data)
    return hasher.digest()


def _pieces(array: Array) -> Iterator[Array]:
    """Contiguous ones. A view with gaps is copied a little at a time."""
    if array.flags.c_contiguous or array.nbytes <= 16 * LARGE_BYTES:
        yield np.ascontiguousarray(array)
    else:
        for half in (array[0],) if len(array) == 1 else np.array_split(array, 2):
            yield from _pieces(half)
