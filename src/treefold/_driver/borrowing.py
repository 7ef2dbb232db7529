"""Copies a piece straight out of the memory of a node that this process started, which is ten times a socket's speed.

The node lends the piece until it is told that the copy is done. Only its answer to that proves the bytes good.
"""

import contextlib
import mmap
import os
from collections.abc import Callable, Iterator

import numpy as np

from .._values.stripes import Stripes
from .._wire.channel import Channel
from .._wire.frames import BadFrame
from .._wire.pool import Scope, in_background
from .._wire.protocol import Done, Later, Lent, PullPiece

LEAST_BYTES = 256 << 10  # less is as quick through the socket
SLICE_BYTES = 4 << 20
HUGE_PAGE_BYTES = 2 << 20
MOST_THREADS = 12  # more only wait for the memory


@contextlib.contextmanager
def borrow(channel: Channel, request: PullPiece, scope: Scope) -> Iterator["Loan"]:
    """What the block has copied may be used only if no exception comes out of it."""
    channel.send(request)
    while isinstance(lent := channel.receive(), Later):
        pass
    if not isinstance(lent, Lent):
        raise BadFrame("the node does not lend that piece")
    with open(lent.path, "rb", buffering=0) as file:
        if os.fstat(file.fileno()).st_ino != lent.inode:
            raise FileNotFoundError(f"{lent.path} is another file here than in the node")
        yield Loan(file.fileno(), lent.offset, lent.nbytes, scope)
    channel.send(Done())
    if not isinstance(channel.receive(), Done):
        raise BadFrame("the node did not end its loan")


class Loan:
    def __init__(self, fd: int, offset: int, nbytes: int, scope: Scope) -> None:
        self._fd, self._offset, self.nbytes, self._scope = fd, offset, nbytes, scope

    def copy(self) -> memoryview:
        """As it is stored. Reading spares us the page tables of a mapping, which cost as much as the copy."""
        out = _zeros(self.nbytes)

        def read(number: int) -> None:
            start = number * SLICE_BYTES
            target = out[start : start + SLICE_BYTES]
            if os.preadv(self._fd, [target], self._offset + start) != len(target):
                raise OSError("the node's file is shorter than it said")

        self._share_out(read, -(-self.nbytes // SLICE_BYTES))
        return out

    def copy_densely(self, dense_bytes: int) -> memoryview:
        """What no Window touches stays untouched here too."""
        stored = mmap.mmap(self._fd, self.nbytes, prot=mmap.PROT_READ, offset=self._offset)
        stripes, out = Stripes(memoryview(stored), SLICE_BYTES), np.asarray(_zeros(dense_bytes))

        def read(number: int) -> None:
            if chunk := stripes.read(number):
                out[slice(*stripes.bounds[number])] = np.asarray(chunk)

        self._share_out(read, len(stripes.bounds))
        return out.data

    def _share_out(self, work: Callable[[int], None], count: int) -> None:
        numbers, errors = iter(range(count)), []

        def take_turns() -> None:
            try:
                for number in numbers:
                    self._scope.check()
                    work(number)
            except BaseException as error:
                errors.append(error)

        threads = []
        with contextlib.suppress(RuntimeError):  # the system allows no more
            for _ in range(min(count // 2, MOST_THREADS, len(os.sched_getaffinity(0))) - 1):
                threads.append(in_background(take_turns))
        take_turns()
        for thread in threads:
            thread.join()
        if errors:
            raise errors.pop()


def _zeros(nbytes: int) -> memoryview:
    """numpy asks for huge pages. Two threads that met in one would each clear one."""
    if nbytes <= SLICE_BYTES:
        return np.zeros(nbytes, np.uint8).data
    spacious = np.zeros(nbytes + HUGE_PAGE_BYTES, np.uint8)
    start = -spacious.ctypes.data % HUGE_PAGE_BYTES
    return spacious[start : start + nbytes].data
