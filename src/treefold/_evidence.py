"""What the values of a job with a checkpoint depend on, outside the job. It resumes only if each is in the same state.

A worker's tracer logs *events*, which `inputs_among` reduces to *uses*. Any process can give a use's present state.
"""

import contextlib
import hashlib
import json
import os
import re
import stat
from collections.abc import Iterable
from typing import NamedTuple

from treefold._environment import VARIABLES_AT_START
from treefold._file_stamps import times_of
from treefold._machine import installed_versions

MISSING, OUT_OF_REACH, FOLDER, SPECIAL = "", "out of reach", "a folder", "no file"
LISTINGS = ("listed", "searched")
"""Of a folder that was searched for modules, only those count."""


class Use(NamedTuple):
    how: str
    """One of `LISTINGS`, "read", "link", "variable", "library", and "unwatched", whose name says why."""
    name: str
    state: str

    def as_a_note(self) -> bytes:
        """A driver unpickles every note, and a node may not import `pickle`. This is protocol 0."""
        texts = (each.replace("\\", "\\u005c").replace("\n", "\\u000a").encode("raw_unicode_escape") for each in self)
        return b"c%s\nUse\n(V%s\nV%s\nV%s\ntR." % (__name__.encode(), *texts)


class Event(NamedTuple):
    how: str
    """Also "looked", "source" (the worker's own read of a Python file), "updating", "wrote" or "emptied"."""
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
        if event.how in ("emptied", "wrote", "updating"):
            written.add(event.real)
        if event.how == "emptied":
            own.add(event.real)
        elif event.real not in own and event.how != "wrote" and not (event.how == "updating" and is_complete):
            used.append(event)
    kept = (each for each in used if not (each.real in written and (each.how == "looked" or each.state == MISSING)))
    uses = (Use("read" if how in ("looked", "updating") else how, name, state) for how, name, state, _ in kept)
    return list(dict.fromkeys(uses))


def uses_left_in(tail: bytes, *, is_cut: bool) -> list[Use]:
    """Of the log of a worker that has died. It had zeroed what it had told of."""
    _, told, log = tail.rpartition(b"\0")
    with contextlib.suppress(ValueError, TypeError, AttributeError):  # User code can write there too.
        if told or not is_cut:
            return inputs_among(events_in(log), set(), is_complete=False)
    return [Use("unwatched", "a worker died with more files in use than its node can tell of", SPECIAL)]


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
        if not status.st_size and is_beside_a_database(path, "-wal"):
            return MISSING, real
    except OSError as error:
        state = MISSING if isinstance(error, FileNotFoundError | NotADirectoryError) else OUT_OF_REACH
        real = os.path.realpath(path)
        if not os.path.islink(path):
            return state, real
    return state if real == os.path.normpath(path) else f"{state} -> {real}", real


def is_beside_a_database(path: str, suffix: str) -> bool:
    """Even a reader of an SQLite file makes an empty log, "-wal", and an index of that, "-shm"."""
    return path.endswith(suffix) and os.path.isfile(path.removesuffix(suffix))


def is_of_a_file(state: str) -> bool:
    return bool(re.match(r"\d+ -?\d+ ", state))


def state_of(how: str, name: str) -> str:
    """For a variable, in the environment that this process began with."""
    if how == "variable":
        value = VARIABLES_AT_START.get(os.fsencode(name))
        return MISSING if value is None else _digest(value)
    if how == "library":
        return installed_versions().get(name, MISSING)
    with contextlib.suppress(OSError, ValueError):
        if how == "link":
            return os.path.realpath(name)
        if how not in LISTINGS:
            return look_at(name)[0]
        names = {*os.listdir(name)} - {"__pycache__"}
        counted = (each for each in names if how == "listed" or _is_a_module(f"{name}/{each}"))
        return _digest(b"/".join(sorted(map(os.fsencode, counted))))
    return OUT_OF_REACH


def _is_a_module(path: str) -> bool:
    return path.endswith((".py", ".pyc", ".so")) or os.path.exists(f"{path}/__init__.py")


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:32]
