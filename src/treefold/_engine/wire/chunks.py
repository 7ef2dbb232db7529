"""Sending and reading chunks that may be encoded. Short ones share a frame, since a frame costs more than its bytes."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future
from itertools import accumulate, islice, pairwise
from typing import NamedTuple

import numpy as np

from treefold._engine.core.blocks import MOST_CHUNK_BYTES, Place
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.protocol import Chunk, PullChunks
from treefold._native.kernels import fill_all

HAND_OVER_BYTES = 1 << 20
"""To encode, decode or hash less takes hardly longer than to wake another thread for it."""
ENCODED_AHEAD = 3  # a thread seals and sends encoded chunks about so many times as fast as it encodes them


class Frame(NamedTuple):
    sizes: list[int]
    body: memoryview


def frame_of(chunks: list[memoryview]) -> Frame:
    """Each is in the form in which it is to travel."""
    sizes = [*map(len, chunks)]
    if len(chunks) == 1:
        return Frame(sizes, chunks[0])
    body = np.empty(sum(sizes), np.uint8).data
    fill_all([*zip(chunks, _split(body, sizes), strict=True)])
    return Frame(sizes, body)


def send_frame(channel: Channel, frame: Frame, *, waited: bool = False) -> None:
    channel.send(Chunk(waited=waited, sizes=frame.sizes), frame.body)


def answered(channel: Channel, reply: Chunk, asked: deque[Place]) -> list[Place]:
    """The chunks that a frame holds."""
    places = [*islice(asked, len(reply.sizes))]
    fit = [0 < size <= stop - start for size, (_, start, stop) in zip(reply.sizes, places, strict=False)]
    if not (places and sum(fit) == len(reply.sizes) and sum(reply.sizes) == channel.body_bytes):
        raise BadFrame("a frame does not hold the chunks that are due")
    return places


def read_chunks(channel: Channel, reply: Chunk) -> list[memoryview]:
    return _split(channel.read_body(np.empty(channel.body_bytes, np.uint8).data), reply.sizes)


def plain_bytes(places: Iterable[Place]) -> int:
    return sum(stop - start for _, start, stop in places)


def asked_for(
    channel: Channel,
    request: PullChunks,
    threads: Executor,
    prepare: Callable[[list[Place]], Frame],
    needs_encoding: Callable[[list[Place]], bool],
    on_request: Callable[[PullChunks], None] = lambda _: None,
) -> Iterator[tuple[list[Place], Future[Frame] | None]]:
    """The chunks of each frame, in turn. A large frame may come with its making, which another thread has begun.

    It looks ahead into later requests too. Those are of the same job, since the receiver has replies yet to read.
    """
    on_request(request)
    frames, begun = deque(_frames(request)), dict[tuple[Place, ...], Future[Frame]]()
    while frames:
        making = begun.pop(tuple(places := frames.popleft()), None)
        if plain_bytes(places) >= HAND_OVER_BYTES and (making or needs_encoding(places)):
            while len(frames) < ENCODED_AHEAD and channel.has_input():
                if not isinstance(later := channel.receive(), PullChunks) or later.job != request.job:
                    raise BadFrame("another request came before the chunks had been read")
                on_request(later)
                frames += _frames(later)
            for soon in islice(frames, ENCODED_AHEAD):
                if tuple(soon) not in begun and needs_encoding(soon):
                    begun[tuple(soon)] = threads.submit(prepare, soon)
        yield places, None if making is None or making.cancel() else making


def _frames(request: PullChunks) -> list[list[Place]]:
    frames, room = list[list[Place]](), 0
    for place in request.chunks:
        if (nbytes := place[2] - place[1]) > room or not frames:
            frames.append([])
            room = min(request.frame_bytes, MOST_CHUNK_BYTES)
        frames[-1].append(place)
        room -= nbytes
    return frames


def _split(body: memoryview, sizes: list[int]) -> list[memoryview]:
    return [body[start:stop] for start, stop in pairwise(accumulate(sizes, initial=0))]
