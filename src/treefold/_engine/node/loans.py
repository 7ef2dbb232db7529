"""A node's side of `_engine/wire/lending`."""

import os

from treefold._engine.core.joining import padded
from treefold._engine.node.arena import Arena, Segment
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.lending import lend
from treefold._engine.wire.protocol import Lent, PullPiece, SharedFile


def lend_piece(channel: Channel, request: PullPiece, parts: list[Segment], serial: int, memory: Arena) -> int:
    """The bytes that the caller has read for itself, or 0 if they have to be sent."""
    if not request.may_borrow or request.offset or any(part.on_disk for part in parts) or not channel.is_on_loopback():
        return 0
    lent = Lent(0, serial, [SharedFile(os.getpid(), file.fileno(), memory.name) for file in memory.files], [], [])
    for part in parts:
        if part.extent:
            lent.extents.append((lent.total, part.extent[0] - memory.first, part.extent[1], len(part.view)))
        else:
            lent.inline.append((lent.total, bytes(part.view)))
        lent.total += padded(len(part.view)) if len(parts) > 1 else len(part.view)
    return lent.total * lend(channel, lent)
