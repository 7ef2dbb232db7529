"""Where a job's prints go. The script may point `sys.stdout` elsewhere while it runs, as to silence a library."""

import contextlib
import sys
import weakref
from collections.abc import Callable
from typing import Any


class Streams:
    def __init__(self) -> None:
        self._held: dict[int, weakref.ref[Any]] = {}  # weakly, so that a dropped file is closed
        self.is_awaited: Callable[[], bool] = lambda: True
        """Whether anything may depend on the job's end."""

    def take_the_current(self) -> None:
        held = {}
        for number in (1, 2):
            with contextlib.suppress(TypeError):
                held[number] = weakref.ref(_current(number))
        self._held = held

    def __getitem__(self, number: int) -> Any:
        """The current one, if its own has been closed."""
        stream = held() if (held := self._held.get(number)) else None
        with contextlib.suppress(ValueError):  # It has been detached.
            if stream is not None and getattr(stream, "closed", False) is not True:
                return stream
        return _current(number)


def _current(number: int) -> Any:
    return sys.stdout if number == 1 else sys.stderr
