"""Which variables a shared library may read. `getenv` makes no system call, so the user's own may read any.

Every job loads installed libraries that call it. For those, the names and parts of names among their constants count.
"""

import functools
import os
import re
from collections.abc import Iterable

from treefold._guards.evidence.whereabouts import (
    is_a_rendezvous_or_credential,
    is_a_search_path_or_locale,
    is_a_sessions_variable,
)
from treefold._system.elf import section_of
from treefold._system.file_stamps import times_at

_READS_VARIABLES = re.compile(rb"getenv|environ|get_env")
_OF_CONSTANTS = b".rodata", b".data"
_INSTALLED = re.compile(r"(/usr)?/lib\d*/|.*/(site|dist)-packages/")
_ONLY_CAPITALS = bytes(each if re.fullmatch(rb"[A-Z0-9_]", bytes([each])) else 32 for each in range(256))
_HEAD, _END_OF_A_HEAD = re.compile(rb"[A-Z][A-Z0-9]+(?:_[A-Z0-9]+)*_"), re.compile(rb"_(?=%[\d.l]*[sdiuc]|\0)")
_TAIL = re.compile(rb"_(?:(?<=\0_)|(?<=\0%s_))[A-Z][A-Z0-9_]{2,80}(?=\0)")
"""The parts from which code puts a name together, as in "SOLVER_%s", "SOLVER_" and "%s_MODE".

Each new worker searches megabytes for them. A search begins at the `_`, since most other bytes are zeros.
"""
_SMALL_BYTES = 16 << 10
"""More constants have words like DEBUG or STOP by chance, and such a library's own variables have a prefix."""


def variables_named_by(library: str, names: Iterable[bytes], prefixes: Iterable[str]) -> list[str]:
    texts = {os.fsdecode(name): name for name in names}
    if _INSTALLED.match(library) or any(library.startswith(f"{each}/lib") for each in prefixes):
        words, heads, tails = _words_in(library, times_at(library))
        named = (
            text for text, name in texts.items() if name in words or name.startswith(heads) or name.endswith(tails)
        )
        return sorted(name for name in named if not (is_a_sessions_variable(name) or is_a_search_path_or_locale(name)))
    return sorted(text for text in texts if is_a_rendezvous_or_credential(text) or not is_a_sessions_variable(text))


@functools.lru_cache(1 << 12)
def _words_in(library: str, _times: str) -> tuple[set[bytes], tuple[bytes, ...], tuple[bytes, ...]]:
    """Whole names, their heads and their tails."""
    constants = b"".join(b"\0" + section_of(library, each) for each in _OF_CONSTANTS)
    words = {*constants.translate(_ONLY_CAPITALS).split()}
    words = {word for word in words if len(word) > 3 and (b"_" in word or len(constants) <= _SMALL_BYTES)}
    ends = (each.end() for each in _END_OF_A_HEAD.finditer(constants))
    heads = (_HEAD.fullmatch(constants, constants.rfind(b"\0", 0, end) + 1, end) for end in ends)
    return words, (*{head[0] for head in heads if head},), (*{*_TAIL.findall(constants)},)


def reads_variables(library: str) -> bool:
    return _reads_variables(library, times_at(library))


@functools.lru_cache(1 << 12)
def _reads_variables(library: str, _times: str) -> bool:
    return bool(_READS_VARIABLES.search(section_of(library, b".dynstr")))
