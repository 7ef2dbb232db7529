"""Which variables a shared library may read. `getenv` makes no system call, but the names are among its constants."""

import contextlib
import functools
import os
import re
import struct
from collections.abc import Iterable

from treefold._guards.evidence.whereabouts import (
    is_a_rendezvous_or_credential,
    is_a_search_path_or_locale,
    is_a_sessions_variable,
)
from treefold._system.file_stamps import opened, times_at

_HEADER, _SECTION = struct.Struct("<6s34xQ12xHH"), struct.Struct("<I12xQQQ24x")
_READS_VARIABLES = re.compile(rb"getenv|environ|get_env")
_OF_CONSTANTS, _OF_POINTERS = (b".rodata", b".data"), (b".rela.dyn", b".data", b".data.rel.ro")
_INSTALLED = re.compile(r"(/usr)?/lib\d*/|.*/(site|dist)-packages/")
_ONLY_CAPITALS = bytes(each if re.fullmatch(rb"[A-Z0-9_]", bytes([each])) else 32 for each in range(256))
_SMALL_BYTES = 16 << 10
"""More constants have words like DEBUG or STOP by chance, and such a library's own variables have a prefix."""


def variables_named_by(library: str, names: Iterable[bytes], prefixes: Iterable[str]) -> list[str]:
    texts = {os.fsdecode(name): name for name in names}
    if _INSTALLED.match(library) or any(library.startswith(f"{each}/lib") for each in prefixes):
        words = _words_in(library, times_at(library))
        named = (text for text, name in texts.items() if name in words and not is_a_search_path_or_locale(text))
        return sorted(name for name in named if not is_a_sessions_variable(name))
    return sorted(text for text in texts if is_a_rendezvous_or_credential(text) or not is_a_sessions_variable(text))


@functools.lru_cache(1 << 12)
def _words_in(library: str, _times: str) -> set[bytes]:
    words = {*(constants := _constants_of(library)).translate(_ONLY_CAPITALS).split()}
    return {word for word in words if len(word) > 3 and (b"_" in word or len(constants) <= _SMALL_BYTES)}


def reads_variables(library: str) -> bool:
    return bool(_READS_VARIABLES.search(_section_of(library, b".dynstr")[1]))


def _constants_of(library: str) -> bytes:
    return b"".join(_section_of(library, each)[1] for each in _OF_CONSTANTS)


def _section_of(library: str, name: bytes) -> tuple[int, bytes]:
    """Its address and its bytes."""
    with contextlib.suppress(OSError, struct.error, IndexError), opened(os.fsencode(library)) as file:
        magic, table, count, of_names = _HEADER.unpack(os.pread(file, _HEADER.size, 0))
        if magic == b"\x7fELF\2\1":  # of 64 bits, and little-endian
            sections = [*_SECTION.iter_unpack(os.pread(file, count * _SECTION.size, table))]
            names = os.pread(file, sections[of_names][3], sections[of_names][2])
            for at, address, start, size in sections:
                if names.startswith(name + b"\0", at):
                    return address, os.pread(file, size, start)
    return 0, b""
