"""Lossless compression of chunks of numbers. It finds their size and the length of their rows from the bytes alone."""

import numpy as np

from .._native.kernels import pack, plan_packing, unpack
from .frames import BadFrame

LEAST_BYTES = 16 << 10
MOST_SHARE = 0.9  # of a chunk's size; a smaller gain is not worth the processor's time
PLAN_CHUNKS = 16  # making a plan takes about as long as packing 1 MB
WORSE = 1.25


class Encoder:
    """For a series of chunks that are mostly alike. Threads may share it, since any plan is right for any chunk."""

    def __init__(self) -> None:
        self._plan: tuple[int, int, int, int, int] | None = None
        self._share = 1.0
        """What the plan made of its first chunk."""
        self._chunks_left = 0

    def encode(self, chunk: memoryview) -> memoryview | None:
        """Fewer bytes than `chunk`, or None if it should travel as it is."""
        if len(chunk) < LEAST_BYTES:
            return None
        self._chunks_left -= 1
        if is_new := self._chunks_left < 0:
            self._chunks_left = PLAN_CHUNKS - 1
            guess, estimate = plan_packing(chunk)
            self._plan = guess if estimate < MOST_SHARE * len(chunk) else None
        if (plan := self._plan) is None:
            return None
        room = np.empty(int(MOST_SHARE * len(chunk)), np.uint8).data
        nbytes = pack(chunk, plan, room)
        share = nbytes / len(chunk) or 1.0
        if is_new:
            self._share, self._plan = share, plan if nbytes else None
        elif not nbytes or share > WORSE * self._share:  # it is probably of another array
            self._chunks_left = 0
            return self.encode(chunk)
        return room[:nbytes] if nbytes else None


def expected_ratio(sample: memoryview) -> float:
    return max(len(sample) / max(plan_packing(sample)[1], 1), 1.0)


def decode(payload: memoryview, out: memoryview) -> None:
    """If it raises, `out` holds rubbish."""
    if not unpack(payload, out):
        raise BadFrame("an encoded chunk is malformed")
