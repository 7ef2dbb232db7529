"""Pulling and serving a whole value, and the loop that answers requests."""

import contextlib
import operator
import ssl
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np

from .._core.messages import Peer
from .channel import Channel
from .frames import BadFrame
from .pool import Pool, Scope
from .protocol import Chunk, Done, Later, PullAnswer, PullPage, PullPiece, Request

CHUNK_BYTES = 512 << 10
RESUME_S = 0.02
MOST_FRUITLESS = 5
PASSING_ERRORS = (BadFrame, ssl.SSLError, ConnectionResetError, BrokenPipeError)
"""What damaged bytes cause, at this end or the other. A new connection may well work."""


def new_buffer(nbytes: int) -> memoryview:
    return np.empty(nbytes, np.uint8).data


def answer_requests(channel: Channel, answer: Callable[[Channel, Request], None]) -> None:
    """Until the connection ends. It is the other end that notices and mends a failure."""
    with contextlib.closing(channel), contextlib.suppress(OSError):
        while isinstance(request := channel.receive(), Request):
            answer(channel, request)


def send_value(
    channel: Channel, parts: Sequence[memoryview], offset: int, sent: Callable[[int], None], serial: int = 0
) -> None:
    """`serial` differs between two makings of a value that may have other bits each time."""
    total, position = sum(map(len, parts)), 0
    for part in parts:
        for start in range(max(offset - position, 0), len(part), CHUNK_BYTES):
            body = part[start : start + CHUNK_BYTES]
            sent(len(body))
            channel.send(Chunk(position + start, total, serial), body)
        position += len(part)
    channel.send(Done())


def pull_value(
    pool: Pool,
    source: Peer,
    request: PullPage | PullAnswer | PullPiece,
    patience_s: float,
    scope: Scope,
    allocate: Callable[[int], memoryview],
    retry: Callable[[Callable[[], None]], None] = operator.call,
) -> memoryview:
    """`retry` may call its argument again after an error, and that goes on from where it was."""
    value, offset, serial = memoryview(b""), 0, 0

    def pull(channel: Channel) -> Iterator[None]:
        nonlocal value, offset, serial
        channel.send(msgspec.structs.replace(request, offset=offset))
        while not isinstance(chunk := channel.receive(), Done):
            if isinstance(chunk, Chunk):
                if not value:
                    value, serial = allocate(chunk.total), chunk.number
                if (chunk.offset, chunk.total, chunk.number) != (offset, len(value), serial):
                    raise BadFrame("a chunk came out of turn, or is of a value that has been made anew")
                offset += len(channel.read_body(value[offset : offset + channel.body_bytes]))
                yield
            elif not isinstance(chunk, Later):
                raise BadFrame(f"{type(chunk).__name__} came in a stream of chunks")

    retry(lambda: resuming(pool, source, patience_s, scope, pull))
    return value


def resuming(
    pool: Pool, source: Peer, patience_s: float, scope: Scope, pull_the_rest: Callable[[Channel], Iterator[None]]
) -> None:
    """Resumes after a break for as long as that gets anywhere. `pull_the_rest` yields whenever it has."""
    fruitless = 0
    while True:
        try:
            with pool.channel(source, patience_s, scope) as channel:
                for _ in pull_the_rest(channel):
                    fruitless = 0
            return
        except PASSING_ERRORS:
            fruitless += 1
            # The pause lets the news arrive that the other end broke off because there is a new plan.
            if fruitless > MOST_FRUITLESS or scope.cancelled.wait(RESUME_S):
                raise
