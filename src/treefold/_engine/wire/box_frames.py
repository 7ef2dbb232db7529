"""How the parts of a box travel in a storing round. Zeros are left out, as they are from stripes."""

from collections.abc import Callable, Iterator
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.messages import Peer
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.pool import Pool, Scope
from treefold._engine.wire.protocol import Later, PullRuns, StripeFrame
from treefold._engine.wire.streams import CHUNK_BYTES, resuming
from treefold._engine.wire.stripe_frames import leave_out_zeros, read_body

_Result = TypeVar("_Result")


def send_bytes(channel: Channel, numbers: NDArray[Any]) -> int:
    """Gives how many have travelled."""
    data, sent = numbers.reshape(-1).view(np.uint8).data, 0
    for start in range(0, max(len(data), 1), CHUNK_BYTES):
        chunk = data[start : start + CHUNK_BYTES]
        body = leave_out_zeros(frame := StripeFrame([(0, start, len(chunk))], len(data)), chunk)
        channel.send(frame, body)
        sent += len(body)
    return sent


def receive_bytes(channel: Channel, count: Callable[[int], None] = lambda nbytes: None) -> memoryview:
    data: memoryview | None = None
    at = 0
    while data is None or at < len(data):
        if isinstance(frame := channel.receive(), Later):
            continue
        if not isinstance(frame, StripeFrame) or frame.chunks[0][1] != at:
            raise BadFrame("a part of a box came out of turn")
        data = np.zeros(frame.total, np.uint8).data if data is None else data
        read_body(channel, frame, data[at : (at := at + frame.chunks[0][2])])
        count(channel.body_bytes)
    return data


def exchange(pool: Pool, peer: Peer, patience_s: float, scope: Scope, talk: Callable[[Channel], _Result]) -> _Result:
    """`talk` begins again if its connection is damaged."""
    results = []

    def attempt(channel: Channel) -> Iterator[None]:
        results.append(talk(channel))
        yield

    resuming(pool, peer, patience_s, scope, attempt)
    return results[-1]


def pull_runs(
    pool: Pool, peer: Peer, request: PullRuns, patience_s: float, scope: Scope
) -> tuple[memoryview, memoryview]:
    """Their table and their elements."""

    def talk(channel: Channel) -> tuple[memoryview, memoryview]:
        channel.send(request)
        return receive_bytes(channel), receive_bytes(channel)

    return exchange(pool, peer, patience_s, scope, talk)
