"""Pulling and serving a whole value, and the loop that answers requests."""

import contextlib
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np

from .._core.messages import Peer
from .channel import Channel
from .frames import BadFrame
from .pool import Pool, Scope
from .protocol import Chunk, Done, Later, PullPage, PullPiece, Request

CHUNK_BYTES = 512 << 10
KEEPALIVE_S = 0.25


def new_buffer(nbytes: int) -> memoryview:
    return np.empty(nbytes, np.uint8).data


def answer_requests(channel: Channel, answer: Callable[[Channel, Request], None]) -> None:
    """Until the connection ends. It is the other end that notices and mends a failure."""
    with contextlib.closing(channel), contextlib.suppress(OSError):
        while isinstance(request := channel.receive(), Request):
            answer(channel, request)


def chunks(channel: Channel) -> Iterator[Chunk]:
    """A stream's chunks, whose bodies the caller reads."""
    while not isinstance(reply := channel.receive(), Done):
        if isinstance(reply, Chunk):
            yield reply
        elif not isinstance(reply, Later):
            raise BadFrame(f"{type(reply).__name__} came in a stream of chunks")


def send_value(channel: Channel, parts: Sequence[memoryview], offset: int, sent: Callable[[int], None]) -> None:
    total, position = sum(map(len, parts)), 0
    for part in parts:
        for start in range(max(offset - position, 0), len(part), CHUNK_BYTES):
            body = part[start : start + CHUNK_BYTES]
            sent(len(body))
            channel.send(Chunk(position + start, total), body)
        position += len(part)
    channel.send(Done())


def pull_value(
    pool: Pool,
    source: Peer,
    request: PullPage | PullPiece,
    patience_s: float,
    scope: Scope,
    allocate: Callable[[int], memoryview],
) -> memoryview:
    """Resumes after a break for as long as that gets anywhere."""
    value, offset = memoryview(b""), 0
    while True:
        before = offset
        try:
            with pool.channel(source, patience_s, scope) as channel:
                channel.send(msgspec.structs.replace(request, offset=offset))
                for chunk in chunks(channel):
                    value = value or allocate(chunk.total)
                    if (chunk.offset, chunk.total) != (offset, len(value)):
                        raise BadFrame("a chunk came out of turn")
                    offset += len(channel.read_body(value[offset : offset + channel.body_bytes]))
            return value
        except (BadFrame, ConnectionResetError):
            if offset == before:
                raise
