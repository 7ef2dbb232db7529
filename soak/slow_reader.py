"""A driver's stdout that falls behind, as one into a compressor or a slow disk does."""

import io
import time
from pathlib import Path

STALL_S = 3.0


class SlowReader(io.TextIOWrapper):
    def __init__(self, file: Path) -> None:
        super().__init__(file.open("ab", buffering=0), write_through=True)
        self.stalls_at: set[str] = set()
        """Rows that take `STALL_S` to write."""

    def write(self, text: str) -> int:
        if self.stalls_at.intersection(text.splitlines()):
            time.sleep(STALL_S)
        return super().write(text)
