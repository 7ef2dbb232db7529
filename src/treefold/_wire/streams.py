"""Pulling and serving a whole value, and the loop that answers requests."""

import contextlib
import operator
import ssl
import threading
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np

from .._core.messages import Peer
from .channel import Channel
from .frames import BadFrame
from .pool import Pool, Scope
from .protocol import Chunk, Done, Later, PullAnswer, PullPage, PullPiece, PullStripes, Ready, Request

CHUNK_BYTES = 512 << 10
KEEPALIVE_S = 0.25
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


def _chunks(channel: Channel, turns: threading.Semaphore | None) -> Iterator[Chunk]:
    """A stream's chunks, whose bodies the caller reads."""
    while not isinstance(reply := channel.receive(), Done):
        if isinstance(reply, Ready) and turns:
            with turns:
                channel.send(Ready())
                reply = channel.receive()
        if isinstance(reply, Chunk):
            yield reply
        elif not isinstance(reply, Later):
            raise BadFrame(f"{type(reply).__name__} came in a stream of chunks")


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

    def read(channel: Channel, chunk: Chunk) -> None:
        nonlocal value, offset, serial
        if not value:
            value, serial = allocate(chunk.total), chunk.number
        if (chunk.offset, chunk.total, chunk.number) != (offset, len(value), serial):
            raise BadFrame("a chunk came out of turn, or is of a value that has been made anew")
        offset += len(channel.read_body(value[offset : offset + channel.body_bytes]))

    def the_rest() -> Request:
        return msgspec.structs.replace(request, offset=offset)

    retry(lambda: _pull(pool, source, the_rest, patience_s, scope, read))
    return value


def pull_stripes(
    pool: Pool,
    source: Peer,
    request: PullStripes,
    patience_s: float,
    scope: Scope,
    read: Callable[[Channel, Chunk], None],
    turns: threading.Semaphore | None = None,
) -> None:
    """Has `read` take each chunk's body once. With `turns`, a chunk travels only while this flow holds one."""
    first = 0

    def read_and_count(channel: Channel, chunk: Chunk) -> None:
        nonlocal first
        read(channel, chunk)
        first = chunk.number + 1

    def the_rest() -> PullStripes:
        return msgspec.structs.replace(request, first=first, paced=turns is not None)

    _pull(pool, source, the_rest, patience_s, scope, read_and_count, turns)


def _pull(
    pool: Pool,
    source: Peer,
    request_the_rest: Callable[[], Request],
    patience_s: float,
    scope: Scope,
    read: Callable[[Channel, Chunk], None],
    turns: threading.Semaphore | None = None,
) -> None:
    """Resumes after a break for as long as that gets anywhere."""
    fruitless = 0
    while True:
        try:
            with pool.channel(source, patience_s, scope) as channel:
                channel.send(request_the_rest())
                for chunk in _chunks(channel, turns):
                    read(channel, chunk)
                    fruitless = 0
            return
        except PASSING_ERRORS:
            fruitless += 1
            # The pause lets the news arrive that the other end broke off because there is a new plan.
            if fruitless > MOST_FRUITLESS or scope.cancelled.wait(RESUME_S):
                raise
