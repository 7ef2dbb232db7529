"""The blocks of broadcast inputs that a node holds, whole or in part, for all its jobs."""

import os
import threading
from collections.abc import Container
from concurrent.futures import Executor
from typing import Protocol

import numpy as np

from treefold._engine.core.blocks import UNIT_BYTES, BlockKey, digest, half
from treefold._engine.core.messages import DriverId
from treefold._engine.node.arena import Segment, Storage, disk_chores
from treefold._engine.node.pages_ahead import PagesAhead, Stretch
from treefold._engine.node.relayed import Relayed
from treefold._engine.node.set_aside import SetAside
from treefold._engine.node.shifted import RecentBuffers, Source, pieces_of
from treefold._engine.node.spare_cores import SpareCores
from treefold._system.threads import unawaited

LEAST_EXPECTED_BYTES = 1 << 30  # the pages of less add under 0.2 s to a broadcast


def units(start: int, stop: int) -> int:
    """A bit for each unit of a block that these bytes touch."""
    return (1 << -(-stop // UNIT_BYTES)) - (1 << start // UNIT_BYTES)


class Block:
    def __init__(self, key: BlockKey, segment: Segment, stretches: list[Stretch]) -> None:
        self.key, self.segment, self._stretches = key, segment, stretches
        self.missing = units(0, key[1])
        self.claimed = 0
        """The units that have been asked for, by whichever job."""
        self.verified = False
        self.disputed = False
        """It came with the wrong bytes. Any job's source may have sent those, so each job now asks its own driver."""
        self.waiters: dict[threading.Lock, int] = {}
        """Each is released when those units are here."""

    @property
    def missing_bytes(self) -> int:
        beyond_the_end = -self.key[1] % UNIT_BYTES * (self.missing >> (self.key[1] - 1) // UNIT_BYTES)
        return self.missing.bit_count() * UNIT_BYTES - beyond_the_end

    def has(self, wanted: int) -> bool:
        return not (self.missing & wanted or self.disputed)

    def matches(self, data: memoryview) -> bool:
        return digest(data) == self.key[0]

    def tree_of(self, offset: int) -> int:
        return int(offset in half(self.key[1], 1))

    def writable(self) -> Segment:
        for stretch in self._stretches:
            stretch.use()
        return self.segment

    def wake_waiters(self) -> None:
        for waiter in [waiter for waiter, wanted in self.waiters.items() if self.has(wanted)]:
            del self.waiters[waiter]
            waiter.release()


class BlockObserver(Protocol):
    def block_checked(self, block: Block) -> None:
        """Called with the store's lock held."""


class BlockStore:
    def __init__(self, memory: int, chores: Executor) -> None:
        self._storage = Storage(memory, chores, for_values=False)
        self._pages = PagesAhead(self._storage, chores, self._trim_unwritten)
        self._chores, self._spare_bytes = chores, 0
        self.read_only_fds = [os.open(f"/proc/self/fd/{fd}", os.O_RDONLY) for fd in self._storage.fds]
        self.changed = threading.Condition()
        """Guards every block, `relayed`, and the fetches' own state."""
        self.listeners: set[BlockObserver] = set()
        self.relayed = Relayed()
        self.recent = RecentBuffers()
        self.set_aside = SetAside(memory, disk_chores())
        self.spare_cores = SpareCores()
        self.link_rate = 0.0
        """The fastest that any job's chunks have come, in bytes a second on the wire."""
        self._blocks: dict[BlockKey, Block] = {}
        self._new: dict[BlockKey, None] = {}
        """Those of them that have come since the node last had no job."""

    def get(self, keys: list[BlockKey]) -> list[Block]:
        for key in keys:
            if segment := self.set_aside.take_unwritten(key):
                block = self._blocks[key] = Block(key, segment, [])
                block.missing, block.verified = 0, True
        new = {key: self._storage.memory.allocate(key[1]) for key in dict.fromkeys(keys) if key not in self._blocks}
        is_large = any(size > UNIT_BYTES for _, size in new)
        fresh = {key: segment for key, segment in new.items() if segment.is_fresh and is_large}
        needs = dict(zip(fresh, self._pages.begin(list(fresh.values())), strict=True))
        for key, segment in new.items():
            self._blocks[key], self._new[key] = Block(key, segment, needs.get(key, [])), None
        return [self._blocks[key] for key in keys]

    def held(self, keys: list[BlockKey]) -> list[Block]:
        return [self._blocks[key] for key in keys if key in self._blocks]

    def evict(self, keys: list[BlockKey], busy: Container[DriverId]) -> None:
        for key in keys:
            if segment := self._intact_in_memory(key):
                self.set_aside.evicted(key, segment, busy)
            self._blocks.pop(key, None)  # there may have been no room for it
            self._new.pop(key, None)
        self.set_aside.write_ahead(self._intact_in_memory)

    def _intact_in_memory(self, key: BlockKey) -> Segment | None:
        block = self._blocks.get(key)
        return block.segment if block and block.verified and not block.segment.on_disk else None

    def trim(self, free_bytes: int, coming_bytes: int) -> None:
        """Evicted blocks keep their pages in free memory: on their way to the disk, or for the next model."""
        self._spare_bytes = free_bytes + coming_bytes
        self._storage.memory.trim(self._spare_bytes - self._trim_unwritten())
        if self._new and not self.listeners:
            self._expect_another_model()

    def _expect_another_model(self) -> None:
        """An inversion's first calls have no old model's pages to take. So an idle node makes some."""
        sizes, self._new = [key[1] for key in self._new if self._intact_in_memory(key)], {}
        if sum(sizes) >= LEAST_EXPECTED_BYTES:
            unawaited(self._chores.submit(self._storage.memory.stock, sizes, lambda: not self.listeners))

    def _trim_unwritten(self) -> int:
        """The inputs that evict a block may leave no memory free, but they take a while to fill their own room."""
        return self.set_aside.trim(self._spare_bytes + self._pages.unmade_bytes)

    def wait_for(self, block: Block, wanted: int, timeout_s: float) -> bool:
        """Only these units wake the thread. Waking every sender for every chunk would keep the GIL busy."""
        with self.changed:
            if block.has(wanted) or timeout_s <= 0:
                return block.has(wanted)
            waiter = threading.Lock()
            waiter.acquire()
            block.waiters[waiter] = wanted
        if waiter.acquire(timeout=timeout_s):
            return True
        with self.changed:
            return block.waiters.pop(waiter, None) is None

    def arrived(self, block: Block, start: int, stop: int, segment: Segment) -> bool:
        """A claimed chunk has been written to `segment`, and can be forwarded. True if the block is now due a check."""
        with self.changed:
            if segment is not block.segment:  # spilled meanwhile
                block.segment.view[start:stop] = segment.view[start:stop]
            block.claimed &= (others := ~units(start, stop))
            block.missing &= others
            complete = not block.missing
            block.wake_waiters()
            self.changed.notify_all()
        return complete

    def restore(self, block: Block) -> bool:
        """Whether a claimed block had been set aside, and has come back intact."""
        if data := self.set_aside.read(block.key):
            np.copyto(np.asarray((segment := block.writable()).view), np.frombuffer(data, np.uint8))
            self.arrived(block, 0, block.key[1], segment)
            self.check(block)
        return bool(data)

    def make_from(self, source: Source, block: Block, start: int) -> bool:
        """Whether a claimed block, which lies at `start` in its buffer, turned out to be those bytes of the source."""
        pieces = pieces_of(source, start, start + block.key[1])
        with self.changed:
            held = [each.segment for key, _, _ in pieces if (each := self._blocks.get(key)) and each.verified]
        if not pieces or len(held) < len(pieces):
            return False
        out = np.asarray((segment := block.writable()).view)
        out[: pieces[0][2].start] = 0
        for earlier, (_, taken, place) in zip(held, pieces, strict=True):
            out[place] = np.asarray(earlier.view)[taken]
        if is_it := block.matches(segment.view):
            self.arrived(block, 0, block.key[1], segment)
            self.check(block)
        return is_it

    def check(self, *blocks: Block) -> None:
        """The link is checked already. This catches a caller that changed its array after it was hashed."""
        verdicts = [block.matches(block.segment.view) for block in blocks]
        with self.changed:
            for block, intact in zip(blocks, verdicts, strict=True):
                self._checked(block, intact)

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
            if copy.on_disk and not was_verified:  # chunks may have come during the copy
                copy.view[:] = old.view
                copy.on_disk.expect(block.key[0])

    def _checked(self, block: Block, intact: bool) -> None:
        with self.changed:
            if block.disputed or not intact:
                self.relayed.clear()
            block.verified, block.disputed = intact, not intact
            block.wake_waiters()
            for listener in list(self.listeners):
                listener.block_checked(block)
            self.changed.notify_all()
