"""The sum of two long lists, made from their pickles. Otherwise each element is pickled again at every level."""

import operator
from itertools import accumulate

import numpy as np

from treefold._core.form import Form
from treefold._values.arrays import write_array
from treefold._values.elementwise import ELEMENTWISE
from treefold._values.layout import Joined, Pickled, aligned, prefix_of, read_index

_LEAST_BYTES = 32 << 10
"""Shorter lists are quick to pickle again, and smaller as one pickle."""


class JoinedLists:
    def __init__(self, parts: list[memoryview]) -> None:
        self._parts = parts
        self._prefix = prefix_of(Joined([len(part) for part in parts]))
        nbytes = len(self._prefix) + sum(aligned(len(part)) for part in parts)
        self.form = Form(nbytes, why_whole="the partial results are lists, which are joined and not summed")

    def write_into(self, out: memoryview) -> None:
        start = len(self._prefix)
        out[:start] = self._prefix
        for part in self._parts:
            write_array(out[start:], np.frombuffer(part, np.uint8))
            padding = start + len(part)
            start = aligned(padding)
            out[padding:start] = bytes(start - padding)


def join_lists(op_name: str | None, left: memoryview, right: memoryview) -> JoinedLists | None:
    """`op` of two encoded partials, if it only puts one long list after another."""
    if not op_name or ELEMENTWISE[op_name].op not in (operator.add, operator.iadd):
        return None
    if len(left) + len(right) < _LEAST_BYTES:
        return None
    first, second = list_parts(left), list_parts(right)
    return JoinedLists(first + second) if first and second else None


def list_parts(partial: memoryview) -> list[memoryview]:
    """The pickled partials that a list consists of. Empty for any other value."""
    index, body_start = read_index(partial)
    if isinstance(index, Joined):
        starts = accumulate(map(aligned, index.part_bytes), initial=body_start)
        return [partial[start : start + size] for start, size in zip(starts, index.part_bytes, strict=False)]
    return [partial] if isinstance(index, Pickled) and index.is_list else []
