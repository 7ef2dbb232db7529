"""In a tracer: what the programs that a task runs may go by, beside the bytes that they read."""

import os
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from treefold._guards.evidence.states import VARIABLES, Event
from treefold._guards.evidence.whereabouts import PLAIN_TOOLS_VARIABLES, is_a_plain_tool, is_a_sessions_variable
from treefold._system.environment import VARIABLES_AT_START


def variables_of(thread: int, program: str) -> Iterator[tuple[str, str]]:
    """The ways and names of those that count for one that has just begun."""
    if is_a_plain_tool(program):
        yield from (("variable", each) for each in PLAIN_TOOLS_VARIABLES)
        return
    yield VARIABLES, ""
    for entry in Path(f"/proc/{thread}/environ").read_bytes().split(b"\0"):
        name, _, value = entry.partition(b"=")
        # Any other value has come from the caller or the job's code, and is a fact of the job.
        if VARIABLES_AT_START.get(name) == value and not is_a_sessions_variable(os.fsdecode(name)):
            yield "variable", os.fsdecode(name)


class Dates:
    """Those of one task. As `make` does, a program that looks at a file and does not read it may go by its time."""

    def __init__(self) -> None:
        self._lookers = defaultdict[str, set[int]](set)
        self.looks: dict[str, Event] = {}

    def looked(self, thread: int, path: str) -> None:
        self._lookers[path].add(thread)

    def read(self, thread: int, path: str) -> None:
        self._lookers.get(path, set()).discard(thread)  # As `cp` does, a reader looks first.

    def that_count(self) -> list[Event]:
        return [look for path, look in self.looks.items() if self._lookers.get(path)]
