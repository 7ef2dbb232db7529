"""Large flat values of sections, which the caller adds as a node would: as they are stored, and over one of them."""

import contextlib
import mmap
import os
from collections.abc import Callable
from typing import Any

from treefold._engine.core.tree import Span
from treefold._engine.partials.fused import FusedValue, stored_flat
from treefold._engine.partials.layout import Layout, flags_of, places_of, read_index
from treefold._shipping.call.parts import Held
from treefold._system.disk_files import temporary_file
from treefold._system.file_stamps import is_in_memory

LEAST_BYTES = 1 << 20
_DISK_SHARE = 1 / 8  # of the free space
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
        self._is_written_all_over = self._is_set_aside = False

    def look(self) -> Any:
        self._value = self._value or [self._decode(self._stored, self._span)]
        return self._value[0]

    def set_aside(self) -> None:
        """It stays in memory unless the disk has ample room."""
        if not (self._is_set_aside or self._value):
            with contextlib.suppress(OSError), temporary_file() as file:
                disk = os.fstatvfs(fd := file.fileno())
                if len(self._stored) < disk.f_bavail * disk.f_frsize * _DISK_SHARE and not is_in_memory(os.fstat(fd)):
                    file.write(self._stored)
                    file.flush()
                    os.fdatasync(fd)  # A write that failed later would lose it.
                    self._stored = memoryview(mmap.mmap(fd, 0, access=mmap.ACCESS_COPY))
                    self._is_set_aside, self._is_written_all_over = True, False

    def plus(self, right: "DenseSection") -> "DenseSection":
        """It uses both up. Where a section's Windows left zeros it has no pages yet, so an earlier sum's are reused."""
        total = right if right._is_written_all_over or self._is_set_aside else self
        total._is_set_aside = False
        operands = [stored_flat(self._stored), stored_flat(right._stored)]
        FusedValue(operands, [self._span, right._span], self.signature).write_into(total._stored)
        total._span, total._value, total._is_written_all_over = (self._span[0], right._span[1]), [], True
        return total


def hold(value: Any) -> Held:
    return value if type(value) is DenseSection else Held(value)
