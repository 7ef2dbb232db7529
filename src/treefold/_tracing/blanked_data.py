"""In a tracer: the data that a set-up blanks in place, as `volume[:] = 0` does.

It compares samples from before and after. Other workers' items may write meanwhile, so a sample counts only if the
set-up has written over it, or has touched its page through a map that it may write to.
"""

import contextlib
import math
import mmap
import os
import struct
from collections.abc import Iterator, Sequence

from treefold._tracing.damage import place_of_a_write

_SAMPLES_A_CALL, _MOST_SAMPLES = 64, 1024
_BLANKS = {bytes(4), struct.pack("<f", math.nan), struct.pack("<d", math.nan)[4:]}
_Place = tuple[str, int]
"""A file and an offset."""


class BlankedData:
    def __init__(self) -> None:
        self._samples: dict[_Place, bytes] = {}
        self._only_mapped: set[_Place] = set()
        self._written_at: dict[str, float] = {}

    def before(self, thread: int, call: str, arguments: Sequence[int], path: str) -> None:
        """For a `write`, a `pwrite` or an `mmap`."""
        if len(self._samples) >= _MOST_SAMPLES or not os.path.isfile(path):
            return
        with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
            if call == "mmap":
                start, nbytes = arguments[5], arguments[1]
            else:
                start, nbytes = place_of_a_write(thread, arguments[0], call, arguments), arguments[2]
            status = os.fstat(file.fileno())
            self._written_at.setdefault(path, status.st_mtime)
            offsets = range(start, min(start + nbytes, status.st_size), mmap.PAGESIZE)
            for at in offsets[:: len(offsets) // _SAMPLES_A_CALL + 1]:
                if (path, at) not in self._samples:
                    self._samples[path, at] = os.pread(file.fileno(), min(mmap.PAGESIZE, offsets.stop - at), at)
                    if call == "mmap":
                        self._only_mapped.add((path, at))

    def note_touched_pages(self, thread: int) -> None:
        """Before any map goes."""
        if not self._only_mapped:
            return
        with contextlib.suppress(OSError), open(f"/proc/{thread}/pagemap", "rb", buffering=0) as pages:
            for place, address in [*self._addresses(thread)]:
                (entry,) = struct.unpack("Q", os.pread(pages.fileno(), 8, address // mmap.PAGESIZE * 8) or bytes(8))
                if entry >> 63:  # It is present.
                    self._only_mapped.discard(place)

    def take_losses(self, thread: int) -> dict[str, float]:
        """The files, with when each had last been written."""
        self.note_touched_pages(thread)
        own = self._samples.keys() - self._only_mapped
        blanked = {path for path, at in own if _is_blanked(path, at, self._samples[path, at])}
        self._samples, self._only_mapped = {}, set()
        return {path: self._written_at[path] for path in blanked}

    def _addresses(self, thread: int) -> Iterator[tuple[_Place, int]]:
        with open(f"/proc/{thread}/maps", "rb") as maps:
            for line in (each for each in maps if b"w-s " in each):
                addresses, _, offset, *_, name = os.fsdecode(line).rstrip("\n").split(maxsplit=5)
                low, high = (int(each, 16) for each in addresses.split("-"))
                for path, at in self._only_mapped:
                    if path == name and low <= (address := low + at - int(offset, 16)) < high:
                        yield (path, at), address


def _is_blanked(path: str, offset: int, before: bytes) -> bool:
    """It has changed, and only to zeros or NaNs."""
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        if (now := os.pread(file.fileno(), len(before), offset)) != before and len(now) == len(before):
            words = (slice(at, at + 4) for at in range(0, len(now), 4))
            return all(now[word] == before[word] or now[word].ljust(4, b"\0") in _BLANKS for word in words)
    return False
