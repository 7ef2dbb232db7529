"""The copies that submitted jobs keep of their inputs. Blocks with the same content are kept once."""

import contextlib
import mmap
import threading
import weakref
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, pairwise

import numpy as np

from treefold._engine.core.blocks import block_sizes, digest
from treefold._shipping.call.hashers import Hashers
from treefold._shipping.pack.arrays import LARGE_BYTES
from treefold._shipping.pack.buffers import Buffer
from treefold._values.arrays import Array
from treefold._values.forms import ArrayForm

_TURNS = 64


def cut_into_blocks(buffers: Iterable[Buffer]) -> list[Buffer]:
    return [
        buffer[start:stop]
        for buffer in buffers
        for start, stop in pairwise(accumulate(block_sizes(len(buffer)), initial=0))
    ]


def _new_memory(nbytes: int) -> Array:
    """Memory from malloc, in pieces of a block's size, would stay with the caller after the job."""
    if nbytes < LARGE_BYTES:
        return np.empty(nbytes, np.uint8)
    memory = mmap.mmap(-1, nbytes, mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # Some kernels and Pythons lack huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, np.uint8)


class InputCopies:
    def __init__(self, hashers: Hashers) -> None:
        self._hashers = hashers
        self._kept: weakref.WeakValueDictionary[bytes, Array] = weakref.WeakValueDictionary()
        # Otherwise many threads that submit would each hold a spare copy. Ctrl-C could break a semaphore.
        self._turns = [threading.Lock() for _ in range(_TURNS)]

    def keep(self, blocks: Sequence[Buffer]) -> tuple[list[memoryview], bytes]:
        """Read-only copies, which last as long as any job has them, and their digests."""
        kept = list(self._hashers.map(self._keep, blocks))
        return [copy for copy, _ in kept], b"".join(name for _, name in kept)

    def keep_array(self, array: Array) -> Callable[[], Array]:
        """A function that gives the array as it is now."""
        form = ArrayForm.of(array)
        blocks, _ = self.keep(cut_into_blocks([form.bytes_of(array).data]))
        return lambda: form.over(np.concatenate(blocks, out=form.zeros()))

    def _keep(self, block: memoryview) -> tuple[memoryview, bytes]:
        with self._turns[(name := digest(block))[0] % _TURNS]:
            if (copy := self._kept.get(name)) is None:
                copy = _new_memory(len(block))
                copy[:] = np.frombuffer(block, np.uint8)
                # The copy is hashed again, since another thread may be writing to the block.
                copy = self._kept.setdefault(name := digest(copy.data), copy)
        return copy.data.toreadonly(), name
