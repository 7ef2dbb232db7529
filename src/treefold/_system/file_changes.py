"""The terms in which workers tell their caller who has done what to a file."""

from typing import NamedTuple

MADE, DESTROYED, WRITTEN = 1, 2, 4
"""A path is destroyed by a call that empties, removes or replaces it, even if it happens not to be there yet."""


class Writer(NamedTuple):
    worker: str
    items: range
    """One of them made the write. It is empty outside any."""

    def is_a_rival_of(self, other: "Writer") -> bool:
        """An item that is tried again is no rival of its own, and one worker's items take turns."""
        shared = range(max(self.items.start, other.items.start), min(self.items.stop, other.items.stop))
        return self.worker != other.worker and not shared
