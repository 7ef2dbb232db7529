"""Where in the source this thread's functions are."""

import linecache
import sys
import traceback
from typing import NamedTuple


class Place(NamedTuple):
    module: str
    file: str
    line: int
    instruction: int

    def lines_at(self, offsets: range) -> list[str]:
        """Without comments. They are empty if there is no source."""
        return [linecache.getline(self.file, self.line + offset).partition("#")[0].rstrip() for offset in offsets]

    def head_of_block(self) -> str:
        """The nearest line above that is indented less."""
        own, *above = self.lines_at(range(0, -self.line, -1)) or [""]
        depth = len(own) - len(own.lstrip())
        return next((line for line in above if line[:depth].strip()), "")


def running_places() -> list[Place]:
    """Nearest first."""
    return [
        Place(str(frame.f_globals.get("__name__")), frame.f_code.co_filename, line or 0, frame.f_lasti)
        for frame, line in traceback.walk_stack(sys._getframe(1))
    ]
