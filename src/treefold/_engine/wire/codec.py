"""Lossless compression of chunks of numbers. It finds their size and the length of their rows from the bytes alone."""

import numpy as np

from treefold._engine.wire.frames import BadFrame
from treefold._native.kernels import fill_all, pack, plan_packing

LEAST_BYTES = 16 << 10
MOST_SHARE = 0.9  # of a chunk's size; a smaller gain is not worth the processor's time
PLAN_CHUNKS = 16  # making a plan takes about as long as packing 1 MB
WORSE = 1.25
_Plan = tuple[int, int, int, int, int]


class Encoder:
    """For a series of chunks that are mostly alike. Threads may share it, since any plan is right for any chunk."""

    def __init__(self) -> None:
        self._plan: _Plan | None = None
        self._share = 1.0
        """What the plan made of its first chunk."""
        self._chunks_left = 0

    @property
    def is_gaining(self) -> bool:
        """Whether it is likely to encode the next chunk."""
        return self._plan is not None

    def encode(self, chunk: memoryview) -> memoryview | None:
        """Fewer bytes than `chunk`, or None if it should travel as it is."""
        if len(chunk) < LEAST_BYTES:
            return None
        self._chunks_left -= 1
        if self._chunks_left >= 0:
            if (plan := self._plan) is None:
                return None
            encoded = _pack(chunk, plan)
            if encoded and len(encoded) <= WORSE * self._share * len(chunk):  # or it is probably of another array
                return encoded
        plan, estimate = plan_packing(chunk)
        encoded = _pack(chunk, plan) if estimate < MOST_SHARE * len(chunk) else None
        self._plan, self._share = plan if encoded else None, len(encoded or chunk) / len(chunk)
        self._chunks_left = PLAN_CHUNKS - 1  # last, so that no other thread follows a plan that is not yet made
        return encoded


def _pack(chunk: memoryview, plan: _Plan) -> memoryview | None:
    room = np.empty(int(MOST_SHARE * len(chunk)), np.uint8).data
    return room[: pack(chunk, plan, room)] or None


def expected_ratio(sample: memoryview) -> float:
    return max(len(sample) / max(plan_packing(sample)[1], 1), 1.0)


def decode(*pairs: tuple[memoryview, memoryview]) -> None:
    """Each is a chunk as it came, and its place. One that is as long as its place is plain. An error leaves rubbish."""
    if not fill_all([*pairs]):
        raise BadFrame("an encoded chunk is malformed")
