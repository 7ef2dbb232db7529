"""The blocks of broadcast inputs that a node holds, whole or in part, for all its jobs."""

import os
import threading
from concurrent.futures import Executor
from typing import Protocol

from blake3 import blake3

from .._core.blocks import DIGEST_BYTES, BlockKey, chunk_offsets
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

    def tree_of(self, offset: int) -> int:
        return self.offsets.index(offset) % 2

    def chunk(self, offset: int) -> memoryview:
        return self.segment.view[offset : offset + self.offsets.step]


class Listener(Protocol):
    def block_checked(self, block: Block) -> None:
        """Called with the store's lock held."""


class BlockStore:
    def __init__(self, chores: Executor) -> None:
        self._chores = chores
        self._storage = Storage(0, chores, pooled=False)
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
        if large := [block.segment.view for block in new.values() if len(block.offsets) > 1]:
            self._chores.submit(_prefault_all, large)  # ahead of the threads that receive
        return [self._blocks[key] for key in keys]

    def evict(self, keys: list[BlockKey]) -> None:
        for key in keys:
            del self._blocks[key]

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
            self._verify(block)

    def spill(self, block: Block) -> None:
        missing_before = set(block.missing)
        copy = self._storage.copy_to_disk(block.segment)
        with self.changed:
            old, block.segment = block.segment, copy
            if missing_before or not block.verified:  # chunks may have come during the copy
                copy.view[:] = old.view

    def _verify(self, block: Block) -> None:
        """The link is checked already. This catches a caller that changed its array after it was hashed."""
        intact = blake3(block.segment.view).digest(DIGEST_BYTES) == block.key[0]
        with self.changed:
            block.verified = intact
            if not intact:
                block.missing = set(block.offsets)
            for listener in list(self.listeners):
                listener.block_checked(block)
            self.changed.notify_all()


def _prefault_all(views: list[memoryview]) -> None:
    views.reverse()
    while views:
        prefault(views.pop())
