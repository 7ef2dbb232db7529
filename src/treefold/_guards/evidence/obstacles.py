"""In a tracer: what a task found in its way, or cleared out of it, and then had no more to do with.

A task that goes on to use the path has only made sure of it, as `mkdir -p` does, and that use is what counts.
"""

import os
from pathlib import PurePath

from treefold._guards.evidence.states import FOUND, MISSING, Event, state_of


class Obstacles:
    def __init__(self) -> None:
        self._states: dict[str, str] = {}
        self._is_only_seen: dict[str, bool] = {}
        """The paths that the task has named, each with whether it has done no more than look."""
        self.first_change = ""
        """The path that the call at hand may make or remove, if the task has at most looked at it so far."""
        self.is_exclusive = False
        """Whether that call fails if anything is there."""

    def begin(self, call: str) -> None:
        self.first_change, self.is_exclusive = "", call.startswith(("mkdir", "link", "symlink"))

    @property
    def may_be_met(self) -> bool:
        return self.is_exclusive and bool(self.first_change)

    def named(self, name: str, *, is_a_look: bool) -> bool:
        """For each path of a call, last the one that it changes. It gives whether the task had only looked at it."""
        path = os.path.normpath(name)
        before = None if path in self._states else self._is_only_seen.get(path)  # It may be trying again.
        for each in (path, *map(str, PurePath(path).parents)) if self._states else ():
            self._states.pop(each, None)
        self._is_only_seen[path] = is_a_look and before is not False
        self.first_change = "" if before is False else name
        return bool(before)

    def met(self, path: str) -> None:
        self._states[os.path.normpath(path)] = state_of(FOUND, path)

    def removed(self, path: str) -> None:
        self._states[os.path.normpath(path)] = MISSING

    def end_task(self) -> list[Event]:
        states, self._states, self._is_only_seen = self._states, {}, {}
        return [Event(FOUND, *each) for each in states.items()]
