"""What a function can learn about those that called it."""

import sys
import traceback
from collections.abc import Iterator
from typing import Any


def callers() -> Iterator[tuple[str, str]]:
    """The module and the name of each function that led to the one that asks, nearest first."""
    frames = traceback.walk_stack(sys._getframe(2))
    return ((str(frame.f_globals.get("__name__")), frame.f_code.co_name) for frame, _ in frames)


def callers_globals() -> dict[str, Any]:
    return sys._getframe(2).f_globals
