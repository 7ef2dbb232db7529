"""Tells a job's workers which blocks have passed their hashes, and its node which ones they have asked for.

The store's lock must be held throughout.
"""

from collections import defaultdict
from collections.abc import Callable
from itertools import compress

from treefold._engine.core import ranges
from treefold._engine.core.blocks import all_block_sizes, blocks_of
from treefold._engine.core.messages import Admit
from treefold._engine.node.arena import Arena
from treefold._engine.node.block_store import Block
from treefold._engine.supervision.protocol import ABANDONED, CHECKED, COMING


class Arrivals:
    def __init__(self, admit: Admit, memory: Arena, on_streaming: Callable[[ranges.Ranges], None]) -> None:
        """`on_streaming` is called once only streams are lacking, and then whenever workers have asked for more."""
        self._count, self._on_streaming = len(all_block_sizes(admit.buffer_sizes)), on_streaming
        self.segment = memory.allocate(2 * self._count)
        self.segment.view[:] = bytes(2 * self._count)
        self._states, self._asked = self.segment.view[: self._count], self.segment.view[self._count :]
        self._needed_first = {*range(self._count)}.difference(*blocks_of(admit.buffer_sizes, admit.streamed))
        self._numbers: dict[Block, list[int]] = defaultdict(list)
        """Equal parts of the inputs are one block."""
        self._placed, self._told = 0, b""

    def add(self, blocks: list[Block]) -> None:
        for block in blocks:
            self._numbers[block].append(self._placed)
            self._placed += 1
            self.block_checked(block)

    def block_checked(self, block: Block) -> None:
        for number in self._numbers.pop(block, ()) if block.verified else ():
            self._states[number] = CHECKED
            self._needed_first.discard(number)
        if self._placed == self._count and not self._needed_first and (asked := bytes(self._asked)) != self._told:
            self._told = asked
            self._on_streaming(ranges.union((number, number + 1) for number in compress(range(self._count), asked)))

    def close(self) -> None:
        self._states[:] = bytes(ABANDONED if state == COMING else state for state in self._states)
