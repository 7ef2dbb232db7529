"""The sections of a shared library or a program."""

import contextlib
import os
import struct

from treefold._system.file_stamps import opened

_HEADER, _SECTION = struct.Struct("<6s34xQ12xHH"), struct.Struct("<I12xQQQ24x")


def section_of(library: str, name: bytes) -> bytes:
    with contextlib.suppress(OSError, struct.error, IndexError), opened(os.fsencode(library)) as file:
        magic, table, count, of_names = _HEADER.unpack(os.pread(file, _HEADER.size, 0))
        if magic == b"\x7fELF\2\1":  # of 64 bits, and little-endian
            sections = [*_SECTION.iter_unpack(os.pread(file, count * _SECTION.size, table))]
            names = os.pread(file, sections[of_names][3], sections[of_names][2])
            for at, _, start, size in sections:
                if names.startswith(name + b"\0", at):
                    return os.pread(file, size, start)
    return b""
