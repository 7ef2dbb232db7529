"""A value as JSON and raw arrays, which load without running any code. `docs/checkpoint-format.md` has the forms."""

import ast
import base64
import collections
import ctypes
import dataclasses
import datetime
import decimal
import enum
import fractions
import functools
import itertools
import math
import pathlib
import re
import struct
import sys
import types
from collections.abc import Callable, Container
from typing import Any

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr

from treefold._errors import NotSerializable
from treefold._libraries import savable
from treefold._libraries.autograd import comes_from_strangers, cut
from treefold._libraries.data_frames import pandas_managers, shared_blocks, with_shared_blocks
from treefold._libraries.tensor_bits import bits_of, tensor_of_bits
from treefold._libraries.torch import has_a_graph, is_tensor, numbers_of, numpy_type, tensor_over
from treefold._python.containers import attributes
from treefold._python.objects import shows_all_its_state
from treefold._python.reductions import fill, reduction_of, set_attributes
from treefold._python.set_order import slots_to_keep, with_saved_slots
from treefold._shipping.pack.arrays import extent_of
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.kept_hashes import hashes_from, recipes_to_save
from treefold._shipping.pack.variables import is_plain_user_class
from treefold._values.arrays import Array, aligned, memory_order, usable_array_over
from treefold._values.boxes import boxes_of
from treefold._values.collect import Collect, holding
from treefold._values.window import Window, window_of

FindClass = Callable[[str, str], type | None]
"""By its module and its qualified name."""

_LARGEST_JSON_INT, _SHORTEST_PATH = 1 << 53, 12
_COLLECTIONS: dict[str, Any] = {kind.__name__: kind for kind in (tuple, list, set, frozenset)}
_MAPPINGS: dict[str, Any] = {kind.__name__: kind for kind in (dict, collections.Counter, collections.OrderedDict)}
_FACTORIES = {kind.__name__: kind for kind in (int, float, list, set, dict)}
_TEXTS: dict[type, tuple[str, Callable[[Any], str], Callable[[str], Any]]] = {
    int: ("int", hex, lambda text: int(text, 16)),
    float: ("float", lambda x: struct.pack(">d", x).hex(), lambda text: struct.unpack(">d", bytes.fromhex(text))[0]),
    complex: (
        "complex",
        lambda z: struct.pack(">dd", z.real, z.imag).hex(),
        lambda text: complex(*struct.unpack(">dd", bytes.fromhex(text))),
    ),
    bytes: ("bytes", lambda data: base64.b64encode(data).decode(), base64.b64decode),
    decimal.Decimal: ("decimal", str, decimal.Decimal),
    fractions.Fraction: (
        "fraction",
        lambda x: f"{x.numerator:#x}/{x.denominator:#x}",
        lambda text: fractions.Fraction(*(int(part, 16) for part in text.split("/"))),
    ),
    datetime.date: ("date", datetime.date.isoformat, datetime.date.fromisoformat),
    pathlib.PosixPath: ("path", str, pathlib.PosixPath),
}
_FROM_TEXT = {tag: parse for tag, _, parse in _TEXTS.values()}
_FROM_TEXT["str"] = lambda text: bytes.fromhex(text).decode(errors="surrogatepass")
_TWO_SURROGATES = re.compile("[\ud800-\udbff][\udc00-\udfff]")
"""JSON would read them as one character."""
_CHANGEABLE = {"list", "set", *_MAPPINGS, "defaultdict", "array", "tensor", "bits", "window", "collect"}
_CHANGEABLE |= {"namespace", "object", "view", "cut", "made"}
"""A part with one of these tags is stored once, however often it is referred to."""
_INSIDE = object()
_OF_VERSION_2 = {"same", "window", "bits", "str"}


def loaded_class(module: str, name: str) -> type | None:
    """It imports nothing."""
    found: Any = sys.modules.get(module)
    for part in name.split("."):
        found = globals_of(found).get(part) if isinstance(found, type | types.ModuleType) else None
    return found if isinstance(found, type) else None


class Encoded:
    """`originals` has the ids of the caller's objects that compare by identity, which no file can give back."""

    def __init__(self, value: Any, find_class: FindClass, originals: Container[int] = ()) -> None:
        self._find_class, self._originals, self._path = find_class, originals, list[Any]()
        self.arrays: list[Array] = []
        """The bytes of each. It begins at the next multiple of `ALIGNMENT`."""
        self._offset, self.may_hold_a_path = 0, False
        """In any encoding."""
        self.version = 1
        """The lowest that has all its forms."""
        self._stored: dict[int, tuple[int, Any]] = {}
        """By id, each changeable part with its number."""
        self._unplaced: list[tuple[Array, list[Any]]] = []
        """Each array with its form, which is completed once all are known."""
        self._library_depth = 0
        try:
            self.tree = self._form(value)
            if shared := shared_blocks(pandas_managers([part for _, part in self._stored.values()])):
                self.tree = ["made", self._named(with_shared_blocks), [self.tree, self._form(shared)], None]
        except RecursionError:
            self._path.clear()
            raise self._refusal("contains itself, or is nested too deeply") from None
        self._lay_out()

    def _lay_out(self) -> None:
        """Arrays whose memory overlaps are stored as views of one stretch, since `op` may write through either."""
        groups: list[tuple[int, int, list[tuple[Array, list[Any]]]]] = []
        for each in sorted((each for each in self._unplaced if each[0].size), key=lambda each: extent_of(each[0])):
            start, stop, _ = extent_of(each[0])
            first, last, members = groups.pop() if groups and start < groups[-1][1] else (start, stop, [])
            members.append(each)
            groups.append((first, max(last, stop), members))
        for start, stop, members in (group for group in groups if len(group[2]) > 1):
            stretch: Any = (ctypes.c_char * (stop - start)).from_address(start)
            offset = self._array(np.frombuffer(stretch, np.uint8))[-1]
            for array, form in members:
                form[:] = "view", form[1], array.shape, array.strides, offset + extent_of(array)[2] - start
            self._needs(2)
        for array, form in self._unplaced:
            if form[0] == "array":
                form[1:] = self._array(array)

    def _form(self, value: Any) -> Any:
        form = ["same", self._stored[id(value)][0]] if id(value) in self._stored else self._new_form(value)
        if type(form) is list:
            if form[0] in _CHANGEABLE:
                self._stored[id(value)] = len(self._stored), value
            if form[0] in _OF_VERSION_2:
                self._needs(2)
        return form

    def _needs(self, version: int) -> None:
        self.version = max(self.version, version)

    def _new_form(self, value: Any) -> Any:
        kind: Any = type(value)
        if kind in (str, bytes, pathlib.PosixPath):
            text = value.decode("latin-1") if kind is bytes else str(value)
            self.may_hold_a_path |= "/" in text or len(text) >= _SHORTEST_PATH
        elif isinstance(value, np.ndarray | np.generic):
            self.may_hold_a_path |= value.dtype.kind in "SUV" or value.dtype.char in "bB"
        if kind is str and not value.isascii() and _TWO_SURROGATES.search(value):
            return ["str", value.encode(errors="surrogatepass").hex()]
        if value is None or kind in (bool, str) or (kind is int and abs(value) < _LARGEST_JSON_INT):
            return value
        if kind in _TEXTS:
            return [_TEXTS[kind][0], _TEXTS[kind][1](value)]
        if kind is np.ndarray and not (self._library_depth and value.dtype == object):
            self._unplaced.append((value, ["array", self._dtype(value.dtype)]))
            return self._unplaced[-1][1]
        if kind is Window:
            boxes = [[key, low, high, self._array(data)] for key, (low, high, data) in value._boxes.items()]
            return ["window", self._dtype(value.dtype), value.shape, value._has_nan, value._boxes.cell, boxes]
        if issubclass(kind, np.generic) and kind is value.dtype.type:
            return ["scalar", self._dtype((array := np.asarray(value)).dtype), array.tobytes().hex()]
        if kind in _COLLECTIONS.values():
            self._check_keys(value if kind in (set, frozenset) else ())
            if kind in (set, frozenset) and (slots := slots_to_keep(value)):
                self._needs(4)
                return [kind.__name__, self._forms(enumerate(value)), slots.hex()]
            return [kind.__name__, self._forms(enumerate(value))]
        if kind is Collect:
            return ["collect", self._forms(enumerate(value._values))]
        if kind in _MAPPINGS.values() and getattr(value, "__dict__", None):
            raise self._refusal(f"is a {kind.__name__} with attributes")
        if kind in _MAPPINGS.values():
            return [kind.__name__, *self._entries(value)]
        if kind is collections.defaultdict and value.default_factory in _FACTORIES.values():
            return ["defaultdict", *self._entries(value), value.default_factory.__name__]
        if has_a_graph(value) and not vars(value):
            self._needs(4 if (has_strangers := comes_from_strangers(value)) else 2)
            return ["cut", self._form(value.detach()), *[True] * has_strangers]
        if is_tensor(value) and _is_only_numbers(value):
            if (dtype := numpy_type(value)) is None or dtype.isbuiltin == 2:
                bits, name = bits_of(value)
                return ["bits", *self._array(bits), name]
            return ["tensor", *self._array(numbers_of(value)[0].astype(numpy_type(value), copy=False))]
        if savable.is_savable(kind, as_a_part=bool(self._library_depth)):
            return self._made(value)
        if self._library_depth and isinstance(value, type):
            return self._named(value)
        return self._record(value, kind)

    def _made(self, value: Any) -> list[Any]:
        """By the reduction that has brought it from a worker, since the bits of a sum can follow its layout."""
        self._needs(3)
        if not (parts := reduction_of(value)):
            return self._named(value, f"{value.__module__}:{value.__reduce__()}")
        if parts.items or parts.entries or parts.set_state:
            raise self._refusal(f"is a {type(value).__qualname__}")
        self._library_depth += 1
        form = ["made", self._named(parts.make), [*map(self._form, parts.arguments)], self._form(parts.state)]
        self._library_depth -= 1
        return form

    def _named(self, obj: Any, constant: str = "") -> list[Any]:
        if not (name := constant if savable.is_a_constant(constant) else savable.name_of(obj)):
            raise self._refusal(f"holds {getattr(obj, '__qualname__', type(obj).__qualname__)}")
        return ["named", name]

    def _forms(self, parts: Any) -> list[Any]:
        forms = []
        self._path.append(None)
        for key, part in parts:
            self._path[-1] = _INSIDE if self._library_depth else key
            forms.append(self._form(part))
        self._path.pop()
        return forms

    def _entries(self, mapping: Any) -> list[Any]:
        self._check_keys(mapping)
        return [self._forms((key, key) for key in mapping), self._forms(mapping.items())]

    def _check_keys(self, keys: Any) -> None:
        if any(key != key for key in keys):
            raise self._refusal("has a NaN as a key, which no copy would equal")

    def _record(self, value: Any, kind: Any) -> Any:
        name = [kind.__module__, kind.__qualname__]
        is_known = self._find_class(*name) is kind
        if is_known and issubclass(kind, enum.Enum) and kind.__members__.get(value.name) is value:
            return ["enum", *name, value.name]
        if id(value) in self._originals:
            raise self._refusal(f"is one of the job's own objects, a {kind.__name__}, and only a copy could be saved")
        if kind is types.SimpleNamespace:
            return ["namespace", *self._entries(vars(value))]
        if is_known and _is_a_named_tuple(kind) and not getattr(value, "__dict__", None):
            return ["namedtuple", *self._entries(dict(zip(kind._fields, value, strict=True))), *name]
        if is_known and _is_a_record(kind) and shows_all_its_state(value):
            if recipes := recipes_to_save(value):
                self._needs(2)
            return ["object", *self._entries(attributes(value)), *name, *([recipes] if recipes else [])]
        raise self._refusal(f"is a {'.'.join(name).removeprefix('builtins.').removeprefix('__main__.')}")

    def _array(self, array: Array) -> list[Any]:
        dtype, order, offset = self._dtype(array.dtype), memory_order(array), self._offset
        packed = np.ascontiguousarray(array.transpose(order) if order else array)
        self.arrays.append(packed.reshape(-1).view(np.uint8) if array.nbytes else np.empty(0, np.uint8))
        self._offset += aligned(array.nbytes)
        return [dtype, list(array.shape), list(map(int, order)), offset]

    def _dtype(self, dtype: np.dtype[Any]) -> str:
        if not (text := _text_of_dtype(dtype)) or dtype.metadata:
            raise self._refusal(f"has the dtype {dtype}")
        if dtype.isalignedstruct:
            self._needs(2)
            return f"{{'aligned': {text}}}"
        if dtype.char in "qQ" and dtype.isnative:  # It equals `int64`, and its scalars are of another class.
            return repr(dtype.char)
        return text

    def _refusal(self, what: str) -> NotSerializable:
        place = "".join(f"[{key!r}]" for key in self._path if key is not _INSIDE)
        what = f"has a part that {what}" if self._library_depth else what
        return NotSerializable(
            f"checkpoint= cannot save this job's values: value{place} {what}. A checkpoint holds numbers, text, "
            "arrays, sparse matrices, data frames and xarray's loaded arrays, in tuples, lists, dicts, sets, "
            "dataclasses and plain objects of your own classes."
        )


@functools.lru_cache
def _text_of_dtype(dtype: np.dtype[Any]) -> str:
    """As in a `.npy` file. It is empty if that would not give the dtype back."""
    if dtype.hasobject or dtype.kind not in "biufcmMSUV" or dtype.isbuiltin == 2:
        return ""
    descr = dtype_to_descr(dtype)
    return repr(descr) if descr_to_dtype(descr) == dtype else ""


@functools.lru_cache
def _dtype_of_text(text: str) -> np.dtype[Any]:
    descr = ast.literal_eval(text)
    dtype: np.dtype[Any] = descr_to_dtype(descr["aligned"] if type(descr) is dict else descr)
    if type(descr) is dict:
        fields = [dtype.fields[name] for name in dtype.names]  # type: ignore[index, union-attr]
        layout: Any = {"formats": [each[0] for each in fields], "offsets": [each[1] for each in fields]}
        dtype = np.dtype(layout | {"names": dtype.names, "itemsize": dtype.itemsize}, align=True)
    if dtype.hasobject:
        raise ValueError("an array of objects would be read as addresses")
    return dtype


def _is_only_numbers(tensor: Any) -> bool:
    is_plain = type(tensor).__name__ == "Tensor" and not (tensor.is_sparse or tensor.requires_grad or vars(tensor))
    return is_plain and tensor.device.type == "cpu" and not tensor.is_quantized


def _is_a_named_tuple(kind: Any) -> bool:
    return issubclass(kind, tuple) and hasattr(kind, "_fields")


def _is_a_record(kind: type) -> bool:
    """Whether its attributes are all that an instance holds."""
    is_plain = dataclasses.is_dataclass(kind) or is_plain_user_class(kind)
    return is_plain and all(
        each is object or each.__module__ not in ("builtins", "collections") for each in kind.__mro__
    )


def decode(tree: Any, arrays: memoryview, find_class: FindClass, *, stand_ins: bool, is_trusted: bool = True) -> Any:
    """Its arrays lie over `arrays`. A class that is not found is a `ValueError`, unless it may have a stand-in."""

    stored: list[Any] = []
    stand_in = types.SimpleNamespace

    def find(module: str, name: str, fits: Callable[[Any], bool]) -> Any:
        if (kind := find_class(module, name)) and fits(kind):
            return kind
        if not stand_ins:
            raise ValueError(f"it holds a {name}, and this process has no such class in {module}")
        return None

    def key(form: Any) -> Any:
        nonlocal stand_in
        outer, stand_in = stand_in, _Key
        value, stand_in = build(form), outer
        return value

    def entries(keys: list[Any], values: list[Any]) -> dict[Any, Any]:
        return dict(zip([*map(key, keys)], map(build, values), strict=True))

    def array_of(text: str, shape: list[int], order: list[int], offset: int) -> Array:
        dtype = _dtype_of_text(text)
        data = arrays[offset : offset + math.prod(shape) * dtype.itemsize]
        return usable_array_over(data, dtype, tuple(shape), tuple(order))

    def build(form: Any) -> Any:
        if type(form) is not list:
            return form
        value = build_new(form)
        if form[0] in _CHANGEABLE:
            stored.append(value)
        return value

    def build_new(form: list[Any]) -> Any:
        match form:
            case ["same", int(number)]:
                return stored[number]
            case [tag, str(text)] if tag in _FROM_TEXT:
                return _FROM_TEXT[tag](text)
            case [tag, list(parts)] if tag in _COLLECTIONS:
                return _COLLECTIONS[tag](map(key if "set" in tag else build, parts))
            case ["set" | "frozenset" as tag, list(parts), str(slots)]:
                return with_saved_slots(_COLLECTIONS[tag], [*map(build, parts)], bytes.fromhex(slots))
            case [tag, keys, values] if tag in _MAPPINGS:
                return _MAPPINGS[tag](entries(keys, values))
            case ["array", *array]:
                return array_of(*array)
            case ["view", text, shape, strides, offset]:
                return np.ndarray(shape, _dtype_of_text(text), arrays, offset, strides)
            case ["tensor", *array]:
                return tensor_over(array_of(*array))
            case ["cut", tensor, *has_strangers]:
                return cut(build(tensor), any(has_strangers))
            case ["bits", *array, name]:
                return tensor_of_bits(array_of(*array), name)
            case ["window", text, shape, has_nan, cell, boxes]:
                held = {(*key,): ((*low,), (*high,), array_of(*array)) for key, low, high, array in boxes}
                return window_of(boxes_of(held, tuple(cell)), tuple(shape), _dtype_of_text(text), has_nan)
            case ["scalar", text, data]:
                return np.ndarray((), _dtype_of_text(text), bytearray.fromhex(data))[()]
            case ["named", str(name)]:
                if not is_trusted:
                    raise ValueError(f"another account could have written it, and it needs {name} to be called")
                return savable.find(name)
            case ["made", ["named", _] as make, list(arguments), state]:
                fill(made := build(make)(*map(build, arguments)), build(state), None, None, None)
                return made
            case ["collect", parts]:
                return holding([*map(build, parts)])
            case ["defaultdict", keys, values, factory]:
                return collections.defaultdict(_FACTORIES[factory], entries(keys, values))
            case ["namespace", keys, values]:
                return types.SimpleNamespace(**entries(keys, values))
            case ["enum", module, name, member]:
                kind = find(module, name, lambda kind: issubclass(kind, enum.Enum))
                return kind[member] if kind else member
            case ["namedtuple", keys, values, module, name]:
                kind = find(module, name, lambda kind: _is_a_named_tuple(kind) and list(kind._fields) == keys)
                return tuple.__new__(kind or _named_tuple(*keys), map(build, values))
            case ["object", keys, values, module, name, *recipes]:
                kind, state = find(module, name, _is_a_record), entries(keys, values)
                return _object(kind, state, *recipes) if kind else stand_in(**state)
        raise ValueError(f"it holds the unknown form {[*itertools.islice(form, 1)]}")

    try:
        return build(tree)
    finally:  # The functions above are a cycle, which would keep the value's memory until the collector runs.
        stored, arrays = [], memoryview(b"")


class _Key(types.SimpleNamespace):
    """It stands in for an object that is a key."""

    def __hash__(self) -> int:  # type: ignore[override]
        return hash(frozenset(each for each in vars(self).items() if type(each[1]) in (int, float, str)))


@functools.lru_cache
def _named_tuple(*fields: str) -> Any:
    return collections.namedtuple("Record", fields, rename=True)


def _object(kind: type, held: dict[str, Any], recipes: dict[str, Any] | None = None) -> Any:
    """It calls no constructor and no property."""
    value: Any = object.__new__(kind)
    set_attributes(value, held)
    if recipes:
        set_attributes(value, hashes_from(value, recipes))
    return value
