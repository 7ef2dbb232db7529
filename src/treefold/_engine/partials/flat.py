"""Plain arrays, Windows and containers of them, stored as raw numbers that a node can combine."""

import dataclasses
import sys
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np
from blake3 import blake3

from treefold._engine.partials.axis_orders import AxisOrders
from treefold._engine.partials.float_flags import report_flags
from treefold._engine.partials.fused import Flat, FusedValue
from treefold._engine.partials.layout import (
    SCALAR_CODES,
    ArrayLeaf,
    Layout,
    ScalarLeaf,
    flags_of,
    places_of,
    read_scalar,
    write_scalar,
)
from treefold._engine.partials.operations import Operation
from treefold._engine.partials.pickled import Codec
from treefold._engine.partials.runs import Runs, read_array, runs_of_array, runs_of_window
from treefold._engine.partials.sides import Side
from treefold._errors import OutOfMemory
from treefold._libraries.cupy import is_cupy_array
from treefold._libraries.torch import array_of, tensor_over
from treefold._python.containers import (
    STANDARD_CONTAINERS,
    Kind,
    Skeleton,
    attributes,
    flatten,
    is_literal,
    summed_kind,
    unflatten,
)
from treefold._values.arrays import Array, Index, aligned, is_plain, memory_order
from treefold._values.window import Window, transposed

MAX_PARTS = 10_000
"""A node walks the leaves in Python, and workers do that better."""
MOST_HEADER_BYTES = 4 << 20
"""A header travels as one chunk, and so in one frame."""

_CLASS_BYTES = 32 * 1024
_ARRAY, _SCALAR = "array", "scalar"


class NotFlat(Exception):
    """Says why a value cannot be stored flat."""


class Flattened:
    """A value's skeleton, and its arrays and scalars, depth first."""

    def __init__(self, value: Any, kind_of: Callable[[type], Kind | None], *, takes_tensors: bool = False) -> None:
        self._takes_tensors, self._parts, self._ids = takes_tensors, 0, set[int]()
        self.leaves: list[Any] = []
        self.tensors: dict[int, bool] = {}
        """The ids of the leaves that are a tensor's numbers, and whether that is on a GPU."""
        self.classes: list[type] = []
        """Those of the containers that are not standard ones."""
        self.has_repeats = False
        """Whether it holds an array or a container twice."""
        self.skeleton: Skeleton = _ARRAY
        if kind_of(value.__class__):
            self.skeleton = flatten(value, self._take_leaf, self._check_container, kind_of)
            if all(type(leaf) in SCALAR_CODES for leaf in self.leaves):
                raise NotFlat("the partial results hold no array")
        else:
            self._take_array(value)

    def _count(self, part: Any) -> None:
        if not (part is None or type(part) in SCALAR_CODES or (type(part) is tuple and not part)):
            self.has_repeats |= id(part) in self._ids
            self._ids.add(id(part))
        self._parts += 1
        if self._parts > MAX_PARTS:
            raise NotFlat(f"a partial result has more than {MAX_PARTS:,} parts")

    def _take_leaf(self, value: Any) -> str | None:
        self._count(value)
        if value is None:
            return None
        if value.__class__ not in SCALAR_CODES:
            self._take_array(value)
            return _ARRAY
        if type(value) is int and value.bit_length() > 64:  # The other 63 bits of its slot are room for the sum.
            raise NotFlat("a partial result holds an integer of more than 64 bits")
        self.leaves.append(value)
        return _SCALAR

    def _check_container(self, container: Any, kind: Kind, keys: list[Any]) -> None:
        self._count(container)
        if (cls := type(container)) not in STANDARD_CONTAINERS:
            self.classes.append(cls)
            is_record = dataclasses.is_dataclass(cls) or hasattr(cls, "_fields")
            has_more = not is_record or not attributes(container).keys() <= set(keys)
        else:
            has_more = bool(getattr(container, "__dict__", None))
        if has_more:
            raise NotFlat(f"a partial result holds a {cls.__name__} that may have more state than its items")
        if kind == "mapping" and not all(map(is_literal, keys[:MAX_PARTS])):
            raise NotFlat("a partial result has dict keys other than strings, numbers and tuples of them")

    def _take_array(self, value: Any) -> None:
        if type(value) is np.ndarray:
            if not is_plain(value.dtype):
                raise NotFlat(f"a partial result holds an array of dtype {value.dtype}, not of plain numbers")
            if not value.ndim:
                raise NotFlat("a partial result holds an array with no axes")
        elif self._takes_tensors and (array := array_of(value)) is not None:
            self.tensors[id(array)], value = value.is_cuda, array
        elif type(value) is not Window:
            hint = "; treefold.add sums containers of arrays" if summed_kind(value.__class__) else ""
            name = "CuPy array" if is_cupy_array(value) else type(value).__name__
            raise NotFlat(f"a partial result holds a {name}, not a plain numpy array{hint}")
        self.leaves.append(value)


class Plan(Protocol):
    """What a job's `op` does to a value's parts. See `OpPlan`."""

    is_leafwise_add: bool
    axis_orders: AxisOrders

    def flatten(self, value: Any) -> tuple[Flattened, list[Operation]]: ...


class FlatValue(FusedValue):
    def __init__(
        self, value: Any, plan: Plan, codec: Codec, side: Side | None = None, *, is_leaf: bool = False
    ) -> None:
        parts, operations = plan.flatten(value)
        self._orders = plan.axis_orders
        skeleton, description, skeleton_bytes = b"", b"", 0
        if parts.skeleton != _ARRAY:
            skeleton, description = _pickle_skeleton(parts.skeleton, codec), repr(parts.skeleton).encode()
            # A pickle's length can differ between processes, and the layout must not. So it gets ample room.
            skeleton_bytes = aligned(2 * len(description)) + _CLASS_BYTES * len(set(parts.classes))
            while skeleton_bytes < len(skeleton):
                skeleton_bytes *= 4
        pairs = list(zip(parts.leaves, operations, strict=True))
        scalars = [
            (leaf, ScalarLeaf(how, SCALAR_CODES[type(leaf)])) for leaf, how in pairs if type(leaf) in SCALAR_CODES
        ]
        arrays = [
            (leaf, _describe(leaf, how, self._orders, is_leaf=is_leaf, is_on_gpu=parts.tensors.get(id(leaf))))
            for leaf, how in pairs
            if type(leaf) not in SCALAR_CODES
        ]
        layout = Layout(skeleton_bytes, tuple([leaf for _, leaf in scalars]), tuple([leaf for _, leaf in arrays]))
        places = places_of(layout)
        if places.scalars.stop > MOST_HEADER_BYTES:
            raise NotFlat("a partial result's keys and classes take more than 4 MiB")
        if places.nbytes > sys.maxsize:  # No message could even state that size.
            raise OutOfMemory("a Window's shape is larger than any array can be")
        header = memoryview(bytearray((places.prefix + skeleton).ljust(places.scalars.stop, b"\0")))
        for start, (scalar, _) in zip(places.scalars, scalars, strict=True):
            write_scalar(header, start, scalar)
        found = [_runs_of(each, leaf.order) for each, leaf in arrays]
        self.held_bytes = sum([nbytes for _, nbytes in found]) + (2 * len(side.partial) if side else 0)
        are_windows = [type(each) is Window for each, _ in arrays]
        self.flat = Flat(layout, header, [runs for runs, _ in found], are_windows, [side] if side else [])
        description += b"beside" if side else b""
        super().__init__([self.flat], [(0, 1)], blake3(places.prefix + description).digest(16))

    def is_like(self, value: Any) -> bool:
        """A quick test that both are a lone Window in C order, and so would have the same header."""
        layout = self.flat.layout
        if type(value) is not Window or layout.skeleton_bytes or not self.flat.are_windows[0]:
            return False
        leaf = layout.arrays[0]
        return (value.shape, value.dtype.char) == (leaf.shape, leaf.code) and not (
            leaf.order or self._orders.of(value, is_leaf=True)
        )

    def flat_for(self, window: Window) -> Flat:
        """For one that it `is_like`."""
        return self.flat._replace(arrays=[runs_of_window(window)])


def read_flat(layout: Layout, partial: memoryview, codec: Codec) -> Any:
    places = places_of(layout)
    if not any(leaf.is_tensor for leaf in layout.arrays):  # torch says nothing of an overflow.
        report_flags(flags_of(partial))
    arrays = (_read(partial[start:], leaf) for start, leaf in zip(places.arrays, layout.arrays, strict=True))
    if not layout.skeleton_bytes:
        return next(arrays)
    scalars = (read_scalar(partial, at, leaf.code) for at, leaf in zip(places.scalars, layout.scalars, strict=True))
    return unflatten(codec.load(partial[places.skeleton], []), lambda word: next(arrays if word == _ARRAY else scalars))


def array_paths(layout: Layout, header: memoryview, codec: Codec) -> list[tuple[Any, ...]]:
    """The keys that lead to each of its arrays."""

    def below(skeleton: Skeleton) -> list[tuple[Any, ...]]:
        if not isinstance(skeleton, tuple):
            return [()] * (skeleton == _ARRAY)
        _, keys, children = skeleton
        return [(keys[at] if keys else at, *path) for at, child in enumerate(children) for path in below(child)]

    return below(codec.load(header[places_of(layout).skeleton], []) if layout.skeleton_bytes else _ARRAY)


def _read(stored: memoryview, leaf: ArrayLeaf) -> Any:
    array = read_array(stored, leaf)
    return tensor_over(array, is_on_gpu=leaf.is_on_gpu) if leaf.is_tensor else array


def _pickle_skeleton(skeleton: Any, codec: Codec) -> bytes:
    try:
        frames, arrays = codec.dump(skeleton)
    except Exception as error:
        raise NotFlat(f"a partial result's class cannot be pickled: {error}") from error
    if arrays:
        raise NotFlat("a partial result's class holds an array")
    return b"".join(frames)


def _describe(
    array: Array | Window, operation: Operation, orders: AxisOrders, *, is_leaf: bool, is_on_gpu: bool | None
) -> ArrayLeaf:
    """`is_on_gpu` is None for what is no tensor."""
    if not isinstance(array, Window):
        facts = operation, array.dtype.char, array.shape, memory_order(array)
        return ArrayLeaf(*facts, is_tensor=is_on_gpu is not None, is_on_gpu=bool(is_on_gpu))
    order = orders.of(array, is_leaf=is_leaf)
    return ArrayLeaf(operation, array.dtype.char, array.shape, order, is_transposed=bool(order))


def _runs_of(array: Array | Window, order: Index) -> tuple[Runs, int]:
    """And the memory that the array and they take."""
    if not isinstance(array, Window):
        return runs_of_array(array, order)
    runs = runs_of_window(transposed(array, order) if order else array)
    return runs, array.nbytes + runs.table.nbytes
