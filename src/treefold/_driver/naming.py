"""Names the blocks of a job's inputs by their content."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

from .._core.blocks import digest
from .._core.messages import JobId, Names
from .._ship.copies import AT_ONCE_BYTES, HASH_THREADS

INSTALMENTS = (1 / 32, 1 / 4)  # each takes about as long to send as one core takes to hash the next


def name_blocks(job: JobId, blocks: list[memoryview]) -> Iterator[Names]:
    """In instalments, so that the first blocks travel while the rest are hashed."""
    if sum(map(len, blocks)) <= AT_ONCE_BYTES:
        yield Names(job, 0, b"".join(map(digest, blocks)))
        return
    with ThreadPoolExecutor(HASH_THREADS, "treefold-hash") as hashers:
        digests, first = hashers.map(digest, blocks), 0
        for stop in sorted({int(share * len(blocks)) + 1 for share in INSTALMENTS} | {len(blocks)}):
            yield Names(job, first, b"".join(islice(digests, stop - first)))
            first = stop
