"""What workers have printed and logged to places where no later run can look for it, such as a pipe or a queue."""

import itertools
import secrets
from collections import deque
from typing import Any, NamedTuple

from treefold._engine.core.tree import Span
from treefold._report.log_handlers import is_the_processes_own
from treefold._report.written_files import before_writing, ends_in_a_file


class Line(NamedTuple):
    node: str
    stream: int
    """0 for a record."""
    data: bytes
    serial: int
    """No other print has it, in any process. Calls that run at once may each keep it."""
    span: Span | None = None
    """The items of the call's task that it came from, if it came from one."""


class Transcript:
    """One call's records, and the prints that may be its own."""

    def __init__(self) -> None:
        self.lines, self.is_open = deque[Line](), True


class Passage:
    """The way of one print or record through the caller's streams and handlers."""

    def __init__(self, *, is_a_repeat: bool = False, has_been_here: bool = False) -> None:
        """A repeat comes from a save, and may have been in this very process before."""
        self.is_a_repeat, self._has_been_here = is_a_repeat, has_been_here
        self.is_to_be_kept = False

    def enters(self, stream: Any) -> bool:
        """Whether it is to be written there. Any other object stands for a place of which nothing is known."""
        if stream is None or ends_in_a_file(stream):
            if not self.is_a_repeat:
                before_writing(stream)
            return not self.is_a_repeat
        self.is_to_be_kept = not self.is_a_repeat
        return not self.has_reached(stream)

    def has_reached(self, stream: Any) -> bool:
        return self._has_been_here and is_the_processes_own(stream)


def serials() -> "itertools.count[int]":
    return itertools.count(secrets.randbits(62))
