"""Code that a loop would not run may write nothing but libraries' caches. Without a tracer it is refused."""

import contextlib
import logging
import os
import sys
import tempfile
from collections.abc import Callable, Iterator
from typing import Any

from treefold._errors import Unguarded
from treefold._libraries.cache_folders import VARIABLES
from treefold._python.appended_files import Halves, sparing_halves
from treefold._python.contexts import around_users_code
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.lifetimes import Lifetime, State
from treefold._system.platform import IS_SUPPORTED, NO_GUARD

if IS_SUPPORTED:
    from treefold._engine.supervision.tempfolder import RECORD
    from treefold._guards.tracing import tracing
    from treefold._guards.tracing.any_write import AnyWrite


class _Buffers(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.flushers: list[Callable[[], None]] = []
        """They empty the buffers of open files, so that each write reaches the kernel on its own side of the guard."""


buffers = _Buffers()


def refuse_unless_vouched_for(what: str, why: object, remedy: str = "") -> None:
    """For code that is about to run without a tracer."""
    if os.environ.get(NO_GUARD) != "1":
        raise Unguarded(
            f"{what}, and nothing here can keep that from changing your files ({why}). {remedy}If it changes "
            f"none, set {NO_GUARD}=1 before the script starts or, for a cluster, start its nodes with --no-guard."
        ) from None


@around_users_code
def without_writes(what: str, refusal: Callable[[str], Exception], remedy: str = "") -> Iterator[None]:
    """A write fails with `EACCES`, and the block ends in `refusal(path)` even if it has caught that.

    Prints and log records go through. `what` and `remedy` are for the message of `Unguarded`.
    """
    key, outer = os.urandom(8), None
    halves = flush_open_files()
    try:
        if not IS_SUPPORTED:
            raise OSError("that takes Linux's ptrace")
        outer = [tracing.ask("guard", (key, AnyWrite, *cache_places(), logs()))]
    except OSError as error:
        refuse_unless_vouched_for(what, error, remedy)
    if not outer:
        yield
        return
    try:
        yield
    finally:
        flush_open_files(halves)
        for path, _ in tracing.ask("end_guard", key, [], *outer):
            raise refusal(path) from None


def cache_places() -> tuple[dict[str, str], list[str]]:
    """The variables and the temporary folders that say where libraries keep their caches."""
    variables = {name: folder for name in VARIABLES if (folder := tracing.variable(name))}
    temp_folders = [tempfile.tempdir or "/tmp", os.fsdecode(VARIABLES_AT_START.get(b"TMPDIR") or b"/tmp")]
    return variables, temp_folders


def lift() -> None:
    """In a process that goes on after Ctrl-C, which can come at any point of `without_writes`."""
    if IS_SUPPORTED:
        tracing.tell_if_traced("lift")


def flush_open_files(earlier: Halves | None = None) -> Halves:
    """Before guarded code, and after it with what the first call gave.

    An item may be in the middle of a record. That stays in its buffer, unless the guarded code has added to it.
    """
    with sparing_halves(only=earlier) as halves:
        for flush in buffers.flushers:
            flush()
    return halves


def logs() -> set[str]:
    handlers: list[Any] = [each() for each in vars(logging)["_handlerList"].copy()]
    paths = {each.baseFilename for each in handlers if isinstance(each, logging.FileHandler)}
    paths.add(f"{tempfile.tempdir}{RECORD}")  # A worker notes there each name that `tempfile` draws.
    for stream in (sys.stdout, sys.stderr, *(each.stream for each in handlers if type(each) is logging.StreamHandler)):
        with contextlib.suppress(AttributeError, OSError, ValueError):
            paths.update([f"/proc/{os.getpid()}/fd/{fd}"] if (fd := stream.fileno()) > 2 else [])
    return paths
