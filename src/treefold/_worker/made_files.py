"""In a tracer: what a task has left where it found nothing. A later run would use that as it finds it, as a cache."""

import contextlib
import os
import stat
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import PurePath

from treefold._evidence import (
    APPENDED,
    LEFT,
    MADE,
    MISSING,
    OUTPUTS_LINK,
    REWRITTEN,
    SPECIAL,
    UPDATED,
    Event,
    is_of_a_file,
    look_at,
    state_of,
)
from treefold._tracing.system_calls import path_of


@dataclass
class _File:
    path: str
    state: str
    """As the task first found it."""
    first_use: str
    is_read: bool = False
    is_added_to: bool = False
    is_updated: bool = False


class MadeFiles:
    """All keys are real paths."""

    def __init__(self) -> None:
        self._files: dict[str, _File] = {}
        self._changed: dict[str, bool] = {}
        """Those that the task may have changed, with whether it has made, emptied or removed them."""
        self._databases: set[str] = set()
        """Those that an earlier task has left open."""

    def named(self, how: str, path: str, real: str, state: str, *, takes_what_is_there: bool = False) -> None:
        """Before the call. If it would fail on a file that is there, or keep it, `how` is never "emptied"."""
        file = self._files.setdefault(real, _File(path, state.partition(" -> ")[0], how))
        file.is_read |= how in ("read", "listed") or (how == "updating" and takes_what_is_there)
        file.is_added_to |= how in ("wrote", "updating") and (takes_what_is_there or is_of_a_file(state))
        file.is_updated |= how == "updating"
        if how == "updating" and state != MISSING:
            self.changed(real, is_emptied=False)

    def changed(self, real: str, *, is_emptied: bool) -> None:
        self._changed[real] = is_emptied or self._changed.get(real, False)

    def end_task(self, thread: int) -> list[Event]:
        being_written = {*_open_for_writing(thread)} if self._changed else set()
        events, databases = [], set[str]()
        for real, is_emptied in self._changed.items():
            if not ((file := self._files.get(real)) and os.path.lexists(real)):
                continue
            is_settled = real not in being_written or self._is_a_plain_database(real)
            is_changed = (state := look_at(real)[0]) != file.state or is_emptied or not is_settled
            if is_changed and is_of_a_file(state) and not os.path.islink(real):
                events.append(Event(LEFT, real, state if is_settled else SPECIAL))
                if os.path.normpath(file.path) != real:
                    events.append(_link_to(real, file.path))
                if file.is_added_to and (file.state == MISSING or not is_emptied):
                    events.append(Event(LEFT, real, UPDATED if file.is_updated else APPENDED))
                    if not (is_settled or file.is_updated):  # It can only grow from here.
                        events.append(Event(LEFT, real, state))
            if is_changed and file.state != MISSING:
                events.append(Event(REWRITTEN, real, SPECIAL))
            elif is_settled:
                databases |= {real} & being_written
                if file.state == MISSING and self._may_be_a_cache(real, file):
                    events.append(Event(MADE, file.path, state_of(MADE, file.path)))
        self._files = {real: _File(real, look_at(real)[0], "updating") for real in databases}
        self._changed, self._databases = dict.fromkeys(databases, False), databases
        return events

    def _is_a_plain_database(self, real: str) -> bool:
        """An SQLite connection that is dropped stays open until a collection. Closing it changes no such file."""
        return (real in self._databases or f"{real}-journal" in self._changed) and not os.path.exists(f"{real}-wal")

    def _may_be_a_cache(self, real: str, file: _File) -> bool:
        """Other items may yet add to a log or a folder, after the last save."""
        if not file.is_read and (file.is_added_to or (os.path.isdir(real) and not os.path.islink(real))):
            return False
        above = filter(None, (self._files.get(str(each)) for each in PurePath(real).parents))
        return file.first_use != "emptied" or any(
            each.state == MISSING and each.first_use not in ("emptied", "wrote") for each in above
        )


def _link_to(real: str, path: str) -> Event:
    """One stands for all the files of a folder."""
    if os.path.islink(path):
        return Event(OUTPUTS_LINK, path, real)
    return Event(OUTPUTS_LINK, os.path.dirname(path), os.path.dirname(real))


def _open_for_writing(thread: int) -> Iterator[str]:
    for each in os.listdir(f"/proc/{thread}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if os.lstat(f"/proc/{thread}/fd/{each}").st_mode & stat.S_IWUSR:
                yield path_of(thread, int(each))
