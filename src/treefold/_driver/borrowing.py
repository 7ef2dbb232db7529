"""Copies a piece straight out of the memory of a node that this process started, at many times a socket's speed.

The node lends the piece until it is told that the copy is done. Only its answer to that proves the bytes good.
"""

import contextlib
import mmap
import os
from collections.abc import Callable, Iterator

import numpy as np

from .._core.joining import padded
from .._values.sides import stored_sides
from .._values.stripes import Stripes
from .._wire.channel import Channel
from .._wire.frames import BadFrame
from .._wire.pool import Scope, in_background
from .._wire.protocol import Done, Later, Lent, PullPiece

LEAST_BYTES = 256 << 10  # less is as quick through the socket
SLICE_BYTES = 4 << 20
MOST_THREADS = 12  # more only wait for the memory

Part = bytes | tuple[int, int, int]
"""Itself, or a descriptor, an offset and a size."""


@contextlib.contextmanager
def borrow(channel: Channel, request: PullPiece, scope: Scope) -> Iterator["Loan"]:
    """What the block has copied may be used only if no exception comes out of it."""
    channel.send(request)
    parts: list[Part] = []
    fds: dict[int, int] = {}
    with contextlib.ExitStack() as files:
        while not isinstance(lent := channel.receive(), Done):
            if isinstance(lent, Later):
                continue
            if not isinstance(lent, Lent):
                raise BadFrame(f"{type(lent).__name__} came in answer to a request for a loan")
            for number in lent.files.keys() - fds.keys():
                path, inode = lent.files[number]
                fds[number] = files.enter_context(open(path, "rb", buffering=0)).fileno()
                if os.fstat(fds[number]).st_ino != inode:
                    raise FileNotFoundError(f"{path} is another file here than in the node")
            parts += [part if isinstance(part, bytes) else (fds[part[0]], part[1], part[2]) for part in lent.parts]
            nbytes = lent.nbytes
        yield Loan(parts, nbytes, scope)
    channel.send(Done())
    if not isinstance(channel.receive(), Done):
        raise BadFrame("the node did not end its loan")


class Loan:
    def __init__(self, parts: list[Part], nbytes: int, scope: Scope) -> None:
        self._parts, self.nbytes, self._scope = parts, nbytes, scope

    def copy(self, out: memoryview) -> memoryview:
        """As it is stored. Reading spares us the page tables of a mapping, which cost as much as the copy."""
        # Two threads that met in a new huge page would each clear one, so slices begin where pages do.
        slices: dict[int, list[tuple[int, list[memoryview], int]]] = {}
        position, address = 0, np.asarray(out).ctypes.data
        for part in self._parts:
            if isinstance(part, bytes):
                out[position : position + len(part)] = part
                position += padded(len(part))
                continue
            (fd, offset, nbytes), start = part, position
            while start < position + nbytes:
                number = (address + start) // SLICE_BYTES
                stop = min((number + 1) * SLICE_BYTES - address, position + nbytes)
                slices.setdefault(number, []).append((fd, [out[start:stop]], offset + start - position))
                start = stop
            position += padded(nbytes)
        reads = list(slices.values())

        def read(number: int) -> None:
            for fd, targets, offset in reads[number]:
                if os.preadv(fd, targets, offset) != len(targets[0]):
                    raise OSError("the node's file is shorter than it said")

        self._share_out(read, len(reads))
        return out

    def copy_densely(self, out: memoryview, side_bytes: int) -> memoryview:
        """`out` is zero, and stays untouched where no Window is."""
        (part,) = self._parts
        stored = part if isinstance(part, bytes) else mmap.mmap(part[0], part[2], prot=mmap.PROT_READ, offset=part[1])
        stripes, target = Stripes(memoryview(stored), SLICE_BYTES), np.asarray(out)

        def read(number: int) -> None:
            if chunk := stripes.read(number):
                target[slice(*stripes.bounds[number])] = np.asarray(chunk)

        self._share_out(read, len(stripes.bounds))
        if len(sides := stored_sides(memoryview(stored))) != side_bytes:
            raise BadFrame("a piece has another size than was planned for")
        target[len(target) - side_bytes :] = np.asarray(sides)
        return out

    def _share_out(self, work: Callable[[int], None], count: int) -> None:
        share_out(work, count, min(count // 2, MOST_THREADS, len(os.sched_getaffinity(0))), self._scope)


def share_out(work: Callable[[int], None], count: int, most_threads: int, scope: Scope) -> None:
    """Call `work` with each number below `count`. The first exception is raised once all threads have ended."""
    numbers = iter(range(count))
    errors: list[BaseException] = []

    def take_turns() -> None:
        try:
            while not errors and (number := next(numbers, None)) is not None:
                scope.check()
                work(number)
        except BaseException as error:
            errors.append(error)

    threads = []
    with contextlib.suppress(RuntimeError):  # the system allows no more
        for _ in range(most_threads - 1):
            threads.append(in_background(take_turns))
    take_turns()
    for thread in threads:
        thread.join()
    try:
        if errors:
            raise errors[0]
    finally:
        errors.clear()  # or a cycle would keep the buffer
