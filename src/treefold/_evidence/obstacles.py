"""In a tracer: what a task found in its way, or cleared out of it, and then had no more to do with.

A task that goes on to use the path has only made sure of it, as `mkdir -p` does, and that use is what counts.
"""

import os
from pathlib import PurePath

from treefold._evidence.states import FOUND, MISSING, Event, state_of


class Obstacles:
    def __init__(self) -> None:
        self._states: dict[str, str] = {}
        self._is_only_seen: dict[str, bool] = {}
        """The paths that the task has named, each with whether it has done no more than look."""

    def named(self, path: str, *, is_a_look: bool) -> bool | None:
        """Before each call. It gives None for a new path, and else whether the task had only looked at it."""
        path = os.path.normpath(path)
        before = None if path in self._states else self._is_only_seen.get(path)  # It may be trying again.
        for each in (path, *map(str, PurePath(path).parents)) if self._states else ():
            self._states.pop(each, None)
        self._is_only_seen[path] = is_a_look and before is not False
        return before

    def met(self, path: str) -> None:
        self._states[os.path.normpath(path)] = state_of(FOUND, path)

    def removed(self, path: str) -> None:
        self._states[os.path.normpath(path)] = MISSING

    def end_task(self) -> list[Event]:
        states, self._states, self._is_only_seen = self._states, {}, {}
        return [Event(FOUND, *each) for each in states.items()]
