"""How a striped round's chunks travel. All flows between two participants share a stream, or one for each lane.

A frame holds whatever chunks were ready, so a further flow costs no connection, thread or system call.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import NamedTuple

import msgspec
import numpy as np

from treefold._engine.core.messages import Flow, NodeId, Peer
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.pool import Pool, Scope
from treefold._engine.wire.protocol import Done, Later, PullStripes, Ready, StripeFrame
from treefold._engine.wire.streams import new_buffer, resuming

ALIGNMENT = 64
ZERO_BLOCK = np.dtype("V256")
"""Zeros are left out in blocks of this size."""
SAMPLES, LEAST_ZEROS = 128, 1 / 8


class Stream(NamedTuple):
    peer: Peer
    lane: int
    lanes: int
    flows: list[Flow]

    def numbers(self, flow: Flow, period: int, chunks: set[int]) -> list[int]:
        """Those of a flow's chunks that travel in this lane."""
        return sorted(number for number in chunks if flow.phases >> number % period & 1)[self.lane :: self.lanes]

    @property
    def phases(self) -> float:
        """How many it carries, over all its flows."""
        return sum(flow.phases.bit_count() for flow in self.flows) / self.lanes


def streams_of(flows: list[Flow]) -> list[Stream]:
    by_peer: dict[NodeId, list[Flow]] = defaultdict(list)
    for flow in flows:
        by_peer[flow.peer.id].append(flow)
    lanes = {peer: max(flow.lanes for flow in its) for peer, its in by_peer.items()}
    return [Stream(its[0].peer, lane, lanes[peer], its) for peer, its in by_peer.items() for lane in range(lanes[peer])]


def padded(nbytes: int) -> int:
    return nbytes + -nbytes % ALIGNMENT


def body_bytes(frame: StripeFrame) -> int:
    """Every chunk but the last is padded, so that all are aligned."""
    sizes = [nbytes for _, _, nbytes in frame.chunks if nbytes]
    return sum(map(padded, sizes[:-1])) + sum(sizes[-1:])


def chunks_in(frame: StripeFrame, body: memoryview) -> Iterator[tuple[int, int, memoryview | None]]:
    """Each one's flow, number and bytes, or None if it is all zeros."""
    at = 0
    for flow, number, nbytes in frame.chunks:
        yield flow, number, body[at : at + nbytes] if nbytes else None
        at += padded(nbytes)


def leave_out_zeros(frame: StripeFrame, body: memoryview) -> memoryview:
    """What travels for `body`. A Window fills only a part of most chunks that it touches."""
    count = len(body) // ZERO_BLOCK.itemsize
    words = np.frombuffer(body, np.uint64, count * ZERO_BLOCK.itemsize // 8).reshape(count, ZERO_BLOCK.itemsize // 8)
    sample = words[:: count // SAMPLES | 1, 0]
    if np.count_nonzero(sample) >= (1 - LEAST_ZEROS) * len(sample):
        return body
    kept = np.bitwise_or.reduce(words, axis=1) != 0
    frame.kept = np.packbits(kept).tobytes()
    kept_bytes, rest = int(np.count_nonzero(kept)) * ZERO_BLOCK.itemsize, body[words.nbytes :]
    out = new_buffer(kept_bytes + len(rest))
    blocks = np.frombuffer(body, ZERO_BLOCK, count)
    blocks.take(kept.nonzero()[0], out=np.frombuffer(out[:kept_bytes], ZERO_BLOCK), mode="clip")
    out[kept_bytes:] = rest
    return out


def read_body(channel: Channel, frame: StripeFrame, zeros: memoryview | None = None) -> memoryview:
    """The frame's chunks in a row, in `zeros` if that is given."""
    nbytes = body_bytes(frame)
    if not frame.kept:
        return channel.read_body(zeros or new_buffer(nbytes)) if nbytes else memoryview(b"")
    count, rest = divmod(nbytes, ZERO_BLOCK.itemsize)
    (kept,) = np.unpackbits(np.frombuffer(frame.kept, np.uint8), count=count).nonzero()
    came = new_buffer(len(kept) * ZERO_BLOCK.itemsize + rest)
    if came:
        channel.read_body(came)
    out = zeros or np.zeros(nbytes, np.uint8).data
    np.frombuffer(out, ZERO_BLOCK, count)[kept] = np.frombuffer(came, ZERO_BLOCK, len(kept))
    out[nbytes - rest :] = came[len(came) - rest :]
    return out


def pull_stripes(
    pool: Pool,
    source: Peer,
    request: PullStripes,
    patience_s: float,
    scope: Scope,
    read: Callable[[Channel, StripeFrame], None],
    turn: Callable[[int], AbstractContextManager[None]] | None = None,
) -> None:
    """Has `read` take each frame's body once. A paced stream's frame travels only during a `turn` for its bytes."""
    first = 0

    def pull(channel: Channel) -> Iterator[None]:
        nonlocal first
        channel.send(msgspec.structs.replace(request, first=first))
        while not isinstance(reply := channel.receive(), Done):
            if isinstance(reply, Ready) and turn:
                with turn(reply.nbytes):
                    channel.send(reply)
                    reply = channel.receive()
            if isinstance(reply, StripeFrame):
                read(channel, reply)
                first += 1
                yield
            elif not isinstance(reply, Later):
                raise BadFrame(f"{type(reply).__name__} came in a stream of stripes")

    resuming(pool, source, patience_s, scope, pull)
