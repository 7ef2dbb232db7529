"""A caller on a node's own machine copies a piece straight from its shared memory, with no cipher and no socket.

The node says where the bytes are, and keeps them there until it is told that they have been read. They count only once
it has confirmed that, since a node that gives up on a caller uses the memory again.
"""

import contextlib
import os

from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.protocol import Borrowed, Done, Lent, SharedFile

LEAST_BYTES = 256 << 10  # fewer are sent sooner than a further round trip ends
MOST_INLINE_BYTES = 1 << 20


def lend(channel: Channel, lent: Lent) -> bool:
    """If true, `Done` has to follow. Otherwise the bytes have to."""
    inline_bytes = sum(len(part) for _, part in lent.inline)
    if lent.total - inline_bytes < LEAST_BYTES or inline_bytes > MOST_INLINE_BYTES:
        return False
    channel.send(lent)
    if not isinstance(answer := channel.receive(), Borrowed):
        raise BadFrame(f"{type(answer).__name__} came in answer to a loan")
    return answer.has_read


def borrow(channel: Channel, lent: Lent, out: memoryview) -> Done | None:
    """None if the bytes follow after all, as when the node is another user's or behind a tunnel."""
    try:
        _read(lent, out)
    except OSError:
        channel.send(Borrowed(has_read=False))
        return None
    channel.send(Borrowed(has_read=True))
    if not isinstance(done := channel.receive(), Done):
        raise BadFrame(f"{type(done).__name__} came at the end of a loan")
    return done


def _read(lent: Lent, out: memoryview) -> None:
    with contextlib.ExitStack() as opened:
        fds = [_open(file, opened) for file in lent.files]
        for at, part in lent.inline:
            out[at : at + len(part)] = part
        for at, file, offset, nbytes in lent.extents:
            place = out[at : at + nbytes]
            while place:
                if not (got := os.preadv(fds[file], [place], offset)):
                    raise OSError("a shared file is too short")
                place, offset = place[got:], offset + got


def _open(file: SharedFile, opened: contextlib.ExitStack) -> int:
    """Here the numbers may mean another process's file, which is not even opened. The name is random."""

    def checked(path: str) -> str:
        if os.readlink(path) != f"/memfd:{file.name} (deleted)":
            raise FileNotFoundError(path)
        return path

    opened.callback(os.close, fd := os.open(checked(f"/proc/{file.pid}/fd/{file.fd}"), os.O_RDONLY))
    checked(f"/proc/self/fd/{fd}")
    return fd
