"""A subtree of flat partials, computed in one pass as it is stored. It unpickles nothing and calls no user code."""

import functools
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator, Sequence
from math import prod
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from treefold._engine.core.form import SAMPLE_BYTES, Form
from treefold._engine.core.tree import Span, merges_after
from treefold._engine.partials.layout import (
    ArrayLeaf,
    Layout,
    Sparse,
    add_flags,
    combine_headers,
    dense_layout,
    flags_of,
    places_of,
    read_index,
)
from treefold._engine.partials.operations import CHOOSE_A_NAN
from treefold._engine.partials.runs import Runs, fold_runs, one_run, packed, stored_runs, union
from treefold._engine.partials.sides import Side, read_sides, sides_bytes, write_sides
from treefold._native.kernels import TILE_ELEMENTS
from treefold._values.arrays import Array, aligned

SLICE_BYTES = 16 << 20
"""What a thread reads in one call."""
_MOST_SLICES = 128
_LEAST_BLANK_BYTES = 1 << 20  # so that a form stays small, however many arrays there are
_MOST_TABLE_SHARE = 8
"""Sorting tables of runs takes several times their memory, so beyond this share of an array the result is dense."""
_IRRATIONAL = 0.5**0.5
_Value = TypeVar("_Value")


class Flat(NamedTuple):
    """A partial, wherever its arrays are."""

    layout: Layout
    """That of its dense form."""
    header: memoryview
    """Likewise."""
    arrays: list[Runs]
    are_windows: list[bool]
    sides: list[Side]


def stored_flat(partial: memoryview) -> Flat:
    layout, _ = read_index(partial)
    if not isinstance(layout, Layout):
        raise ValueError("only a partial with a signature can be combined without user code")
    places, dense = places_of(layout), dense_layout(layout)
    header = bytearray(places_of(dense).prefix) + partial[len(places.prefix) : places.scalars.stop]
    add_flags(memoryview(header), flags_of(partial))
    arrays = [stored_runs(partial[start:], leaf) for start, leaf in zip(places.arrays, layout.arrays, strict=True)]
    are_windows = [bool(leaf.sparse and leaf.sparse.is_window) for leaf in layout.arrays]
    return Flat(dense, memoryview(header), arrays, are_windows, read_sides(partial[aligned(places.nbytes) :]))


class FusedValue:
    def __init__(self, operands: list[Flat], spans: Sequence[Span], signature: bytes) -> None:
        """`spans` are the operands', and make up one span in order."""
        dense = operands[0].layout
        if any(operand.layout != dense for operand in operands[1:]):
            raise ValueError("only partials of one signature can be combined without user code")
        self._operands, self._merges = operands, bytes(merges_after(spans))
        leaves, self._tables = zip(*map(self._plan, range(len(dense.arrays))), strict=True)
        is_sparse = any(leaf.sparse for leaf in leaves)
        self._layout = msgspec.structs.replace(dense, arrays=leaves) if is_sparse else dense
        self._places, self._dense_places = places_of(self._layout), places_of(dense)
        self._sides = _lined_up([side for operand in operands for side in operand.sides])
        side_bytes = sides_bytes(self._sides)
        nbytes = aligned(self._places.nbytes) + side_bytes if side_bytes else self._places.nbytes
        blank = tuple(self._blank()) if is_sparse else ()
        self.form = Form(nbytes, signature, self._dense_places.nbytes, is_sparse, side_bytes=side_bytes, blank=blank)
        if any(leaf.operation.depends_on_kind for leaves in (dense.scalars, dense.arrays) for leaf in leaves):
            self.form = msgspec.structs.replace(self.form, depends_on_kind=True)
        if any(leaf.operation.name in CHOOSE_A_NAN and np.dtype(leaf.code).kind in "fc" for leaf in dense.arrays):
            self.form = msgspec.structs.replace(self.form, chooses_nans=True)

    def write_into(self, out: memoryview, each: Callable[..., Iterable[int]] = map, threads: float = 1) -> None:
        """`out` may be where an operand is stored densely and with no side. With `threads`, `each` is a pool's map."""
        places = self._places
        write_sides(out[aligned(places.nbytes) :], self._sides)
        header = self._header()
        out[len(places.prefix) : places.scalars.stop] = header[len(self._dense_places.prefix) :]
        out[: len(places.prefix)] = places.prefix
        slices, flags = [], [flags_of(header), *(flags_of(operand.header) for operand in self._operands)]
        for number, (start, leaf, table) in enumerate(
            zip(places.arrays, self._layout.arrays, self._tables, strict=True)
        ):
            target, operands = stored_runs(out[start:], leaf), [operand.arrays[number] for operand in self._operands]
            if leaf.sparse:
                target.table[...] = table
            if prod(leaf.shape) == 1 and len(operands) > 1:
                target.elements[...] = self._one_element(leaf, operands, flags)
            elif threads == 1 or (count := self._slice_count(target, operands, threads)) == 1:
                flags.append(self._fold(leaf, target, operands, (0, prod(leaf.shape))))
            else:
                slices += [(leaf, target, operands, tiles) for tiles in _slices(table, prod(leaf.shape), count)]
        flags += each(lambda arguments: self._fold(*arguments), slices)
        add_flags(out, functools.reduce(operator.or_, flags))

    def largest_array(self) -> tuple[int, Array] | None:
        """Of a leaf: where the elements of its largest array are to be stored, and those, if they are stored as is."""
        if len(self._operands) > 1:
            return None
        arrays = self._operands[0].arrays
        number = max(range(len(arrays)), key=lambda number: arrays[number].elements.nbytes)
        leaf, (table, elements) = self._layout.arrays[number], arrays[number]
        offsets = packed(*table[:2])[2] if leaf.sparse else table[0]
        is_as_stored = leaf.table_bytes + elements.nbytes == leaf.nbytes and np.array_equal(table[2], offsets)
        return (self._places.arrays[number] + leaf.table_bytes, elements) if is_as_stored else None

    def take_sample(self) -> None:
        """For its form."""
        if not self.form.sparse or self.form.nbytes < SAMPLE_BYTES:
            return
        found: list[int] = []
        for start, leaf, table in zip(self._dense_places.arrays, self._layout.arrays, self._tables, strict=True):
            if table.size:
                starts, stops = start + table[:2] * leaf.itemsize
                lows, highs, offsets = union([np.array([starts // SAMPLE_BYTES, stops // SAMPLE_BYTES + 1])])
                numbers = np.arange((highs - lows).sum()) + np.repeat(lows - offsets, highs - lows)
                places = (numbers + numbers**2 * _IRRATIONAL % 1) * SAMPLE_BYTES  # in step with no array's rows
                found += numbers[starts.searchsorted(places, "right") > stops.searchsorted(places, "right")].tolist()
        self.form = msgspec.structs.replace(self.form, sample=frozenset(found))

    def _plan(self, number: int) -> tuple[ArrayLeaf, Array]:
        """How one array of the result is stored, and its runs."""
        leaf = self._operands[0].layout.arrays[number]
        size, tables = prod(leaf.shape), [operand.arrays[number].table for operand in self._operands]
        whole = one_run(0, size)
        are_few = len(tables) == 1 or sum(table.nbytes for table in tables) * _MOST_TABLE_SHARE <= leaf.nbytes
        if size > 1 and leaf.operation.keeps_zeros and are_few and not any(table is whole for table in tables):
            table = union(tables)
            # Only a sum of Windows is one: other operations can give -0.0.
            is_window = all(operand.are_windows[number] for operand in self._operands) and (
                len(tables) == 1 or leaf.operation.name == "add"
            )
            sparse = Sparse(table.shape[1], int((table[1] - table[0]).sum()), is_window)
            # Dense is otherwise at most twice the size, and can be read and overwritten where it is.
            if 2 * (thin := msgspec.structs.replace(leaf, sparse=sparse)).nbytes <= leaf.nbytes:
                return thin, table
        return leaf, whole

    def _blank(self) -> Iterator[tuple[int, int]]:
        """What lies before the first run of each large array, and after its last."""
        for start, leaf, table in zip(self._dense_places.arrays, self._layout.arrays, self._tables, strict=True):
            if leaf.sparse and (nbytes := prod(leaf.shape) * leaf.itemsize) >= _LEAST_BLANK_BYTES:
                first, last = (int(table[0, 0]), int(table[1, -1])) if table.size else (0, 0)
                ends = (0, first * leaf.itemsize), (last * leaf.itemsize, nbytes)
                yield from ((start + low, start + high) for low, high in ends if low < high)

    def _header(self) -> memoryview:
        def combine(left: memoryview, right: memoryview) -> memoryview:
            combine_headers(self._operands[0].layout, left, right, out := memoryview(bytearray(len(left))))
            return out

        headers = [operand.header for operand in self._operands]
        return self._tree(headers, combine) if self._layout.scalars else headers[0]

    def _one_element(self, leaf: ArrayLeaf, operands: list[Runs], flags: list[int]) -> Array:
        def combine(left: Array, right: Array) -> Array:
            flags.append(leaf.operation.on_arrays(left, right, out := np.empty(1, leaf.code)))
            return out

        return self._tree(
            [runs.elements if runs.elements.size else np.zeros(1, leaf.code) for runs in operands], combine
        )

    def _tree(self, values: list[_Value], combine: Callable[[_Value, _Value], _Value]) -> _Value:
        stack: list[_Value] = []
        for value, merges in zip(values, self._merges, strict=True):
            stack.append(value)
            for _ in range(merges):
                stack.append(combine(stack.pop(-2), stack.pop()))
        return stack.pop()

    @staticmethod
    def _slice_count(target: Runs, operands: list[Runs], threads: float) -> int:
        nbytes = sum(runs.elements.nbytes for runs in (target, *operands))
        return int(min(nbytes // SLICE_BYTES + 1, _MOST_SLICES, threads)) if target.elements.size else 1

    def _fold(self, leaf: ArrayLeaf, target: Runs, operands: list[Runs], tiles: tuple[int, int]) -> int:
        if len(operands) == 1 and operands[0].elements.ctypes.data == target.elements.ctypes.data:
            return 0  # It was made in its place.
        return fold_runs(leaf, target, [*operands], self._merges, tiles)


def _lined_up(sides: list[Side]) -> list[Side]:
    """Those that are all flat and alike become one."""
    signatures = {side.signature for side in sides}
    if len(sides) < 2 or len(signatures) > 1 or not (signature := signatures.pop()):
        return sides
    total = FusedValue([stored_flat(side.partial) for side in sides], [side.span for side in sides], signature)
    total.write_into(partial := np.empty(total.form.nbytes, np.uint8).data)
    return [Side((sides[0].span[0], sides[-1].span[1]), signature, partial)]


def _slices(table: Array, size: int, count: int) -> list[tuple[int, int]]:
    """Ranges of tiles that hold about equal shares of the runs' elements."""
    starts, stops, offsets = table
    shares = np.arange(count) * ((offsets[-1] + stops[-1] - starts[-1]) // count)
    runs = offsets.searchsorted(shares, "right") - 1
    cuts = np.minimum(starts[runs] + shares - offsets[runs], max(size - TILE_ELEMENTS, 0)) // TILE_ELEMENTS
    return list(itertools.pairwise([*np.unique(cuts).tolist(), size]))
