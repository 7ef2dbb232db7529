"""What an item appends to a file goes out in one write, since other workers may append between two."""

import io
import weakref
from typing import Any

TOGETHER_BYTES = 64 << 20
BUFFER_BYTES = TOGETHER_BYTES + (16 << 20)
"""With room to finish a line. Only the part that is used takes memory."""


def cut_only_between_lines(file: Any) -> None:
    """A binary file needs nothing, as its buffer is emptied between two writes. A text file joins and splits those."""
    if type(file) is not io.TextIOWrapper or not "\n\n".encode(file.encoding).endswith(b"\n\n") or not file.seekable():
        return
    inner: Any = file.buffer
    held, at_most = weakref.ref(inner), 0

    def write(data: Any) -> int:
        nonlocal at_most
        buffer: Any = held()
        cut = 0
        if at_most > TOGETHER_BYTES:
            at_most = buffer.tell() - buffer.raw.tell()  # It may have been flushed meanwhile.
        if at_most > TOGETHER_BYTES and type(data) is bytes and (cut := data.rfind(b"\n") + 1):
            io.BufferedWriter.write(buffer, data[:cut])
            buffer.flush()
        rest = io.BufferedWriter.write(buffer, data[cut:] if cut else data)
        at_most += rest
        return cut + rest

    vars(inner)["write"] = write
