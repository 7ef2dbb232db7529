"""Cuts a job's inputs into blocks and names each by its content."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, islice

from blake3 import blake3

from .._core.blocks import DIGEST_BYTES, block_sizes
from .._core.messages import JobId, Names

HASH_THREADS = 8
AT_ONCE_BYTES = 4 << 20
INSTALMENTS = (1 / 32, 1 / 4)  # each takes about as long to send as one core takes to hash the next


def cut_into_blocks(buffers: list[memoryview]) -> list[memoryview]:
    return [
        buffer[end - size : end]
        for buffer in buffers
        for size, end in zip(block_sizes(len(buffer)), accumulate(block_sizes(len(buffer))), strict=True)
    ]


def name_blocks(job: JobId, blocks: list[memoryview]) -> Iterator[Names]:
    """In instalments, so that the first blocks travel while the rest are hashed."""
    if sum(map(len, blocks)) <= AT_ONCE_BYTES:
        yield Names(job, 0, b"".join(map(_digest, blocks)))
        return
    with ThreadPoolExecutor(HASH_THREADS, "treefold-hash") as hashers:
        digests, first = hashers.map(_digest, blocks), 0
        for stop in sorted({int(share * len(blocks)) + 1 for share in INSTALMENTS} | {len(blocks)}):
            yield Names(job, first, b"".join(islice(digests, stop - first)))
            first = stop


def _digest(block: memoryview) -> bytes:
    return blake3(block).digest(DIGEST_BYTES)
