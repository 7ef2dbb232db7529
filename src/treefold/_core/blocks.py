"""How broadcast inputs are cut up: into blocks, which are named and cached, and chunks, which travel."""

from collections.abc import Iterable

from blake3 import blake3

from .tree import ceil_power_of_two

DIGEST_BYTES = 16
TREES = (0, 1)

BlockKey = tuple[bytes, int]
"""A block's BLAKE3 digest and its size."""


def digest(block: memoryview) -> bytes:
    return blake3(block).digest(DIGEST_BYTES)


def block_sizes(buffer_bytes: int) -> list[int]:
    """At most 128 blocks up to 8 GiB, so that the names stay small and a 1% edit touches under 5%."""
    block = min(max(ceil_power_of_two(-(-buffer_bytes // 128)), 256 << 10), 64 << 20)
    return [min(block, buffer_bytes - start) for start in range(0, buffer_bytes, block)]


def all_block_sizes(buffer_sizes: Iterable[int]) -> list[int]:
    return [size for buffer_bytes in buffer_sizes for size in block_sizes(buffer_bytes)]


def chunk_offsets(block_bytes: int) -> range:
    """Chunk k travels down tree k % 2. That depends on the block alone, so jobs can share a fetch."""
    return range(0, block_bytes, min(max(ceil_power_of_two(block_bytes) // 8, 32 << 10), 1 << 20))
