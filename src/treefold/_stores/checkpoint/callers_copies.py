"""A node may have a copy of the working folder. The caller's own files there decide, as they do for a worker."""

import ctypes
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from treefold._guards.evidence.states import CONTENT_OF, LISTINGS, Use, content_of, is_of_a_file, size_in, state_of

CALLERS = "caller's "
"""Before a way of use: the caller's state, where a worker found another."""
_WRITABLE_MAP, _MS_SYNC = re.compile(rb"^(\w+)-(\w+) rw.s .* /.*(?<! \(deleted\))$", re.MULTILINE), 4


class CallersCopies:
    def __init__(self, working_folder: str) -> None:
        self._folder = f"{working_folder}/"

    def covers(self, how: str, name: str) -> bool:
        return how in ("read", "looked", "dated", *LISTINGS) and f"{name}/".startswith(self._folder)

    def uses_beside(self, uses: Iterable[Use]) -> Iterator[Use]:
        for how, name, state in uses:
            if self.covers(how, name) and (own := state_of(how, name)) != state:
                yield Use(CALLERS + how, name, own)


def flush_maps() -> None:
    """A write through a map moves its file's times only if the page was clean."""
    for texts in _WRITABLE_MAP.findall(Path("/proc/self/maps").read_bytes()):
        start, stop = (int(each, 16) for each in texts)
        ctypes.CDLL(None).msync(ctypes.c_size_t(start), ctypes.c_size_t(stop - start), _MS_SYNC)


def has_the_same_content(own: Use, saved: set[str], contents: set[str]) -> bool:
    """Of the caller's file, which has other times than it had. `contents` are those that nodes have given."""
    sizes = {size_in(state) for state in saved if is_of_a_file(state)}
    if not (is_of_a_file(own.state) and size_in(own.state) in sizes):
        return False
    if own.how != "read":
        return True
    content = content_of(CONTENT_OF[own.how], own.name, own.state.partition(" -> ")[0])
    return content.split()[:2] in [each.split()[:2] for each in contents]  # The third word is the rights.
