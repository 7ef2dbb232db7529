"""In a tracer: the files that a task has left. A later run takes one that was missing as it finds it, as a cache."""

import contextlib
import ctypes
import functools
import os
import stat
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import PurePath

from treefold._evidence.signatures import Signatures
from treefold._evidence.states import (
    ADDED,
    BYTES,
    LEFT,
    MADE,
    MISSING,
    OUTPUTS_LINK,
    REMOVED,
    REWRITTEN,
    SPECIAL,
    UNSIGNED,
    UPDATED,
    Addition,
    Event,
    content_of,
    is_of_a_file,
    look_at,
    size_in,
    state_of,
)
from treefold._system.file_stamps import LATER_BYTES_PER_S, digest_of_part, opened, times_at
from treefold._tracing.system_calls import path_of

_HEAD_BYTES = 1 << 16
"""A shorter file is digested whole, since another item may have written its header."""
_FIRST_BYTES = 1 << 30
"""How much of its outputs a new worker may digest. It earns more as it ages."""


@dataclass
class _File:
    path: str
    state: str
    """As the task first found it."""
    first_use: str
    is_read: bool = False
    is_added_to: bool = False
    is_updated: bool = False
    """It is open for reading too. Another worker that has it so would take a read of ours for its own."""
    is_appended_to: bool = False
    is_overwritten: bool = False
    """The task may have changed what it found there."""
    is_streamed: bool = False
    """The worker has emptied it, and keeps it open only for writing."""


class MadeFiles:
    """All keys are real paths."""

    def __init__(self) -> None:
        self._files: dict[str, _File] = {}
        self._changed: dict[str, bool] = {}
        """Those that the task may have changed, with whether it has made, emptied or removed them."""
        self._written_to: dict[str, int] = {}
        """How far the task had written those that it has made or emptied, when it last closed them."""
        self._signatures = Signatures()
        self._began, self._digested_bytes = time.monotonic(), 0

    def named(self, how: str, path: str, real: str, state: str, flags: int = 0) -> None:
        """Before the call, with its flags if it opens. If it would keep a file that is there, it has not "emptied"."""
        file = self._files.setdefault(real, _File(path, state.partition(" -> ")[0], how))
        appends = how == "wrote" and bool(flags & os.O_APPEND)
        file.is_read |= how in ("read", "listed") or (how == "updating" and takes_what_is_there(flags))
        file.is_added_to |= how in ("wrote", "updating") and (takes_what_is_there(flags) or is_of_a_file(state))
        file.is_updated |= how == "updating"
        file.is_appended_to |= appends
        file.is_overwritten |= how in ("emptied", "wrote", "updating") and not appends
        if how == "updating" and state != MISSING:
            self.changed(real, is_emptied=False)

    def changed(self, real: str, *, is_emptied: bool) -> None:
        self._changed[real] = is_emptied or self._changed.get(real, False)

    def closing(self, thread: int, descriptor: int) -> None:
        """A repeat of the item on another node may empty the file at any time, and never live to fill it."""
        if not (self._changed and self._changed.get(real := path_of(thread, descriptor))):
            return
        with contextlib.suppress(OSError), open(f"/proc/{thread}/fdinfo/{ctypes.c_int(descriptor).value}") as file:
            _, position, _, flags, *_ = file.read().split()
            if int(flags, 8) & os.O_ACCMODE:  # One that reads too, as HDF5 does, may cut the file behind its position.
                self._written_to[real] = max(os.stat(real).st_size, int(position) * (int(flags, 8) & os.O_WRONLY))

    def opening(self, path: str) -> None:
        """The task may itself make it shorter."""
        if self._written_to:
            self._written_to.pop(os.path.realpath(path), None)

    def cutting(self, path: str, flags: int = 0) -> list[Callable[[], None]]:
        """Before a truncation, or an open with these flags. It gives what is to be done if that succeeds."""
        if (real := os.path.realpath(path)) not in self._files:
            return []
        is_there = os.path.isfile(real)
        if not flags:
            is_cut = real not in self._signatures.cut  # What a rival has torn since then would stay torn.
        elif is_there:
            is_cut = flags & (os.O_TRUNC | os.O_EXCL) == os.O_TRUNC
        else:
            is_cut = bool(flags & os.O_TRUNC or not flags & os.O_APPEND)
        if is_cut and is_there:
            self._signatures.before_cutting(real, lambda: self._bytes_of(real, look_at(real)[0]))
        return [functools.partial(self._signatures.after_cutting, real, bool(flags & os.O_EXCL))] if is_cut else []

    def moving(self, old: str, new: str) -> list[Callable[[], None]]:
        return [self._signatures.moving(old, new), lambda: self._written_to.update({new: self._written_to.pop(old, 0)})]

    def end_task(self, thread: int) -> list[Event]:
        """No later call names a file that stays open, so it is looked at after every task."""
        still_open = dict(sorted(_open_for_writing(thread))) if self._changed else {}
        events, kept = [], dict[str, _File]()
        for real, is_emptied in self._changed.items():
            if not (file := self._files.get(real)):
                continue
            if not os.path.lexists(real):
                # Another task may have left it.
                if is_of_a_file(file.state) or file.state == SPECIAL or file.is_added_to:
                    events.append(Event(REMOVED, real, _times_above(real)))
                continue
            state, first = look_at(real)[0], len(events)
            if real not in still_open and is_of_a_file(state) and self._may_be_torn(real, state):
                events.append(Event(LEFT, real, f"{size_in(state) + 1} {state.partition(' ')[2]}"))  # No file has it.
                continue
            if real in self._signatures.unsigned:
                events.append(Event(LEFT, real, UNSIGNED))
            is_changed = state != file.state or is_emptied
            file.is_streamed = (file.is_streamed or (is_emptied and real in still_open)) and not still_open.get(real)
            if os.path.islink(real):
                events.append(Event(LEFT, real, state_of(MADE, real)))
            elif is_changed and is_of_a_file(state):
                events += _left(real, file, state)
                if os.path.normpath(file.path) != real:
                    events.append(_link_to(real, file.path))
            if is_changed and file.state != MISSING:
                events.append(Event(REWRITTEN, real, SPECIAL))
            elif real not in still_open and file.state == MISSING and self._may_be_a_cache(real, file):
                events.append(Event(MADE, file.path, state_of(MADE, file.path)))
            if real in still_open:
                kept[real] = replace(file, state=state, is_added_to=False, is_overwritten=False)
            elif is_emptied and not file.is_updated:
                events += self._digests(events[first:])
        self._files, self._changed, self._written_to = kept, dict.fromkeys(kept, False), {}
        self._signatures = Signatures()
        return events

    def _may_be_torn(self, real: str, state: str) -> bool:
        """It is not if the rival has put back all that it destroyed."""
        if size_in(state) < self._written_to.get(real, 0):
            return True
        destroyed = self._signatures.rivals(real) if real in self._signatures.cut else None
        return destroyed is not None and not (destroyed and destroyed == self._bytes_of(real, state))

    def _bytes_of(self, real: str, state: str) -> str:
        is_readable = is_of_a_file(state) and not self._files[real].is_updated
        return self._content(real, state).rpartition(" ")[0] if is_readable else ""

    def _digests(self, events: list[Event]) -> Iterator[Event]:
        """A repeat of the item may write the file again before a node has digested it, and never live to say so."""
        versions = {(each.name, each.state) for each in events if each.how in (LEFT, MADE) and is_of_a_file(each.state)}
        for name, state in versions:
            if content := self._content(name, state):
                yield Event(BYTES, name, f"{state}\0{content}")

    def _content(self, name: str, state: str) -> str:
        if self._digested_bytes + size_in(state) > _FIRST_BYTES + LATER_BYTES_PER_S * (time.monotonic() - self._began):
            return ""
        self._digested_bytes += size_in(state)
        return content_of(BYTES, name, state.partition(" -> ")[0])

    def _may_be_a_cache(self, real: str, file: _File) -> bool:
        """Other items may yet add to a log or a folder, after the last save."""
        if not file.is_read and (file.is_added_to or (os.path.isdir(real) and not os.path.islink(real))):
            return False
        above = filter(None, (self._files.get(str(each)) for each in PurePath(real).parents))
        return file.first_use != "emptied" or any(
            each.state == MISSING and each.first_use not in ("emptied", "wrote") for each in above
        )


def takes_what_is_there(flags: int) -> bool:
    """Whether an open makes the file only if it is missing."""
    return flags & (os.O_CREAT | os.O_EXCL | os.O_TRUNC) == os.O_CREAT


def _left(real: str, file: _File, state: str) -> Iterator[Event]:
    """Only the new part of a file that grows is digested, so a long job reads it once."""
    found, size = size_in(file.state) if is_of_a_file(file.state) else 0, size_in(state)
    has_only_grown = not file.is_overwritten and (size > found or (size == found and file.is_appended_to))
    if file.is_updated:
        yield Event(LEFT, real, UPDATED)
    elif file.is_appended_to or file.is_streamed:
        start = found if found > _HEAD_BYTES and not file.is_overwritten else 0
        with contextlib.suppress(OSError), opened(os.fsencode(real)) as descriptor:
            digest = digest_of_part(descriptor, start, size)
            yield Event(ADDED, real, Addition(state, os.fstat(descriptor).st_ino, min(start, size), digest).state())
            if has_only_grown:
                return
    yield Event(LEFT, real, state)


def _times_above(path: str) -> str:
    return next(times for folder in PurePath(path).parents if (times := times_at(str(folder))))


def _link_to(real: str, path: str) -> Event:
    """One stands for all the files of a folder."""
    if os.path.islink(path):
        return Event(OUTPUTS_LINK, path, real)
    return Event(OUTPUTS_LINK, os.path.dirname(path), os.path.dirname(real))


def _open_for_writing(thread: int) -> Iterator[tuple[str, bool]]:
    """Each path, with whether it is open for reading too."""
    for each in os.listdir(f"/proc/{thread}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if (mode := os.lstat(f"/proc/{thread}/fd/{each}").st_mode) & stat.S_IWUSR:
                yield path_of(thread, int(each)), bool(mode & stat.S_IRUSR)
