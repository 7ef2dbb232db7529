"""The threads that read a caller's blocks. Those of one call serve the next, since starting them takes 3 to 6 ms."""

import queue
from collections.abc import Callable, Generator, Sequence
from typing import TypeVar

from treefold._shipping.pack.buffers import AT_ONCE_BYTES, Buffer, memory_of
from treefold._system.cores import use_own_cores
from treefold._system.threads import Threads
from treefold._system.waiting import Readers

HASH_THREADS = 8
_SMALL_BLOCK_BYTES, _SMALL_BLOCKS_THREADS = 1 << 20, 4  # More threads would only queue for the GIL.
_Result = TypeVar("_Result")


class Hashers:
    def __init__(self) -> None:
        self._many, self._few = (
            Threads(count, "treefold-hash", use_own_cores) for count in (HASH_THREADS, _SMALL_BLOCKS_THREADS)
        )

    def map(self, work: Callable[[memoryview], _Result], blocks: Sequence[Buffer]) -> Generator[_Result, None, None]:
        """In batches that are worth handing to a thread. Once it has ended or been closed, no thread reads them."""
        batches, nbytes = [list[Buffer]()], 0
        for block in blocks:
            if nbytes > AT_ONCE_BYTES:
                batches.append([])
                nbytes = 0
            batches[-1].append(block)
            nbytes += len(block)
        if len(batches) == 1:
            yield from map(work, map(memory_of, blocks))
            return
        threads = self._many if sum(map(len, blocks)) > _SMALL_BLOCK_BYTES * len(blocks) else self._few
        readers = Readers()
        results = [queue.SimpleQueue[list[_Result] | BaseException]() for _ in batches]

        def take(number: int) -> None:
            try:
                with readers.reading():
                    results[number].put([*map(work, map(memory_of, batches[number]))])
            except BaseException as error:
                results[number].put(error)

        try:
            for number in range(len(batches)):
                threads.submit(take, number)  # Ctrl-C is not safe while waiting for a future.
            for each in results:
                if isinstance(result := each.get(), BaseException):
                    raise result
                yield from result
        finally:
            readers.close()
            batches.clear()

    def close(self) -> None:
        for threads in (self._many, self._few):
            threads.shutdown()
