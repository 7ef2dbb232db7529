"""Sending and reading a chunk that may be encoded."""

import numpy as np

from .channel import Channel
from .codec import decode
from .protocol import Chunk


def send_chunk(channel: Channel, plain: memoryview, encoded: memoryview | None, *, waited: bool = False) -> None:
    channel.send(Chunk(waited=waited, encoded=bool(encoded)), encoded or plain)


def read_chunk(channel: Channel, reply: Chunk, out: memoryview) -> memoryview | None:
    """Fills `out`. Returns the bytes that came, if they were encoded."""
    if not reply.encoded:
        channel.read_body(out)
        return None
    encoded = channel.read_body(np.empty(channel.body_bytes, np.uint8).data)
    decode(encoded, out)
    return encoded
