"""`treefold.elementwise`: an op that is applied to fixed chunks of arrays, and to containers leaf by leaf."""

import copy
import itertools
from collections.abc import Callable, Iterator
from math import prod
from typing import Any

import numpy as np

from treefold._python.containers import build, container_kind, replace_leaves, take_apart
from treefold._python.references import other_references
from treefold._values.arrays import Array, Index, memory_order
from treefold._values.collect import Collect
from treefold._values.window import Window

CHUNK_ELEMENTS = 32_768
SHORTEST_TAIL = 4096
"""A shorter rest joins the chunk before it. Results depend on these two numbers, so they never change."""


class elementwise:
    """`op` on each chunk of two arrays, so that many partials can be combined in one pass.

    `op` gets two one-dimensional chunks, which it may overwrite, and returns one as long. Containers are combined leaf
    by leaf, as in `treefold.add`, and a leaf that is no array goes to `op` whole.
    """

    def __init__(self, op: Callable[[Any, Any], Any]) -> None:
        if not callable(op):
            raise TypeError(f"treefold.elementwise needs a function of two arrays, not {type(op).__name__}")
        self.op: Callable[[Any, Any], Any] = op.op if type(op) is elementwise else op

    def __repr__(self) -> str:
        return f"treefold.elementwise({self.op!r})"

    def __call__(self, left: Any, right: Any) -> Any:
        """It changes no array of either argument."""
        return carry_out(defer(self.op, left, right))


class Pending:
    """`op` of two arrays of one shape, or of an array and a number. Either may be pending too."""

    __slots__ = ("op", "operands", "order", "shape")

    def __init__(self, op: Callable[[Any, Any], Any], operands: list[Any], shape: Index, order: Index) -> None:
        self.op, self.operands, self.shape, self.order = op, operands, shape, order


def defer(op: Callable[[Any, Any], Any], left: Any, right: Any) -> Any:
    """`elementwise(op)(left, right)`, with the work on arrays left to `carry_out`. It takes its own results."""
    if left is None or right is None:
        return right if left is None else left
    if type(right) is Collect:
        return left + right
    kind, other_kind = container_kind(left.__class__), container_kind(right.__class__)
    if kind is None and other_kind is None:
        return _defer_leaves(op, left, right)
    if kind == other_kind == "mapping":
        total = copy.copy(left)
        for key, value in right.items():
            total[key] = defer(op, left[key], value) if key in left else value
        return total
    if kind is None or type(left) is not type(right):
        raise TypeError(f"treefold.elementwise cannot combine {_name(left)} and {_name(right)}")
    (keys, lefts), (other_keys, rights) = take_apart(left, kind), take_apart(right, kind)
    if keys != other_keys:
        raise ValueError(f"treefold.elementwise cannot combine {_name(left)}s of {len(lefts)} and {len(rights)} parts")
    return build(type(left), keys, [defer(op, *pair) for pair in zip(lefts, rights, strict=True)])


def carry_out(deferred: Any, *, owned: bool = False) -> Any:
    """Each chunk goes through all the merges while it is in the cache. `owned` arrays may be overwritten."""
    return replace_leaves(deferred, lambda leaf: _evaluate(leaf, owned=owned))


def sample(value: Any) -> Any:
    """`value` with about a chunk of each array, from all over it."""

    def thinned(leaf: Any) -> Any:
        if type(leaf) not in (np.ndarray, Window) or prod(leaf.shape) <= CHUNK_ELEMENTS:
            return leaf
        return np.asarray(leaf).flat[:: prod(leaf.shape) // CHUNK_ELEMENTS | 1]

    return replace_leaves(value, thinned)


def _defer_leaves(op: Callable[[Any, Any], Any], left: Any, right: Any) -> Any:
    operands = [np.asarray(each) if type(each) is Window else each for each in (left, right)]
    arrays: list[Any] = [each for each in operands if type(each) is Pending or (type(each) is np.ndarray and each.ndim)]
    if len(arrays) + sum(isinstance(each, int | float | complex | np.number) for each in operands) < 2 or not arrays:
        return op(*map(_evaluate, operands))
    if arrays[0].shape != arrays[-1].shape:
        raise ValueError(f"treefold.elementwise cannot combine shapes {arrays[0].shape} and {arrays[-1].shape}")
    orders = {each.order if type(each) is Pending else memory_order(each) for each in arrays}
    if len(orders) > 1:  # Each merge has its own chunks.
        return Pending(op, list(map(_evaluate, operands)), arrays[0].shape, ())
    return Pending(op, operands, arrays[0].shape, orders.pop())


def _evaluate(leaf: Any, *, owned: bool = False) -> Any:
    if type(leaf) is not Pending:
        return leaf
    rows: list[Array] = []
    chunks = _chunks(_in_rows(leaf, _axes(leaf), rows), leaf, owned)
    if (first := next(chunks, None)) is None:
        return shaped(rows[0], leaf)
    may_overwrite = owned and rows[0].flags.carray and rows[0].dtype == first.dtype
    total = rows[0] if may_overwrite else np.empty(len(rows[0]), first.dtype)
    return shaped(fill(total, itertools.chain([first], chunks)), leaf)


def chunks_of(leaf: Pending) -> Iterator[Array]:
    """In the order of its memory. Each is computed when it is asked for."""
    return _chunks(_in_rows(leaf, _axes(leaf), []), leaf, False)


def _chunks(tree: Any, leaf: Pending, owned: bool) -> Iterator[Array]:
    size, dtype = prod(leaf.shape), None
    starts = range(0, max(size - SHORTEST_TAIL + 1, 1), CHUNK_ELEMENTS) if size else range(0)
    for start in starts:
        chunk = _chunk_of(tree, slice(start, size if start == starts[-1] else start + CHUNK_ELEMENTS), leaf.op, owned)
        if start and chunk.dtype != dtype:
            raise TypeError(f"an elementwise op gave {dtype} for one chunk and {chunk.dtype} for another")
        dtype = chunk.dtype
        yield chunk


def fill(row: Array, chunks: Iterator[Array]) -> Array:
    start = 0
    for chunk in chunks:
        row[start : start + len(chunk)] = chunk  # numpy skips this if they are the same memory.
        start += len(chunk)
    return row


def _axes(leaf: Pending) -> Index:
    return leaf.order or tuple(range(len(leaf.shape)))


def shaped(row: Array, leaf: Pending) -> Array:
    return row.reshape([leaf.shape[axis] for axis in _axes(leaf)]).transpose(np.argsort(_axes(leaf)))


def _in_rows(part: Any, axes: Index, rows: list[Array]) -> Any:
    """The tree as nested lists, with its arrays made one-dimensional. They are also added to `rows`."""
    if type(part) is Pending:
        return [_in_rows(each, axes, rows) for each in part.operands]
    if type(part) is np.ndarray:
        rows.append(part := part.transpose(axes).reshape(-1))
    return part


def _chunk_of(part: Any, cut: slice, op: Callable[[Any, Any], Any], owned: bool) -> Any:
    if type(part) is list:
        return _apply(op, _chunk_of(part[0], cut, op, owned), _chunk_of(part[1], cut, op, owned), cut.stop - cut.start)
    if type(part) is not np.ndarray:
        return part
    return part[cut] if owned and part.flags.carray else part[cut].copy()


def _apply(op: Callable[[Any, Any], Any], left: Any, right: Any, length: int) -> Array:
    result = [op(left, right)]
    if type(result[0]) is not np.ndarray or result[0].shape != (length,):
        found = f"shape {result[0].shape}" if type(result[0]) is np.ndarray else _name(result[0])
        raise ValueError(f"an elementwise op must return an array as long as its chunks, {length}, and not {found}")
    flags = result[0].flags.owndata and result[0].flags.writeable
    is_own = result[0] is left or result[0] is right or (flags and not other_references(result, 0))
    return result[0] if is_own else result[0].copy()


def _name(value: Any) -> str:
    return "ndarray" if type(value) is Pending else type(value).__name__
