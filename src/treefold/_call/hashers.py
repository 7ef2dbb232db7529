"""The threads that read a caller's blocks. They last as long as its cluster, since starting them takes 3 to 6 ms."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from typing import TypeVar

from treefold._cores import use_own_cores
from treefold._pack.buffers import AT_ONCE_BYTES, Buffer, memory_of

HASH_THREADS = 8
_SMALL_BLOCK_BYTES, _SMALL_BLOCKS_THREADS = 1 << 20, 4  # More threads would only queue for the GIL.
_Result = TypeVar("_Result")


class Hashers:
    def __init__(self) -> None:
        self._many, self._few = (
            ThreadPoolExecutor(count, "treefold-hash", use_own_cores) for count in (HASH_THREADS, _SMALL_BLOCKS_THREADS)
        )

    def map(self, work: Callable[[memoryview], _Result], blocks: Sequence[Buffer]) -> Iterator[_Result]:
        """In batches that are worth handing to a thread."""
        batches, nbytes = [list[Buffer]()], 0
        for block in blocks:
            if nbytes > AT_ONCE_BYTES:
                batches.append([])
                nbytes = 0
            batches[-1].append(block)
            nbytes += len(block)
        if len(batches) == 1:
            return map(work, map(memory_of, blocks))
        threads = self._many if sum(map(len, blocks)) > _SMALL_BLOCK_BYTES * len(blocks) else self._few
        return chain.from_iterable(threads.map(lambda batch: [*map(work, map(memory_of, batch))], batches))

    def close(self) -> None:
        for threads in (self._many, self._few):
            threads.shutdown(wait=False)
