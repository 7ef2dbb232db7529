"""Plain arrays, Windows and containers of them, stored as raw numbers that a node can combine."""

import sys
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator
from math import prod
from typing import Any, Protocol

import numpy as np
from blake3 import blake3

from treefold._core.form import Form
from treefold._errors import OutOfMemory
from treefold._values.arrays import Array, array_over, is_plain, memory_order, usable_array_over, write_array
from treefold._values.boxes import index_boxes, paint
from treefold._values.containers import ATOMS, Kind, build, summed_kind, take_apart
from treefold._values.layout import (
    SCALAR_CODES,
    ArrayLeaf,
    Layout,
    ScalarLeaf,
    Sparse,
    aligned,
    dense_layout,
    places_of,
    read_scalar,
    write_scalar,
)
from treefold._values.operations import Operation
from treefold._values.pickled import Codec
from treefold._values.sparse import read_boxes, write_boxes
from treefold._values.window import Window, window_of

MAX_PARTS = 10_000
"""A node walks the leaves in Python, and workers do that better."""
MOST_HEADER_BYTES = 4 << 20
"""A header travels as one chunk, and so in one frame."""

_STANDARD_CONTAINERS = (tuple, list, dict, OrderedDict, Counter)
_CLASS_BYTES = 32 * 1024
_ARRAY, _SCALAR = "array", "scalar"


class NotFlat(Exception):
    """Says why a value cannot be stored flat."""


class Rule(Protocol):
    """What a job's `op` does to a value's parts. Both methods raise `NotFlat` if that is not known."""

    def kinds(self, value: Any) -> Callable[[type], Kind | None]: ...

    def operations(self, value: Any, leaves: list[Any]) -> list[Operation]: ...


class Flattened:
    """A value's arrays and scalars, depth first, with the operation that combines each."""

    def __init__(self, value: Any, rule: Rule) -> None:
        self._kind_of, self._parts = rule.kinds(value), 0
        self.leaves: list[Any] = []
        self.classes: set[type] = set()
        self.skeleton = None
        if self._kind_of(value.__class__):
            self.skeleton = self._flatten(value)
            if all(type(leaf) in SCALAR_CODES for leaf in self.leaves):
                raise NotFlat("the partial results hold no array")
        else:
            self._take_array(value)
        self.operations = rule.operations(value, self.leaves)

    def _flatten(self, value: Any) -> Any:
        """Collect the leaves. Returns the skeleton: None, a leaf's sort, or a container's (class, keys, children)."""
        self._parts += 1
        if self._parts > MAX_PARTS:
            raise NotFlat(f"a partial result has more than {MAX_PARTS:,} parts")
        if value is None:
            return None
        cls = value.__class__
        if cls in SCALAR_CODES:
            if cls is int and value.bit_length() > 64:  # the other 63 bits of its slot are room for the sum
                raise NotFlat("a partial result holds an integer of more than 64 bits")
            self.leaves.append(value)
            return _SCALAR
        kind = self._kind_of(cls)
        if kind is None:
            self._take_array(value)
            return _ARRAY
        keys, children = take_apart(value, kind)
        if cls not in _STANDARD_CONTAINERS:
            is_record = kind == "dataclass" or hasattr(cls, "_fields")
            if not is_record or not set(getattr(value, "__dict__", ())) <= set(keys):
                raise NotFlat(f"a partial result holds a {cls.__name__} that may have more state than its items")
            self.classes.add(cls)
        skeletons = [self._flatten(child) for child in children]
        if kind == "mapping" and not all(map(_is_literal, keys)):
            raise NotFlat("a partial result has dict keys other than strings, numbers and tuples of them")
        return cls, () if kind == "sequence" else keys, skeletons

    def _take_array(self, value: Any) -> None:
        if type(value) is np.ndarray:
            if not is_plain(value.dtype):
                raise NotFlat(f"a partial result holds an array of dtype {value.dtype}, not of plain numbers")
            if not value.ndim:
                raise NotFlat("a partial result holds an array with no axes")
        elif type(value) is not Window:
            hint = "; treefold.add sums containers of arrays" if summed_kind(value.__class__) else ""
            raise NotFlat(f"a partial result holds a {type(value).__name__}, not a plain numpy array{hint}")
        self.leaves.append(value)


class FlatValue:
    def __init__(self, value: Any, rule: Rule, codec: Codec) -> None:
        parts = Flattened(value, rule)
        self._arrays: list[Array | Window] = [leaf for leaf in parts.leaves if type(leaf) not in SCALAR_CODES]
        self._scalars = [leaf for leaf in parts.leaves if type(leaf) in SCALAR_CODES]
        self._skeleton, description, skeleton_bytes = b"", b"", 0
        if parts.skeleton:
            self._skeleton, description = _pickle_skeleton(parts.skeleton, codec), repr(parts.skeleton).encode()
            # A pickle's length can differ between processes, and the layout must not. So it gets ample room.
            skeleton_bytes = aligned(2 * len(description)) + _CLASS_BYTES * len(parts.classes)
            while skeleton_bytes < len(self._skeleton):
                skeleton_bytes *= 4
        pairs = list(zip(parts.leaves, parts.operations, strict=True))
        scalars = [ScalarLeaf(how, SCALAR_CODES[type(leaf)]) for leaf, how in pairs if type(leaf) in SCALAR_CODES]
        arrays = [_describe(leaf, how) for leaf, how in pairs if type(leaf) not in SCALAR_CODES]
        self._layout = Layout(skeleton_bytes, tuple(scalars), tuple(arrays))
        self._places = places_of(self._layout)
        sparse = any(leaf.sparse for leaf in self._layout.arrays)
        dense = places_of(dense_layout(self._layout)) if sparse else self._places
        if dense.scalars.stop > MOST_HEADER_BYTES:
            raise NotFlat("a partial result's keys and classes take more than 4 MiB")
        if dense.nbytes > sys.maxsize:  # which no message could even state
            raise OutOfMemory("a Window's shape is larger than any array can be")
        self.form = Form(self._places.nbytes, blake3(dense.prefix + description).digest(16), dense.nbytes, sparse)

    def write_into(self, out: memoryview) -> None:
        places = self._places
        out[: places.scalars.start] = places.prefix + self._skeleton.ljust(self._layout.skeleton_bytes, b"\0")
        for start, scalar in zip(places.scalars, self._scalars, strict=True):
            write_scalar(out, start, scalar)
        for start, leaf, array in zip(places.arrays, self._layout.arrays, self._arrays, strict=True):
            if isinstance(array, Window):
                _write_window(out[start:], leaf, array)
            else:
                write_array(out[start:], array, leaf.order)


def unflatten(layout: Layout, partial: memoryview, codec: Codec) -> Any:
    places = places_of(layout)
    arrays = (_read_array(partial[start:], leaf) for start, leaf in zip(places.arrays, layout.arrays, strict=True))
    if not layout.skeleton_bytes:
        return next(arrays)
    scalars = (read_scalar(partial, at, leaf.code) for at, leaf in zip(places.scalars, layout.scalars, strict=True))
    return _fill(codec.load(partial[places.skeleton], []), {_ARRAY: arrays, _SCALAR: scalars})


def _fill(skeleton: Any, leaves: dict[str, Iterator[Any]]) -> Any:
    if skeleton is None:
        return None
    if isinstance(skeleton, str):
        return next(leaves[skeleton])
    cls, keys, children = skeleton
    return build(cls, keys, [_fill(child, leaves) for child in children])


def _pickle_skeleton(skeleton: Any, codec: Codec) -> bytes:
    try:
        frames, arrays = codec.dump(skeleton)
    except Exception as error:
        raise NotFlat(f"a partial result's class cannot be pickled: {error}") from error
    if arrays:
        raise NotFlat("a partial result's class holds an array")
    return b"".join(frames)


def _is_literal(key: Any) -> bool:
    """Whether two such keys with the same `repr` are equal."""
    if type(key) is tuple:
        return all(map(_is_literal, key))
    return key is None or ((type(key) in ATOMS or isinstance(key, np.integer | np.str_)) and key == key)


def _describe(array: Array | Window, operation: Operation) -> ArrayLeaf:
    if not isinstance(array, Window):
        return ArrayLeaf(operation, array.dtype.char, array.shape, memory_order(array))
    elements = array.nbytes // array.dtype.itemsize
    # Dense is then at most twice the size, and is read and combined with no copy.
    if 2 * elements > prod(array.shape) or not operation.keeps_zeros:
        return ArrayLeaf(operation, array.dtype.char, array.shape)
    sparse = Sparse(len(array._boxes), elements, array._boxes.cell, array._has_nan)
    return ArrayLeaf(operation, array.dtype.char, array.shape, sparse=sparse)


def _write_window(out: memoryview, leaf: ArrayLeaf, window: Window) -> None:
    if leaf.sparse is None:
        image = array_over(out, leaf.code, leaf.shape)
        if window.nbytes < image.nbytes:
            image[...] = 0
        paint(image, window._boxes)
    else:
        write_boxes(out, leaf, list(window._boxes.values()))


def _read_array(stored: memoryview, leaf: ArrayLeaf) -> Array | Window:
    if leaf.sparse is None:
        return usable_array_over(stored, leaf.code, leaf.shape, leaf.order)
    boxes = index_boxes(read_boxes(stored, leaf), leaf.sparse.cell)
    return window_of(boxes, leaf.shape, np.dtype(leaf.code), leaf.sparse.has_nan)
