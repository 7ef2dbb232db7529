"""What a node finds out for a checkpoint. It passes the texts on, and knows nothing of their meaning."""

from collections.abc import Callable
from typing import NamedTuple

from treefold._engine.node.pythons import Python


class Inspector(NamedTuple):
    state_of: Callable[[str, str, Python], str]
    """Of what was used in that way and has that name, for workers that run in that Python."""
    notes_in: Callable[[bytes, bool], list[bytes]]
    """For the driver, from the end of a dead worker's log, and whether its beginning has been cut off."""
