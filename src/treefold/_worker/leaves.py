"""Large leaves wait in their worker until a span of them is stored, so that each is read once and never copied."""

import itertools
import os
import resource
import sys
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from treefold._engine.core.tree import Span, cover
from treefold._engine.partials.encoding import Encoded
from treefold._engine.partials.flat import FlatValue
from treefold._engine.partials.fused import FusedValue
from treefold._engine.partials.runs import LEAST_HELD_WINDOW_BYTES
from treefold._python.containers import children_of
from treefold._system.machine import limit
from treefold._values.window import Window

LEAST_ARRAY_BYTES = 4 << 20
"""Smaller arrays are added while they are still in the cache."""
_MOST_ZEROS = 8
"""As many as `zeros.c` keeps for reuse. A further image would have new pages each time."""
_DEEPEST, _WIDEST = 3, 16
_MACHINE_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


class HeldLeaves:
    def __init__(self, encode: Callable[[Any, Span], Encoded], most_bytes: int) -> None:
        self._encode, self._most_bytes, self._held_bytes = encode, most_bytes, 0
        self._leaves: dict[Span, FlatValue | Window] = {}
        self._leaf_bytes = 0
        self._first: FlatValue | None = None
        # Zeros that were never written to take no memory, but count against `ulimit -v`, and when fn forks.
        self._free_addresses = most_bytes if limit(resource.RLIMIT_AS) < sys.maxsize else _MACHINE_BYTES // 2

    def hold(self, value: Any, span: Span) -> bool | None:
        """Whether another leaf could wait beside this one, or None if it cannot wait. Those that do are all alike."""
        if self._first and self._first.is_like(value):  # Encoding it now, with cold caches, would take twice as long.
            self._leaves[span] = value
            held_bytes = addresses = int(value.nbytes)
        else:
            leaf = self._encode(value, span) if self._first or is_worth_holding(value) else None
            if not isinstance(leaf, FlatValue) or leaf.form.signature != (self._first or leaf).form.signature:
                self._first = None
                self._leaves.clear()
                return None
            self._leaves[span], self._first = leaf, self._first or leaf
            held_bytes, addresses = leaf.held_bytes, sum([runs.elements.nbytes for runs in leaf.flat.arrays])
        self._held_bytes += held_bytes
        self._leaf_bytes = max(self._leaf_bytes, held_bytes)
        self._free_addresses -= addresses
        if len(self._leaves) >= _MOST_ZEROS and addresses > 2 * held_bytes:
            return False
        return self._held_bytes + held_bytes <= self._most_bytes and addresses <= self._free_addresses

    def encode(self, values: dict[Span, Any], stop: int) -> dict[Span, Encoded]:
        """The fewest spans that cover `values`, which it consumes. The task's span ends at `stop`."""
        return {span: self._encode_span(values, span) for span in cover(min(values)[0], max(values)[1], stop)}

    def _encode_span(self, values: dict[Span, Any], span: Span) -> Encoded:
        if not (first := self._first):
            return self._encode(values.pop(span), span)
        spans = [each for each in values if span[0] <= each[0] < span[1]]
        leaves = [self._leaves[each] for each in spans]
        if len(leaves) == 1 and isinstance(leaves[0], FlatValue):
            fused: FusedValue = leaves[0]
        else:
            flats = [first.flat_for(leaf) if isinstance(leaf, Window) else leaf.flat for leaf in leaves]
            fused = FusedValue(flats, spans, first.form.signature)
        fused.form = msgspec.structs.replace(fused.form, leaf_bytes=self._leaf_bytes, joinable=first.form.joinable)
        return fused


def is_worth_holding(value: Any, depth: int = 0) -> bool:
    if type(value) is np.ndarray:
        return value.nbytes >= LEAST_ARRAY_BYTES
    if type(value) is Window:
        return value.nbytes >= LEAST_HELD_WINDOW_BYTES
    parts = itertools.islice(children_of(value), _WIDEST if depth < _DEEPEST else 0)
    return any(is_worth_holding(part, depth + 1) for _, part in parts)
