"""The files of the items that a restart maps again, in calls with no save. The script tells its tracer of them.

What a call's items have read must be as they found it, or have been written again by this attempt.
"""

import os
from collections.abc import Callable, Iterator
from typing import NamedTuple

from treefold._driver.unsaved_calls import APPENDED, BEGAN, LOOKED, READ, RENEWED, UNWATCHED, WROTE
from treefold._runs.hiding import state_of

THE_SCRIPT = -1
"""In place of a call, for the script's reads of what such items have made."""
_UNKNOWN = "unknown"
"""The state of a file that a node saw otherwise than the script's machine does. Each may have its own."""


class ItemsUse(NamedTuple):
    call: int
    how: str
    """A file that is `BEGAN` has nothing but these items' bytes, if it still has that state."""
    state: str
    path: bytes


class ItemsFiles:
    def __init__(self, note: Callable[[ItemsUse], None]) -> None:
        self._keep = note
        self._earlier: dict[int, dict[str, ItemsUse]] = {}
        """Each call's last use of each file."""
        self._at_the_start: dict[str, str] = {}
        self._last_added: dict[str, ItemsUse] = {}
        """To each file, by earlier attempts."""
        self._outputs: set[str] = set()
        """Of earlier attempts."""
        self._read: set[tuple[int, str]] = set()
        self._written: set[tuple[int, str]] = set()
        self._renewed: set[str] = set()
        self._begun: dict[str, str] = {}
        """By this attempt's items, with the states in which they have left them."""

    def recall(self, uses: list[ItemsUse]) -> None:
        """Before the restart takes anything back."""
        for use in uses:
            self._earlier.setdefault(use.call, {})[path := os.fsdecode(use.path)] = use
            if use.how in (BEGAN, APPENDED):
                self._last_added[path] = use
            if use.how not in (READ, LOOKED):
                self._outputs.add(path)
            if path not in self._at_the_start:
                self._at_the_start[path] = state_of(path)

    def only_theirs(self) -> list[str]:
        """Those that can be removed, since the items will make them again."""
        return sorted(path for path, use in self._last_added.items() if use[1:3] == (BEGAN, state_of(path)))

    def has_written(self, path: str) -> bool:
        return path in self._outputs

    def note(self, call: int, how: str, state: str, path: str) -> None:
        key = call, path
        if how in (READ, LOOKED):
            if key in self._written or (how == LOOKED and key in self._read):
                return
            self._read.add(key)
            state = state if state == state_of(path) else _UNKNOWN
        elif how in (BEGAN, APPENDED):
            # Nothing shows whose the bytes are between two tasks' reports.
            if key not in self._written and (how == BEGAN or path in self._begun):
                how, self._begun[path] = BEGAN, state
            else:
                how = APPENDED
                self._begun.pop(path, None)
            self._written.add(key)
        elif how in (WROTE, RENEWED):
            self._renewed.update([path] * (how == RENEWED))
            if key in self._written:
                return
            self._written.add(key)
        self._keep(ItemsUse(call, how, state, os.fsencode(path)))

    def begin_a_call(self) -> None:
        self._begun = {path: state for path, state in self._begun.items() if state == state_of(path)}

    def excuses_a_read(self, path: str, state: str) -> bool:
        """By the script. A file that a restart's items will make again may change later."""
        if (is_theirs := path in self._renewed or path in self._begun) and (THE_SCRIPT, path) not in self._read:
            self.note(THE_SCRIPT, READ, state, path)
        return is_theirs

    def misleads(self, call: int, path: str, state: str) -> bool:
        """Whether a read has found what an earlier attempt left, and not what that one had found."""
        earlier = self._earlier.get(call, {}).get(path)
        is_known = earlier and earlier.how == READ and earlier.state != _UNKNOWN
        return bool(earlier and is_known and earlier.state != state == self._at_the_start[path])

    def was_unwatched(self, call: int) -> bool:
        return any(use.how == UNWATCHED for use in self._earlier.get(call, {}).values())

    def spoilt(self, call: int, is_left: Callable[[str], bool]) -> Iterator[str]:
        """The inputs that are not what the call's items would have found."""
        for path, use, now in self._not_written_again(call):
            if use.how in (READ, LOOKED):
                is_same = use.state == now if use.how == READ else bool(now)
                # Other threads' calls share the number 0, so their inputs are judged as they are read.
                if is_left(path) if use.state == _UNKNOWN else call and not is_same:
                    yield path

    def grown(self, call: int) -> Iterator[str]:
        """Those that have the rows of the call's items already."""
        return (path for path, use, now in self._not_written_again(call) if now and use.how in (BEGAN, APPENDED))

    def _not_written_again(self, call: int) -> Iterator[tuple[str, ItemsUse, str]]:
        for path, use in sorted(self._earlier.get(call, {}).items()):
            if (now := state_of(path)) == self._at_the_start[path]:
                yield path, use, now
