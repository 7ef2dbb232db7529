"""The caller's record of the parts of files that libraries read, keep in memory and write back whole."""

import itertools
from collections import defaultdict

from treefold._system.file_changes import WHOLE_FILE, Writer


class WriteBacks:
    """A worker draws a turn before it reads, and tells once it has written. So under a lock no two ever overlap."""

    def __init__(self) -> None:
        self.turns = itertools.count(1)
        self._latest = defaultdict[tuple[str, str], dict[tuple[int, bool], tuple[int, Writer]]](dict)

    def add(self, file: tuple[str, str], read_in: int, parts: dict[int, bool], writer: Writer) -> bool:
        """Each part has whether it changed. It gives whether a rival wrote one meanwhile, so that either lost data."""
        latest, turn = self._latest[file], next(self.turns)
        meanwhile = [each for each, (at, other) in latest.items() if at > read_in and other.is_a_rival_of(writer)]
        latest |= dict.fromkeys(parts.items(), (turn, writer))
        return any(
            (ours == theirs or WHOLE_FILE in (ours, theirs)) and (is_changed or was_changed)
            for ours, is_changed in parts.items()
            for theirs, was_changed in meanwhile
        )
