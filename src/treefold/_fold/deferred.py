"""A worker's last merge under `elementwise` is done as its value is stored, so that this is written only once."""

import itertools
from collections.abc import Callable, Iterator
from math import prod
from typing import Any

import numpy as np

from treefold._fold.notes import note_place
from treefold._fold.numerics import reset_float_state
from treefold._fold.objects import ATOMS
from treefold._libc import reserve
from treefold._values.arrays import Array, array_over, is_plain
from treefold._values.chunked import Pending, carry_out, chunks_of, fill, shaped
from treefold._values.containers import replace_leaves
from treefold._values.encoding import Encoded
from treefold._values.pickled import PickledValue

LEAST_ELEMENTS = 1 << 20
_MOST_PARTS = 10_000


class Deferred:
    """A planned value with blanks for its large arrays. Only their first chunks have been computed."""

    def __init__(self, planned: Any, place: str) -> None:
        self._place, self._rows = place, list[tuple[Array, Iterator[Array]]]()
        self._chunks: dict[int, Iterator[Array]] = {}
        self._outline = replace_leaves(planned, self._blank)

    def filled(self) -> Any:
        for row, chunks in self._rows:
            fill(row, chunks)
        return self._outline

    def encode(self, encode: Callable[[Any], Encoded]) -> Encoded:
        encoded = encode(self._outline)
        if type(encoded) is PickledValue and encoded.stores_apart(self._chunks):
            return DeferredValue(encoded, self._chunks)
        return encode(self.filled())

    def _blank(self, leaf: Any) -> Any:
        if not _is_large(leaf):
            return carry_out(leaf)
        first, size = next(rest := chunks_of(leaf)), prod(leaf.shape)
        if not is_plain(first.dtype):
            return shaped(fill(np.empty(size, first.dtype), itertools.chain([first], rest)), leaf)
        row = array_over(reserve(size * first.itemsize)[0].data, first.dtype, (size,))  # it leaves the heap alone
        self._rows.append((row, chunks := _noting(itertools.chain([first], rest), self._place)))
        self._chunks[id(blank := shaped(row, leaf))] = chunks
        return blank


class DeferredValue:
    """Writing it calls `op`."""

    def __init__(self, pickled: PickledValue, chunks: dict[int, Iterator[Array]]) -> None:
        self._pickled, self._chunks, self.form = pickled, chunks, pickled.form

    def write_into(self, out: memoryview) -> None:
        self._pickled.write_into(out, self._chunks)


def can_be_deferred(planned: Any) -> bool:
    """Whether it has a large array to compute, and nothing whose pickling or copying could look at a blank."""
    parts = [planned]
    for part in parts:
        if type(part) in (tuple, list, dict) and len(parts) + len(part) <= _MOST_PARTS:
            parts += part.values() if type(part) is dict else part
        elif type(part) not in ATOMS and type(part) is not Pending:
            return False
    return any(map(_is_large, parts))


def _is_large(leaf: Any) -> bool:
    return type(leaf) is Pending and prod(leaf.shape) >= LEAST_ELEMENTS


def _noting(chunks: Iterator[Array], place: str) -> Iterator[Array]:
    try:
        yield from chunks
    except BaseException as error:
        note_place(error, place)
        raise
    reset_float_state()
