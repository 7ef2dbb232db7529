"""In a tracer: the files that a task has left. A later run takes one that was missing as it finds it, as a cache."""

import contextlib
import ctypes
import functools
import os
import stat
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path, PurePath
from typing import NamedTuple

from treefold._guards.evidence.paths import exists, is_file, is_folder, is_link
from treefold._guards.evidence.signatures import Signatures, job_that_may_write, never_replace
from treefold._guards.evidence.states import (
    ADDED,
    BYTES,
    CONTESTED,
    EXPOSED,
    LEFT,
    MADE,
    MISSING,
    NEW,
    OUTPUTS_LINK,
    REMOVED,
    REWRITTEN,
    SPECIAL,
    TAKEN_OVER,
    UNSIGNED,
    UPDATED,
    Addition,
    Event,
    content_of,
    entry_of,
    is_of_a_file,
    look_at,
    size_in,
    state_of,
)
from treefold._guards.evidence.syncing import Syncer
from treefold._guards.tracing.system_calls import path_of
from treefold._libraries.mpi import World
from treefold._system.file_stamps import LATER_BYTES_PER_S, digest_at, digest_of_part, opened, times_at

_HEAD_BYTES = 1 << 16
"""A shorter file is digested whole, since another item may have written its header."""
_LEAST_DATA_BYTES = 256
"""Every file of HDF5's or SQLite's is longer. A lock's file holds a host and a process id at most."""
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


class Cut(NamedTuple):
    effects: list[Callable[[], None]]
    """What is to be done if the call succeeds."""
    late: Callable[[str], None] | None = None
    """A missing file takes no mark, so its open must not empty what another task makes meanwhile. This does that."""


class MadeFiles:
    """All keys are real paths."""

    def __init__(self, worker: int) -> None:
        self._files: dict[str, _File] = {}
        self._changed: dict[str, bool] = {}
        """Those that the task may have changed, with whether it has made, emptied or removed them."""
        self._written_to: dict[str, int] = {}
        """How far the task had written those that it has made or emptied, when it last closed them."""
        self._locks: set[str] = set()
        """Those that it has locked, and closed without writing. Other tasks empty them too, and destroy nothing."""
        self._tried: set[str] = set()
        """Those whose locks it has tried, and that may yet turn out to hold data."""
        self._let_go: dict[str, tuple[str, str]] = {}
        """The times and bytes of those that it has taken over, when it last had them open."""
        self._inodes: dict[str, int] = {}
        """Of those that it has cut. A rival may put another file in the place of one before that is signed."""
        self._worker, self._signatures = worker, Signatures(worker)
        self._last_digest = "", "", ""
        """A name, a state and that content."""
        self._began, self._digested_bytes = time.monotonic(), 0
        self._syncer = Syncer()
        self._earlier_runs: tuple[str, ...] = ()

    def begin_task(self, job: str, *earlier_runs: str) -> None:
        self._signatures.job, self._earlier_runs = job, earlier_runs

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
            _, position, _, flags, *rest = file.read().split()
            if int(flags, 8) & os.O_ACCMODE:  # One that reads too, as HDF5 does, may cut the file behind its position.
                self._written_to[real] = max(os.stat(real).st_size, int(position) * (int(flags, 8) & os.O_WRONLY))
                self._let_go.pop(real, None)
                self._locks.discard(real)
                if "lock:" in rest and int(flags, 8) & os.O_WRONLY and not self._written_to[real]:
                    self._locks.add(real)
                if self._earlier_job(real) and not _has_another_hold(thread, descriptor, real):
                    times = _times_once_written(real)
                    self._let_go[real] = times, self._whole_content(real, times)

    def locking(self, thread: int, descriptor: int, *, only_tries: bool) -> None:
        """Other programs may have a lock's file open. But HDF5 and SQLite lock files of data, which they read too."""
        if (real := path_of(thread, descriptor)) in self._signatures.cut:
            with contextlib.suppress(FileNotFoundError):
                if only_tries and os.lstat(f"/proc/{thread}/fd/{descriptor}").st_mode & stat.S_IRUSR:
                    self._tried.add(real)
                else:
                    never_replace(real)

    def _earlier_job(self, real: str) -> str:
        return job if (job := self._signatures.taken_over.get(real, "")) != self._signatures.job else ""

    def opening(self, path: str) -> None:
        """The task may itself make it shorter."""
        if self._written_to:
            self._written_to.pop(real := os.path.realpath(path), None)
            self._let_go.pop(real, None)
            self._locks.discard(real)

    def unlinking(self, path: str) -> list[Callable[[], object]]:
        cut = self._signatures.cut
        return [lambda: cut.pop(real, "")] if cut and (real := entry_of(path)) in cut else []

    def cutting(self, path: str, flags: int = 0) -> Cut:
        """Before a truncation, or an open with these flags."""
        if (real := os.path.realpath(path)) not in self._files:
            return Cut([])
        is_there = is_file(real)
        if not flags:
            is_cut = real not in self._signatures.cut  # What a rival has torn since then would stay torn.
        elif is_there:
            is_cut = flags & (os.O_TRUNC | os.O_EXCL) == os.O_TRUNC
        else:
            is_cut = bool(flags & os.O_TRUNC or not flags & os.O_APPEND)
        if is_cut and is_there:
            file = self._files[real]
            may_be_open = file.is_read or file.is_added_to or real in self._signatures.cut
            job = flags and job_that_may_write(real, self._earlier_runs)
            if job and not (may_be_open and any(_has_another_hold(it, -1, real) for it in _traced_with(self._worker))):
                self._signatures.shut_out(real, self._earlier_runs)
            self._before_cutting(real)
        late = functools.partial(self._cut_late, real, flags) if flags and not is_there else None
        sign = functools.partial(self._signatures.after_cutting, real, bool(flags & os.O_EXCL))
        return Cut([sign], late) if is_cut else Cut([])

    def _before_cutting(self, real: str) -> None:
        self._inodes[real] = _inode_at(real)
        self._signatures.before_cutting(real, lambda: self._bytes_of(real, look_at(real)[0]))

    def _cut_late(self, real: str, flags: int, open_file: str) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The process may have been killed.
            status = os.stat(open_file)
            if flags & os.O_TRUNC and stat.S_ISREG(status.st_mode) and status.st_size:  # Another has made it meanwhile.
                self._before_cutting(real)
                os.truncate(open_file, 0)
            self._inodes[real] = status.st_ino

    def moving(self, old: str, new: str) -> list[Callable[[], None]]:
        return [self._signatures.moving(old, new), lambda: self._written_to.update({new: self._written_to.pop(old, 0)})]

    def end_task(self, thread: int) -> list[Event]:
        """No later call names a file that stays open, so it is looked at after every task."""
        still_open = dict(sorted(_open_for_writing(thread))) if self._changed else {}
        events, kept = [], dict[str, _File]()
        while self._tried:
            with contextlib.suppress(OSError):
                if os.path.getsize(real := self._tried.pop()) < _LEAST_DATA_BYTES:
                    never_replace(real)
        self._signatures.end_task()
        self._last_digest = "", "", ""  # A write within one tick of the clock moves no times.
        for real, is_emptied in self._changed.items():
            if not (file := self._files.get(real)):
                continue
            if not exists(real, follow=False):
                if real in self._signatures.cut:  # The task has not removed it.
                    events.append(Event(LEFT, real, CONTESTED))
                # Another task may have left it, or another rank have used it.
                if is_of_a_file(file.state) or file.state == SPECIAL or file.is_added_to or World.place:
                    events.append(Event(REMOVED, real, _times_above(real)))
                    events += [Event(NEW, real, SPECIAL)] * (file.state == MISSING)
                continue
            state, first = look_at(real)[0], len(events)
            if (job := self._earlier_job(real)) and real not in still_open and is_of_a_file(state):
                events.append(Event(TAKEN_OVER, real, f"{job}\0{self._last_own_state(real, state)}"))
                if self._is_exposed(real, state):
                    events.append(Event(LEFT, real, EXPOSED))
            if real not in still_open and is_of_a_file(state) and self._may_be_torn(real, state):
                events.append(_spoilt(real, state))
                continue
            if real in self._signatures.unsigned:
                events.append(Event(LEFT, real, UNSIGNED))
            elif real not in still_open and is_of_a_file(state) and self._is_contested(real, state):
                events.append(Event(LEFT, real, CONTESTED))
            is_changed = state != file.state or is_emptied
            file.is_streamed = (file.is_streamed or (is_emptied and real in still_open)) and not still_open.get(real)
            if is_link(real):
                events.append(Event(LEFT, real, state_of(MADE, real)))
            elif is_changed and is_of_a_file(state):
                events += _left(real, file, state)
                if os.path.normpath(file.path) != real:
                    events.append(_link_to(real, file.path))
            if file.state == MISSING and not is_folder(real):
                events.append(Event(NEW, real, SPECIAL))
            if is_changed and file.state != MISSING:
                events.append(Event(REWRITTEN, real, SPECIAL))
            elif real not in still_open and file.state == MISSING and self._may_be_a_cache(real, file):
                events.append(Event(MADE, file.path, state_of(MADE, file.path)))
            if real in still_open:
                kept[real] = replace(file, state=state, is_added_to=False, is_overwritten=False)
            elif is_emptied and not file.is_updated:
                events += self._digests(events[first:])
        events += self.sync(self._changed)
        self._files, self._changed, self._written_to = kept, dict.fromkeys(kept, False), {}
        self._signatures, self._inodes, self._let_go = Signatures(self._worker), {}, {}
        self._locks.clear()
        return events

    def sync(self, paths: Iterable[str]) -> list[Event]:
        """After their states have been taken. No save vouches for a file that its disk has not taken."""
        states = ((real, look_at(real)[0]) for real in self._syncer.failures_among(paths))
        return [_spoilt(real, state if is_of_a_file(state) else f"0 0 {time.time_ns()}") for real, state in states]

    def _last_own_state(self, real: str, state: str) -> str:
        """After its `close`, a program that had inherited a file may make it longer, and `copy2` sets its times."""
        then, content = self._let_go.get(real, ("", ""))
        if then in ("", state) or size_in(then) != size_in(state):
            return state
        return state if content and content == self._whole_content(real, state) else then

    def _whole_content(self, real: str, state: str) -> str:
        """However large it is."""
        is_readable = real in self._files and not self._files[real].is_updated
        return content_of(BYTES, real, state).rpartition(" ")[0] if is_readable else ""

    def _may_be_torn(self, real: str, state: str) -> bool:
        """It is not if the rival has put back all that it destroyed."""
        if size_in(state) < self._written_to.get(real, 0):
            return True
        if real not in self._signatures.cut:
            return False
        # A rival signs before it takes its mark off, so this goes first.
        if self._signatures.others_marks(real) and (size_in(state) or real not in self._locks):
            return True
        return (destroyed := self._signatures.rivals(real)) is not None and not self._holds(real, state, destroyed)

    def _is_contested(self, real: str, state: str) -> bool:
        signatures = self._signatures
        if real not in signatures.cut or (real in self._locks and not size_in(state)):
            return False
        if not size_in(state):  # A rival may have removed it, and died as it made another.
            return not (signatures.has_signed_last(real) and self._inodes.get(real) == _inode_at(real))
        is_a_repeats = real in signatures.taken_over and not self._earlier_job(real)
        if is_a_repeats and not self._holds(real, state, signatures.cut[real]):
            return True  # The rival had not finished it.
        # What a rival has put back is what it saw before its cut, which may not have been all.
        return not self._written_to.get(real) and signatures.rivals(real) is not None

    def _is_exposed(self, real: str, state: str) -> bool:
        """It is not if the earlier run's worker had finished it."""
        found = self._signatures.linked.get(real)
        return found is not None and size_in(state) > 0 and found != digest_at(real, bool)

    def _holds(self, real: str, state: str, content: str) -> bool:
        return bool(content) and content == self._bytes_of(real, state)

    def _bytes_of(self, real: str, state: str) -> str:
        is_readable = is_of_a_file(state) and real in self._files and not self._files[real].is_updated
        return self._content(real, state).rpartition(" ")[0] if is_readable else ""

    def _digests(self, events: list[Event]) -> Iterator[Event]:
        """A repeat of the item may write the file again before a node has digested it, and never live to say so."""
        versions = {(each.name, each.state) for each in events if each.how in (LEFT, MADE) and is_of_a_file(each.state)}
        for name, state in versions:
            if content := self._content(name, state):
                yield Event(BYTES, name, f"{state}\0{content}")

    def _content(self, name: str, state: str) -> str:
        if self._last_digest[:2] == (name, state):
            return self._last_digest[2]
        if self._digested_bytes + size_in(state) > _FIRST_BYTES + LATER_BYTES_PER_S * (time.monotonic() - self._began):
            return ""
        self._digested_bytes += size_in(state)
        self._last_digest = name, state, content_of(BYTES, name, state.partition(" -> ")[0])
        return self._last_digest[2]

    def _may_be_a_cache(self, real: str, file: _File) -> bool:
        """Other items may yet add to a log or a folder, after the last save."""
        if not file.is_read and (file.is_added_to or (is_folder(real) and not is_link(real))):
            return False
        above = filter(None, (self._files.get(str(each)) for each in PurePath(real).parents))
        return file.first_use != "emptied" or any(
            each.state == MISSING and each.first_use not in ("emptied", "wrote") for each in above
        )


def takes_what_is_there(flags: int) -> bool:
    """Whether an open makes the file only if it is missing."""
    return flags & (os.O_CREAT | os.O_EXCL | os.O_TRUNC) == os.O_CREAT


def _spoilt(real: str, state: str) -> Event:
    """With a state that no file has."""
    return Event(LEFT, real, f"{size_in(state) + 1} {state.partition(' ')[2]}")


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


def _has_another_hold(thread: int, descriptor: int, real: str) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It may have ended.
        others = {*map(int, os.listdir(f"/proc/{thread}/fd"))} - {ctypes.c_int(descriptor).value}
        is_mapped = os.fsencode(f" {real}\n") in Path(f"/proc/{thread}/maps").read_bytes()
        return is_mapped or any(path_of(thread, each) == real for each in others)
    return False


def _traced_with(worker: int) -> Iterator[int]:
    """It, and the live processes that it has started."""
    yield worker
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            status = Path(f"/proc/{process}/status").read_bytes()
            if b"\nTracerPid:\t%d\n" % os.getpid() in status and b"\nVmSize:" in status:
                yield int(process)


def _times_once_written(real: str) -> str:
    """A file server sets them when it gets the data."""
    with opened(os.fsencode(real)) as descriptor:
        os.fsync(descriptor)
    return times_at(real)


def _inode_at(path: str) -> int:
    with contextlib.suppress(OSError):
        return os.stat(path).st_ino
    return 0


def _times_above(path: str) -> str:
    return next(times for folder in PurePath(path).parents if (times := times_at(str(folder))))


def _link_to(real: str, path: str) -> Event:
    """One stands for all the files of a folder."""
    if is_link(path):
        return Event(OUTPUTS_LINK, path, real)
    return Event(OUTPUTS_LINK, os.path.dirname(path), os.path.dirname(real))


def _open_for_writing(thread: int) -> Iterator[tuple[str, bool]]:
    """Each path, with whether it is open for reading too."""
    for each in os.listdir(f"/proc/{thread}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if (mode := os.lstat(f"/proc/{thread}/fd/{each}").st_mode) & stat.S_IWUSR:
                yield path_of(thread, int(each)), bool(mode & stat.S_IRUSR)
