"""What a process has mapped into its memory."""

import os
import re
from typing import NamedTuple


class MemoryMap(NamedTuple):
    addresses: range
    is_writable: bool
    offset: int
    device: bytes
    inode: bytes
    """On some file systems these two are not what `stat` gives."""
    path: str
    """That of a file which has been removed or replaced ends in " (deleted)"."""


def memory_maps(*, only_shared: bool = False, process: int | str = "self") -> list[MemoryMap]:
    """A shared one shows what is written to its file, and writes to it."""
    line = rb"^(\w+)-(\w+) .(.).%s (\w+) (\S+) (\d+) +(.*)" % (b"s" if only_shared else b".")
    with open(f"/proc/{process}/maps", "rb") as file:
        found = re.findall(line, file.read(), re.MULTILINE)
    return [
        MemoryMap(range(int(start, 16), int(stop, 16)), mode == b"w", int(offset, 16), device, inode, os.fsdecode(path))
        for start, stop, mode, offset, device, inode, path in found
    ]
