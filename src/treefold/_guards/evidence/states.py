"""What the values of a job with a checkpoint depend on, outside the job. It resumes only if each is in the same state.

A worker's tracer logs *events*, which `inputs_among` reduces to *uses*. Any process can give a use's present state.
"""

import contextlib
import functools
import hashlib
import importlib.metadata
import json
import os
import re
import stat
import sys
from collections.abc import Iterable
from concurrent.futures import Future
from typing import NamedTuple, Protocol, Self

from treefold._guards.evidence.compiled_code import variables_named_by
from treefold._guards.evidence.paths import exists, is_file, is_link
from treefold._guards.evidence.whereabouts import is_a_sessions_variable
from treefold._guards.tracing.program_files import examine
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.file_stamps import digest_at, digest_of_part, opened, times_of, with_any_ctime
from treefold._system.interpreter import prefixes
from treefold._system.machine import core_versions, installs, versions_in
from treefold._system.threads import Threads

VERSION = 5
"""Of what is noted, and what it means. A save of another is not resumed, even if its build has the same name."""
MISSING, OUT_OF_REACH, FOLDER, SPECIAL = "", "out of reach", "a folder", "no file"
LISTINGS = ("listed", "searched")
"""Of a folder that was searched for modules, only those count."""
BLANK, FILLED = "blank", "filled"
"""A file that an open would have made, and that was missing or empty. One that a task has then filled is an output."""
MADE = "made"
"""What a task has left where it had found nothing. It must be as it was left, or gone."""
REWRITTEN = "rewritten"
"""The real path of a file that a task found and changed. It is an output, whichever task made it or looked at it."""
LEFT = "left"
"""The real path of an output, with its state as the task ended."""
UPDATED = "updated"
"""A further state of one that was open for reading too."""
UNSIGNED = "unsigned"
"""A further state of one whose file system cannot show that a repeat has emptied it. See `signatures`."""
CONTESTED = "contested"
"""A further state of one that is sure to be whole only if its item has not been repeated on another node."""
EXPOSED = "exposed"
"""A further state of one that an earlier run's worker had not finished, and can still reach through a hard link."""
AT_THE_END = "at the end, "
"""It begins a further state of one that items have added to: that in which the caller saw it as the call ended."""
A_LINK = "a link, "
"""It begins the state of a symbolic link that is `LEFT` or `MADE`."""
ADDED = "added"
"""The real path of an output that a task has only made longer. The state is an `Addition`."""
REMOVED = "removed"
"""The real path of a file or folder that a task has removed, with the times of its folder, which say when."""
TEMPORARY = "temporary"
"""A file that a task has left in a worker's $TMPDIR."""
TAKEN_OVER = "taken over"
"""The real path of an output that another job had signed, whose worker may be alive.

The state is that job's id, a NUL, and the file's times after the task's last write.
"""
SET_UP = "set up"
"""A path that a cached call or `setup` has changed. The state is a number: see `_system/file_changes`."""
JOB = "job"
"""The id of one that has been run for the call."""
MARKER = "marker"
"""The real path of an empty folder that a task has made. The state is `FOLDER` if a task has found or used it."""
NEW = "new"
"""The real path of an output that was missing before this task. Only a submitted script's tracer needs to know."""
OUTPUTS = (LEFT, ADDED, REMOVED, MADE, TEMPORARY, TAKEN_OVER, MARKER, NEW)
LOGGED = "logged"
"""The real path of a file to which the caller has written workers' records or prints. The state is an `Addition`."""
REMOTE = "remote"
"""A server was asked, so the values may depend on anything. The name is the first one's port or Unix socket."""
FOUND = "found"
"""Only whether a file or a folder is there has mattered. See `obstacles`."""
INSTALLED = "installed"
"""A file in the system's folders was read or run. Each machine has a copy of its own, so the state is a digest."""
PROGRAM = "program"
"""The call computes with the build that has this digest, and nodes that have another sit out."""
VARIABLES = "variables"
"""A program was run, which may ask for any. The state has the names of those that count."""
COMPILED = "compiled"
"""A shared library that reads variables is loaded. The state has the names of those that are set, and that it names."""
OUTPUTS_LINK = "output's link"
"""The name by which a task has reached an output or its folder, if that has a link. The state is where it leads."""
DENIED = "denied"
"""A call has failed for want of rights, which are the state. They can change while the file stays as it is."""
TIMED = "timed"
"""The user's code has taken a `stat` apart without naming a field."""
FOLDERS_TIME, ATTRIBUTES = "folder's time", "attributes"
"""The user's code has taken a folder's mtime, or asked for extended attributes."""
UNDATED = "undated"
"""Said of a file that was read, if it could change and keep its times."""
PACKAGE = "package"
"""An installed one, of which some process has used a file. Only the worker can tell its version."""
PLUG_INS = "plug-ins"
"""A group of entry points that some code has asked for, or `ALL_PACKAGES` if it has gone through the distributions."""
ALL_PACKAGES = "of all installed packages"
BYTES, DATE, PARTS = "bytes", "date", "parts"
CONTENT_OF = {"read": BYTES, "looked": DATE, "dated": DATE, MADE: BYTES}
"""What a way of using a file shows of it. If that is the same, its other times do not matter."""
CONTENT, PENDING = "content ", "pending"
_LARGEST_LINKED_BYTES, _MOST_DIGESTS_AT_ONCE = 1 << 30, 4
_NOT_THE_USERS = re.compile(r"__pycache__/|.*\.treefold_unfinished-[0-9a-f]{16}")
"""In a listing. The second is the mark that `out=` puts beside a file."""


class PythonSetup(Protocol):
    """The Python that a caller's workers run in, as their node knows it."""

    path: list[str]
    prefixes: list[str]

    def environment(self) -> dict[bytes, bytes]: ...
    def versions(self) -> dict[str, str]: ...


class Use(NamedTuple):
    how: str
    """One of `LISTINGS`, `OUTPUTS`, `BLANK`, `REWRITTEN`, `DENIED`, `TIMED`, `UNDATED`, "read", "looked",
    "dated" (another process looked), `FOLDERS_TIME`, `ATTRIBUTES`, "link", `OUTPUTS_LINK`, "variable", "library",
    `PLUG_INS`, `REMOTE`, `FOUND`, `INSTALLED`, `VARIABLES`, `COMPILED`, and "unwatched", whose name says why.

    With `BYTES` or `DATE`, the state is a file's, a NUL and that content."""
    name: str
    state: str

    def as_a_note(self) -> bytes:
        """A driver unpickles every note, and a node may not import `pickle`. This is protocol 0."""
        texts = (each.replace("\\", "\\u005c").replace("\n", "\\u000a").encode("raw_unicode_escape") for each in self)
        return b"c%s\nUse\n(V%s\nV%s\nV%s\ntR." % (__name__.encode(), *texts)


class Addition(NamedTuple):
    """A file's bytes from `start` to its end, as a task has left them."""

    times: str
    inode: int
    start: int
    digest: str

    @property
    def stop(self) -> int:
        return size_in(self.times)

    @classmethod
    def parse(cls, state: str) -> Self:
        times, inode, start, digest = state.rsplit(" ", 3)
        return cls(times, int(inode), int(start), digest)

    def state(self) -> str:
        return " ".join(map(str, self))


def claim_of(parts: list[Addition]) -> str:
    """That a file holds them: their size, their digest and their bounds. Its content of kind `PARTS` is "" if not."""
    size, digest = sum(each.stop - each.start for each in parts), _digest("".join(it.digest for it in parts).encode())
    return " ".join([str(size), digest, *(f"{each.start}-{each.stop}" for each in parts)])


def _holds(name: str, claim: str) -> bool:
    _, digest, *bounds = claim.split()
    with opened(os.fsencode(name)) as file:
        return digest == _digest("".join(digest_of_part(file, *map(int, each.split("-"))) for each in bounds).encode())


class Event(NamedTuple):
    how: str
    """Also "source" (the worker's own read of a Python file), `PACKAGE`, "updating", "wrote" or "emptied"."""
    name: str
    state: str = ""
    real: str = ""
    """The path without links."""

    def line(self) -> bytes:
        return json.dumps(self).encode() + b"\n"


def events_in(log: bytes) -> list[Event]:
    """A kill may have cut the last line short."""
    return [Event(*json.loads(line)) for line in log.split(b"\n")[:-1]]


def inputs_among(events: Iterable[Event], written: set[str], *, is_complete: bool) -> list[Use]:
    """Those of one task. `written` has the worker's outputs, and gains the task's.

    What the task has emptied or made is its own, and to look at an output is no use of it. If the log `is_complete`, a
    file that was opened for updating has a later event if it was read.
    """
    own, used = set[str](), list[Event]()
    for event in events:
        if event.how in ("emptied", "wrote"):
            written.add(event.real)
        if event.how == "emptied":
            own.add(event.real)
        elif event.real not in own and event.how != "wrote" and not (event.how == "updating" and is_complete):
            used.append(event)
    uses = []
    for how, name, state, real in used:
        is_a_look = how in ("looked", "dated")
        if not (real and real in written and (is_a_look or state == MISSING)):
            uses.append(
                Use("read" if how == "updating" or (is_a_look and not is_of_a_file(state)) else how, name, state)
            )
    return list(dict.fromkeys(uses))


def uses_left_in(tail: bytes, *, is_cut: bool) -> list[Use]:
    """Of the log of a worker that has died. It had zeroed what it had told of."""
    _, told, log = tail.rpartition(b"\0")
    with contextlib.suppress(ValueError, TypeError, AttributeError):  # User code can write there too.
        if told or not is_cut:
            return [use for use in inputs_among(events_in(log), set(), is_complete=False) if use.how != PACKAGE]
    return [Use("unwatched", "a worker died with more files in use than its node can tell of", SPECIAL)]


def notes_left_in(tail: bytes, is_cut: bool) -> list[bytes]:
    return [use.as_a_note() for use in uses_left_in(tail, is_cut=is_cut)]


def look_at(path: str) -> tuple[str, str]:
    """Its state, which outlasts a reboot, and its path without links. Where a link leads is part of the state."""
    try:
        descriptor = os.open(path, os.O_PATH)
        try:
            status, real = os.fstat(descriptor), os.readlink(f"/proc/self/fd/{descriptor}")
        finally:
            os.close(descriptor)
        state = (
            times_of(status) if stat.S_ISREG(status.st_mode) else FOLDER if stat.S_ISDIR(status.st_mode) else SPECIAL
        )
    except OSError as error:
        state = MISSING if isinstance(error, FileNotFoundError | NotADirectoryError) else OUT_OF_REACH
        real = os.path.realpath(path)
        if not is_link(path):
            return state, real
    return state if real == os.path.normpath(path) else f"{state} -> {real}", real


def real_path_of(use: Use) -> str:
    return use.state.partition(" -> ")[2] or os.path.normpath(use.name)


def is_beside_a_database(path: str, suffix: str) -> bool:
    """Even a reader of an SQLite file makes and fills an index of its log, "-shm"."""
    return path.endswith(suffix) and is_file(path.removesuffix(suffix))


def is_blank(state: str) -> bool:
    return state == MISSING or state.startswith("0 ")


def is_of_a_file(state: str) -> bool:
    return bool(re.match(r"\d+ -?\d+ ", state))


def size_in(state: str) -> int:
    return int(state.partition(" ")[0])


def content_of(kind: str, name: str, times: str) -> str:
    """With this process's rights to the file. Empty unless it has that size and those times throughout."""

    def is_same(status: os.stat_result) -> bool:
        return times in (times_of(status), with_any_ctime(times_of(status)))

    with contextlib.suppress(OSError, ValueError):
        if kind == PARTS:
            return PARTS * _holds(name, times)
        rights = rights_to(name)
        if kind == BYTES:
            return (digest := digest_at(name, is_same)) and f"{size_in(times)} {digest} {rights}"
        return f"{with_any_ctime(times)} {rights}" if is_same(os.stat(name)) else ""
    return ""


def rights_to(path: str) -> int:
    """An error of the disk gives none, which is a change."""
    return sum(each for each in (os.R_OK, os.W_OK, os.X_OK) if os.access(path, each))  # noqa: TID251


@functools.lru_cache(1024)
def contents_before_a_link(name: str, state: str) -> list[tuple[str, str]]:
    """Each hard link moves a file's ctime, so nobody could tell afterwards what it held. `state` has any ctime."""
    if size_in(state) > _LARGEST_LINKED_BYTES:
        return []
    contents = ((kind, content_of(kind, name, state.partition(" -> ")[0])) for kind in (BYTES, DATE))
    return [(kind, f"{state}\0{content}") for kind, content in contents if content]


@functools.cache
def _digesters() -> Threads:
    return Threads(_MOST_DIGESTS_AT_ONCE, "treefold-digest")


@functools.lru_cache(1 << 14)
def _coming_content(question: str, name: str) -> Future[str]:
    """The question begins with a token of the call's, since a write through a map need not move the times."""
    _, kind, times = question.split(" ", 2)
    return _digesters().submit(content_of, kind, name, times)


@functools.lru_cache(1 << 14)
def _digest_of_installed(name: str, times: str) -> str:
    return digest_at(name, lambda status: times_of(status) == times) or times


def state_of(how: str, name: str, python: PythonSetup | None = None) -> str:
    """By default, in this process's Python as it began. Ask again for a content that is `PENDING`."""
    if how.startswith(CONTENT):
        try:
            content = _coming_content(how.removeprefix(CONTENT), name)
        except RuntimeError:  # No thread is to be had.
            return ""
        return content.result() if content.done() else PENDING
    if how in ("variable", VARIABLES, COMPILED):
        variables = python.environment() if python else VARIABLES_AT_START
        if how == COMPILED:
            return " ".join(variables_named_by(name, variables, python.prefixes if python else prefixes()))
        if how == VARIABLES:
            return " ".join(sorted(each for each in map(os.fsdecode, variables) if not is_a_sessions_variable(each)))
        value = variables.get(os.fsencode(name))
        if value and name == "PATH":
            value = _without_the_jobs_folder(value, variables.get(b"TMPDIR"))
        return MISSING if value is None else _digest(value)
    if how == FOUND and look_at(name)[1] != entry_of(name.rstrip("/")):
        return A_LINK
    if how in (FOUND, INSTALLED):
        if not is_of_a_file(state := look_at(name)[0].partition(" -> ")[0]):
            return state
        return "a file" if how == FOUND else _digest_of_installed(name, state)
    if how == "library":
        return (python.versions() if python else versions_in(sys.path) | core_versions()).get(name, MISSING)
    if how == PLUG_INS:
        return _state_of_plug_ins(name, python.path if python else sys.path)
    with contextlib.suppress(OSError, ValueError):
        if how in ("link", OUTPUTS_LINK):
            is_cleared = os.path.realpath(name) == os.path.normpath(name) and not exists(os.path.dirname(name))
            return MISSING if how == OUTPUTS_LINK and is_cleared else os.path.realpath(name)
        if how == PROGRAM:
            return examine(name, opened).digest.decode()
        if how == DENIED:
            return f"rights {rights_to(name)}"
        if how == FOLDERS_TIME:
            return f"time {os.stat(name).st_mtime_ns}"
        if how == ATTRIBUTES:
            return _digest(repr([(each, os.getxattr(name, each)) for each in sorted(os.listxattr(name))]).encode())
        if how == MADE:
            return _state_as_made(name)
        if how == BLANK:
            return MISSING if is_blank(state := look_at(name)[0]) else state
        if how not in LISTINGS:
            return look_at(name)[0]
        with os.scandir(name) as entries:
            names = {each.name + "/" * each.is_dir(follow_symlinks=False) for each in entries}
        theirs = (each for each in names if not _NOT_THE_USERS.fullmatch(each))
        counted = (each for each in theirs if how == "listed" or _is_a_module(f"{name}/{each}"))
        return _digest(b"\0".join(sorted(map(os.fsencode, counted))))
    return OUT_OF_REACH


def _without_the_jobs_folder(path: bytes, temp_folder: bytes | None) -> bytes:
    """Grid Engine puts each job's own $TMPDIR on the search path. Only the names of the programs there count."""
    folders = path.split(b":")
    if temp_folder and temp_folder in folders:
        with contextlib.suppress(OSError), os.scandir(temp_folder) as entries:
            programs = sorted(each.name for each in entries if each.is_file() and each.stat().st_mode & 0o111)
            folders = [b"\0".join(programs) if each == temp_folder else each for each in folders]
    return b":".join(folders)


def entry_of(path: str) -> str:
    """Without links, but for its last part."""
    folder, name = os.path.split(path)
    return os.path.join(os.path.realpath(folder), name)


def _state_as_made(path: str) -> str:
    try:
        status = os.lstat(path := path.rstrip("/"))
    except (FileNotFoundError, NotADirectoryError):
        return MISSING
    if stat.S_ISLNK(status.st_mode):
        state = f"{A_LINK}{_digest(os.readlink(os.fsencode(path)))}"
    elif stat.S_ISDIR(status.st_mode):
        state = state_of("listed", path)
    else:  # Each further hard link moves the ctime.
        state = with_any_ctime(times_of(status)) if status.st_nlink > 1 else times_of(status)
    return state if (real := entry_of(path)) == os.path.normpath(path) else f"{state} -> {real}"


def _state_of_plug_ins(group: str, path: list[str]) -> str:
    """Only these folders are sure to be on the paths of both a node and its workers."""
    sites, found = [each for each in path if each.endswith(("site-packages", "dist-packages"))], set[str]()
    for distribution in importlib.metadata.distributions(path=sites):
        with contextlib.suppress(OSError, ValueError, TypeError):  # Its file may be malformed.
            points = (each for each in distribution.entry_points if group in (each.group, ALL_PACKAGES))
            found.update(f"{each.name} = {each.value}" for each in points)
    if group == ALL_PACKAGES:
        found.update(name for _, in_it in installs(sites) for name, _ in in_it)
    return _digest(repr(sorted(found)).encode()) if found else MISSING


def _is_a_module(path: str) -> bool:
    return path.endswith((".py", ".pyc", ".so")) or exists(f"{path}/__init__.py")


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:32]
