"""What tells one build of a program or shared library from another. A tracer uses it, and so it imports little."""

import contextlib
import hashlib
import os
import re
import struct
from collections.abc import Callable, Iterator
from typing import NamedTuple

from treefold._system.lifetimes import Lifetime, State

_ELF, _ELF_64 = b"\x7fELF", b"\x7fELF\x02\x01"
_HEADER, _SECTION = struct.Struct("<40xQ12xHH"), struct.Struct("<II16xQQ24x")
_TAKES_NO_ROOM, _BUILD_ID = 8, b".note.gnu.build-id"
_FOR_DEBUGGERS = (b".debug_", b".gnu_debug", b".symtab", b".strtab", b".shstrtab", _BUILD_ID)
"""They hold the folder in which it was compiled."""
_BUILD_ID_NOTE = b"\3\0\0\0GNU\0"
_PIECE_BYTES, _LARGE_BYTES = 1 << 20, 1 << 25
_SIGNS_OF_TRACING = (b"\0ptrace\0", b"TracerPid", b"libasan.so", b"liblsan.so", b"LeakSanitizer")
_NAMES_A_PYTHON = re.compile(rb"#!(/\S*/python[\d.]*)\n")


class ProgramFile(NamedTuple):
    digest: bytes
    """It is empty for data that only has the mode of a program."""
    changed_at: float
    python: str = ""
    """The one in its first line. The digest leaves that out, since pip writes each environment's own path there."""
    minds_a_tracer: bool = False
    """As a debugger does, and a sanitizer's leak check."""
    may_unload: bool = False
    """It names `dlclose`."""


_Opener = Callable[[bytes], contextlib.AbstractContextManager[int]]


class _Programs(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.known: dict[tuple[int, int], ProgramFile] = {}
        """By device and inode."""


_programs = _Programs()


@contextlib.contextmanager
def plainly_opened(path: bytes) -> Iterator[int]:
    with open(path, "rb", buffering=0) as file:
        yield file.fileno()


def examine(path: str, opened: _Opener = plainly_opened) -> ProgramFile:
    """A worker opens files in its own way, which keeps its locks."""
    status = os.stat(path)
    if not (known := _programs.known.get((status.st_dev, status.st_ino))) or known.changed_at != status.st_ctime:
        with opened(os.fsencode(path)) as file:
            status = os.fstat(file)
            known = _programs.known[status.st_dev, status.st_ino] = _read(file, status)
    return known


def examine_with_links(path: str, opened: _Opener = plainly_opened) -> ProgramFile:
    """Under that path it is as young as any link in it, which an item may have made."""
    file = examine(path, opened)
    while path != (folder := os.path.dirname(path)):
        if os.path.islink(path):
            file = file._replace(changed_at=max(file.changed_at, os.lstat(path).st_ctime))
        path = folder
    return file


def as_a_script(path: str, opened: _Opener = plainly_opened) -> ProgramFile:
    """A shell runs a text even if it has no "#!" line."""
    if (file := examine_with_links(path, opened)).digest:
        return file
    hasher, start = hashlib.sha256(), 0
    with opened(os.fsencode(path)) as script:
        while piece := os.pread(script, _PIECE_BYTES, start):
            hasher.update(piece)
            start += len(piece)
    return file._replace(digest=hasher.hexdigest()[:32].encode())


def as_it_was(path: str, inode: int, head: bytes) -> ProgramFile:
    """For one that has been replaced. If it was never read, only the linker's digest can show it to be like another."""
    if known := _programs.known.get((os.stat(path).st_dev, inode)):
        return known
    with plainly_opened(os.fsencode(path)) as file:
        is_alike = _BUILD_ID_NOTE in head and os.pread(file, len(head), 0) == head
    return examine(path) if is_alike else ProgramFile(b"inode %d" % inode, 0.0)


def _read(file: int, status: os.stat_result) -> ProgramFile:
    if not (head := os.pread(file, 512, 0)).startswith((b"#!", _ELF)):
        return ProgramFile(b"", status.st_ctime)
    python = _NAMES_A_PYTHON.match(head)
    parts = [(python.end() if python else 0, status.st_size)]
    if head.startswith(_ELF_64):
        with contextlib.suppress(struct.error, IndexError, OverflowError, OSError):  # It needs no table of sections.
            parts = [*_parts_that_run(file, head, status.st_size)]
    hasher, minds_a_tracer, may_unload = hashlib.sha256(), False, False
    for start, stop in parts:
        while start < stop and (piece := os.pread(file, min(stop - start, _PIECE_BYTES), start)):
            hasher.update(piece)
            minds_a_tracer = minds_a_tracer or any(each in piece for each in _SIGNS_OF_TRACING)
            may_unload = may_unload or b"dlclose\0" in piece
            start += len(piece)
    digest = hasher.hexdigest()[:32].encode()
    return ProgramFile(digest, status.st_ctime, os.fsdecode(python[1]) if python else "", minds_a_tracer, may_unload)


def _parts_that_run(file: int, head: bytes, nbytes: int) -> Iterator[tuple[int, int]]:
    """With whatever has been appended. Of a large file, the linker's digest stands for the large sections."""
    table_at, count, names_index = _HEADER.unpack_from(head)
    rows = [*_SECTION.iter_unpack(os.pread(file, count * _SECTION.size, table_at))]
    *_, names_at, names_bytes = rows[names_index]
    names = os.pread(file, min(names_bytes, _PIECE_BYTES), names_at)
    sections = [
        (names[name:].partition(b"\0")[0], at, at + size) for name, kind, at, size in rows if kind != _TAKES_NO_ROOM
    ]
    parts = [(start, stop) for name, start, stop in sections if not name.startswith(_FOR_DEBUGGERS)]
    build_id = [(start, stop) for name, start, stop in sections if name == _BUILD_ID]
    if build_id and sum(stop - start for start, stop in parts) > _LARGE_BYTES:
        parts = build_id + [(start, min(stop, start + _PIECE_BYTES)) for start, stop in parts]
    yield from parts
    yield max(table_at + count * _SECTION.size, *(stop for *_, stop in sections)), nbytes
