"""Fills the blocks that need no broadcast: those that came with their job, and those in a local caller's memory.

A block is checked against its digest like any other. One that cannot be had in these ways is left to the broadcast.
"""

import os
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from treefold._engine.core.messages import Admit, Traffic
from treefold._engine.node.arena import Segment
from treefold._engine.node.block_store import Block, BlockStore, units
from treefold._engine.wire.pool import Scope
from treefold._system.environment import LOCAL_NODE, VARIABLES_AT_START, private_to
from treefold._system.libc import read_process

BATCH_BYTES = 2 << 20  # for each turn of a thread


@dataclass(eq=False)
class _Instalment:
    blocks: list[Block]
    pass_on: Callable[[list[Block]], None]
    batches_left: int = 0
    filled_bytes: int = 0


class AtHand:
    def __init__(
        self,
        admit: Admit,
        store: BlockStore,
        scope: Scope,
        traffic: Traffic,
        start: Callable[..., None],
    ) -> None:
        self._small, self._addresses, self._caller = admit.small_blocks, admit.addresses, os.getppid()
        # Only the process that has started such a node has its key. So no caller can have another's memory read.
        if VARIABLES_AT_START.get(LOCAL_NODE.encode()) != private_to(self._caller).encode():
            self._addresses = []
        self._store, self._scope, self._traffic, self._start = store, scope, traffic, start
        self._instalments = deque[_Instalment]()
        self._count = 0

    def add(self, blocks: list[Block], pass_on: Callable[[list[Block]], None]) -> None:
        """Call it with the store's lock. So is `pass_on` called, with each instalment in turn, once it is filled."""
        self._instalments.append(instalment := _Instalment(blocks, pass_on))
        batches: dict[int, list[tuple[Block, int]]] = {}
        borrowed_bytes = 0
        for number, block in enumerate(blocks, self._count):
            if block.claimed or block.missing != units(0, nbytes := block.key[1]):
                continue
            if len(small := self._small.get(number, b"")) == nbytes:
                (segment := block.writable()).view[:] = small
                self._filled(instalment, block, segment)
            elif number < len(self._addresses) and self._addresses[number]:
                block.claimed = block.missing
                batches.setdefault(borrowed_bytes // BATCH_BYTES, []).append((block, self._addresses[number]))
                borrowed_bytes += nbytes
        self._count += len(blocks)
        instalment.batches_left = len(batches)
        for batch in batches.values():
            self._store.spare_cores.threads.submit(self._borrow, instalment, batch)
        self._pass_on()

    def _borrow(self, instalment: _Instalment, batch: list[tuple[Block, int]]) -> None:
        try:
            try:
                for block, address in batch:
                    segment = block.writable()
                    if not self._scope.cancelled.is_set() and read_process(self._caller, address, segment.view):
                        self._filled(instalment, block, segment)
            finally:
                with self._store.changed:
                    for block, _ in batch:  # One that is filled is never claimed again.
                        block.claimed = 0
                    instalment.batches_left -= 1
                    self._store.changed.notify_all()
                    self._pass_on()
        except BaseException as error:
            self._start(_raise, error)  # in a thread that the job owns

    def _filled(self, instalment: _Instalment, block: Block, segment: Segment) -> None:
        self._store.arrived(block, 0, nbytes := block.key[1], segment)
        self._store.check(block)
        with self._store.changed:
            self._traffic.trees[0].count(nbytes, nbytes)
            self._traffic.model_at_hand += nbytes
            instalment.filled_bytes += nbytes

    def _pass_on(self) -> None:
        while self._instalments and not self._instalments[0].batches_left:
            instalment = self._instalments.popleft()
            if not self._scope.cancelled.is_set():
                instalment.pass_on(instalment.blocks)
                self._traffic.model_cached -= instalment.filled_bytes  # The broadcast has taken them for that.


def _raise(error: BaseException) -> None:
    raise error
