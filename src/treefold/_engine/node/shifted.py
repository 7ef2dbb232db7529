"""Makes an array's blocks from those of an equal one at another address, so that they need not be fetched.

A buffer has as many zeros before its array as the array lay past an aligned address. So two such buffers differ in
their size by the shift between them. That only suggests what to try, and a block's digest decides.
"""

from collections import defaultdict, deque

from treefold._engine.core.blocks import BlockKey
from treefold._values.arrays import ALIGNMENT

_REMEMBERED = 8

Source = tuple[list[BlockKey], int]
"""An earlier buffer's blocks, and how much further on its bytes lie in the new one."""


class RecentBuffers:
    """By their number in their jobs."""

    def __init__(self) -> None:
        self._keys = defaultdict[int, deque[tuple[list[BlockKey], list[bytes]]]](lambda: deque(maxlen=_REMEMBERED))

    def note(self, number: int, keys: list[BlockKey], samples: list[bytes]) -> None:
        if (keys, samples) in (known := self._keys[number]):
            known.remove((keys, samples))
        known.appendleft((keys, samples))

    def sources_for(self, number: int, nbytes: int, samples: list[bytes]) -> list[Source]:
        """None whose samples all differ. A block is not fetched while it is tried, so a miss holds up the trees."""
        alike = (keys for keys, its in self._keys.get(number, ()) if not (samples and its) or {*its} & {*samples})
        sources = ((keys, nbytes - sum(size for _, size in keys)) for keys in alike)
        return [(keys, shift) for keys, shift in sources if 0 < abs(shift) < ALIGNMENT]


def pieces_of(source: Source, start: int, stop: int) -> list[tuple[BlockKey, slice, slice]]:
    """For those bytes of the new buffer: each earlier block, what to take of it, and where among them that goes."""
    (keys, at), pieces = source, []
    for key in keys:
        if (low := max(at, start)) < (high := min(at + key[1], stop)):
            pieces.append((key, slice(low - at, high - at), slice(low - start, high - start)))
        at += key[1]
    return pieces
