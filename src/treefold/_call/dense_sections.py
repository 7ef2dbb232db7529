"""Large flat values of sections, which the caller adds as a node would: as they are stored, and over one of them."""

from collections.abc import Callable
from typing import Any

from treefold._call.parts import Held
from treefold._core.tree import Span
from treefold._partials.fused import FusedValue, stored_flat
from treefold._partials.layout import Layout, flags_of, places_of, read_index

LEAST_BYTES = 1 << 20
Decode = Callable[[memoryview, Span], Any]


def signature_of(stored: memoryview) -> bytes:
    """Empty unless it can be added in place. One that has met an overflow cannot: that is reported when it comes."""
    if len(stored) < LEAST_BYTES or stored.readonly:
        return b""
    layout, _ = read_index(stored)
    if not isinstance(layout, Layout) or any(leaf.sparse for leaf in layout.arrays) or flags_of(stored):
        return b""
    places = places_of(layout)
    return bytes(stored[: places.scalars.start]) if len(stored) == places.nbytes else b""


class DenseSection(Held):
    """Nobody else may use its memory, so a checkpoint has none."""

    def __init__(self, stored: memoryview, span: Span, signature: bytes, decode: Decode) -> None:
        self._stored, self._span, self.signature, self._decode = stored, span, signature, decode
        self._value = []
        self._is_written_all_over = False

    def look(self) -> Any:
        self._value = self._value or [self._decode(self._stored, self._span)]
        return self._value[0]

    def plus(self, right: "DenseSection") -> "DenseSection":
        """It uses both up. Where a section's Windows left zeros it has no pages yet, so an earlier sum's are reused."""
        total = right if right._is_written_all_over else self
        operands = [stored_flat(self._stored), stored_flat(right._stored)]
        FusedValue(operands, [self._span, right._span], self.signature).write_into(total._stored)
        total._span, total._value, total._is_written_all_over = (self._span[0], right._span[1]), [], True
        return total


def hold(value: Any) -> Held:
    return value if type(value) is DenseSection else Held(value)
