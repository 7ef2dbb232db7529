"""Where each rank notes a file that may end in half a record, for the leader to read once it has killed them."""

import mmap
import os

from treefold._errors import JobError
from treefold._guards.open_files.whole_records import refusal_of_half_a_record

_PATH_BYTES = 4096


class HalfRecords:
    def __init__(self, ranks: int) -> None:
        self._ranks, self._paths = ranks, mmap.mmap(-1, ranks * _PATH_BYTES)

    def note(self, rank: int, path: str) -> None:
        """An empty path says that there is none."""
        data = os.fsencode(path)[: _PATH_BYTES - 1] + b"\0"
        self._paths[rank * _PATH_BYTES : rank * _PATH_BYTES + len(data)] = data

    def refusal(self, cause: str, *, but: int | None = None) -> JobError | None:
        """A rank that raises has judged its own files."""
        for rank in (each for each in range(self._ranks) if each != but):
            if path := os.fsdecode(self._paths[rank * _PATH_BYTES : (rank + 1) * _PATH_BYTES].partition(b"\0")[0]):
                return refusal_of_half_a_record(f"{cause}, and rank {rank}", path)
        return None
