"""The blocks of broadcast inputs that a node holds, whole or in part, for all its jobs."""

import os
import threading
from concurrent.futures import Executor
from typing import Protocol

from .._core.blocks import BlockKey, chunk_offsets, digest
from .._libc import prefault
from .arena import Segment, Storage


class Block:
    def __init__(self, key: BlockKey, segment: Segment) -> None:
        self.key, self.segment = key, segment
        self.offsets = chunk_offsets(key[1])
        self.missing = set(self.offsets)
        self.claimed: set[int] = set()
        """Asked for, by whichever job."""
        self.verified = False
        self.disputed = False
        """It came with the wrong bytes. Any job's source may have sent those, so each job now asks its own driver."""

    def matches(self, data: memoryview) -> bool:
        return digest(data) == self.key[0]

    def tree_of(self, offset: int) -> int:
        return self.offsets.index(offset) % 2

    def chunk(self, offset: int) -> memoryview:
        return self.segment.view[offset : offset + self.offsets.step]


class Listener(Protocol):
    def block_checked(self, block: Block) -> None:
        """Called with the store's lock held."""


class BlockStore:
    def __init__(self, memory: int, chores: Executor) -> None:
        self._chores = chores
        self._storage = Storage(memory, chores, for_values=False)
        self.read_only_fds = [os.open(f"/proc/self/fd/{fd}", os.O_RDONLY) for fd in self._storage.fds]
        self.changed = threading.Condition()
        """Guards every block, and the fetches' own state."""
        self.listeners: set[Listener] = set()
        self._blocks: dict[BlockKey, Block] = {}

    def get(self, keys: list[BlockKey]) -> list[Block]:
        new = {
            key: Block(key, self._storage.memory.allocate(key[1]))
            for key in dict.fromkeys(keys)
            if key not in self._blocks
        }
        self._blocks.update(new)
        if any(len(block.offsets) > 1 for block in new.values()):
            self._chores.submit(prefault, *(block.segment.view for block in new.values()))  # ahead of the receivers
        return [self._blocks[key] for key in keys]

    def held(self, keys: list[BlockKey]) -> list[Block]:
        return [self._blocks[key] for key in keys if key in self._blocks]

    def evict(self, keys: list[BlockKey]) -> None:
        for key in keys:
            self._blocks.pop(key, None)  # there may have been no room for it

    def arrived(self, block: Block, offset: int, segment: Segment) -> None:
        """A claimed chunk has been written to `segment`. It can be forwarded at once."""
        with self.changed:
            if segment is not block.segment:  # spilled meanwhile
                block.chunk(offset)[:] = segment.view[offset : offset + block.offsets.step]
            block.claimed.remove(offset)
            block.missing.remove(offset)
            complete = not block.missing
            self.changed.notify_all()
        if complete:
            # The link is checked already. This catches a caller that changed its array after it was hashed.
            self._checked(block, block.matches(block.segment.view))

    def mend(self, block: Block, right: memoryview) -> None:
        with self.changed:
            if block.disputed:
                block.segment.view[:] = right
                self._checked(block, True)

    def spill(self, block: Block) -> None:
        was_verified = block.verified
        copy = self._storage.copy_to_disk(block.segment)
        with self.changed:
            old, block.segment = block.segment, copy
            if not was_verified:  # chunks may have come during the copy
                copy.view[:] = old.view

    def _checked(self, block: Block, intact: bool) -> None:
        with self.changed:
            block.verified, block.disputed = intact, not intact
            for listener in list(self.listeners):
                listener.block_checked(block)
            self.changed.notify_all()
