"""Quicker ways than a broadcast: for tiny inputs, and for what has changed since a lone node's last such call."""

import functools

import numpy as np

from treefold._engine.core.blocks import digest
from treefold._engine.core.job.crews import LEAST_SPARED
from treefold._engine.core.messages import Admit
from treefold._shipping.pack.buffers import AT_ONCE_BYTES, Buffer, memory_of

MOST_KINDS = 16
SMALL_BYTES = 128 << 10  # of all that rides with a job; a heartbeat may wait behind it
TINY_BYTES = 16 << 10  # of inputs that each node of a large cluster gets with the job, and so waits for no other
JOINED_SHARE = 1 / 16  # of the inputs, for blocks that have to be copied before they have an address


class Shortcuts:
    def __init__(self) -> None:
        self.has_a_private_node = False
        """Whether the cluster is one node that this process has started, and nobody else has its key."""
        self._earlier = functools.lru_cache(MOST_KINDS)(lambda kind: list[set[bytes]]())
        """The digests of the small blocks of a kind's last call."""

    def offer(self, admit: Admit, blocks: list[Buffer]) -> None:
        """It may replace blocks by their memory, which has to last as long as the job."""
        admit.small_blocks, admit.addresses = {}, []
        if admit.cluster_nodes > LEAST_SPARED and not admit.streamed and sum(admit.buffer_sizes) <= TINY_BYTES:
            admit.small_blocks = {number: bytes(memory_of(block)) for number, block in enumerate(blocks)}
        if admit.cluster_nodes > 1 or admit.streamed:  # Each byte is to leave the driver once.
            return
        sizes = {number: len(block) for number, block in enumerate(blocks)}
        small = {number: memory_of(blocks[number]) for number in _first_within(sizes, SMALL_BYTES)}
        names = {number: digest(memory) for number, memory in small.items()}
        last = (earlier := self._earlier(admit.kind))[:]
        earlier[:] = [{*names.values()}]
        if not last:
            return
        admit.small_blocks = {number: bytes(small[number]) for number in small if names[number] not in last[0]}
        if self.has_a_private_node:
            scattered = {number: sizes[number] for number in sizes if not isinstance(blocks[number], memoryview)}
            for number in _first_within(scattered, max(JOINED_SHARE * sum(sizes.values()), AT_ONCE_BYTES)):
                blocks[number] = memory_of(blocks[number])
            admit.addresses = [np.asarray(it).ctypes.data if isinstance(it, memoryview) else 0 for it in blocks]


def _first_within(sizes: dict[int, int], most_bytes: float) -> list[int]:
    """Each that still fits."""
    chosen = []
    for number, nbytes in sizes.items():
        if nbytes <= most_bytes:
            chosen.append(number)
            most_bytes -= nbytes
    return chosen
