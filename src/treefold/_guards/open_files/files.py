"""The files that user code opens in a worker are flushed after each task."""

import builtins
import contextlib
import functools
import io
import logging
import os
import sys
import tempfile
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from treefold._errors import JobError
from treefold._guards.checks import files_read, import_guard, rival_writers
from treefold._guards.open_files import whole_records, write_backs
from treefold._guards.open_files.descriptors import is_new
from treefold._guards.open_files.fed_programs import watch_pipe
from treefold._guards.tracing import write_guard
from treefold._python.contexts import around_users_code
from treefold._python.frames import callers
from treefold._python.references import total_references
from treefold._shipping.loading.guard import NO_CHECK, Guard, Task
from treefold._system import spared_locks
from treefold._system.libc import flush_c_streams
from treefold._system.lifetimes import Lifetime

_open = open


class OpenFiles(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.failures: list[tuple[Any, OSError]] = []
        """Of the flushes since the task began. A second flush may succeed, having lost the bytes."""
        self.written: weakref.WeakSet[Any] = weakref.WeakSet()
        self.made_by_mkstemp: dict[int, os.stat_result] = {}
        self.lift_the_lease: Callable[[], None] = lambda: None
        """In a fork that can change no file."""
        self.note_unfinished: Callable[[list[str]], None] = lambda paths: None

    def install(self) -> None:
        builtins.open = io.open = functools.update_wrapper(_TrackedOpen(), _open)
        if "bz2" in sys.modules:  # It has kept the plain one.
            vars(sys.modules["bz2"])["_builtin_open"] = _open_for_bz2
        write_guard.buffers.flushers.append(flush_all)
        spared_locks.close_only_when_told()
        make = vars(tempfile)["_mkstemp_inner"]

        def make_and_note(*arguments: Any) -> Any:
            fd, path = make(*arguments)
            self.made_by_mkstemp[fd] = os.fstat(fd)
            return fd, path

        vars(tempfile)["_mkstemp_inner"] = make_and_note

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        """A task counts only once what it has written is out."""
        self.failures.clear()
        yield
        flush_all()
        spared_locks.close_the_harmless()
        for file in {file for file, _ in self.failures}.intersection(self.written):
            self.written.discard(file)  # It is not to fail later jobs too.
        for file, error in self.failures:
            name = getattr(file, "name", file)
            raise JobError(f"fn left {name} open, and what items wrote to it could not be flushed: {error}") from error


guard = OpenFiles()


class _TrackedOpen:
    """An object, because a function would become a method if a class kept it."""

    def __call__(self, file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        if mode.strip("rbt") and (importing := import_guard.under_way()):
            opened = import_guard.open_file(importing, _open, file, mode, *arguments, **options)
        else:
            if "w" in mode:
                rival_writers.before_emptying(file)
            with write_backs.guard.replacing(file) if "w" in mode else NO_CHECK:
                try:
                    opened = _open(file, mode, *arguments, **options)
                except FileNotFoundError:
                    files_read.guard.note(file, None)
                    raise
            write_backs.guard.after_opening(file, opened)
            if "r" in mode and "+" in mode:
                rival_writers.after_opening_to_update(file, opened.fileno())
        given = dict(zip(("buffering", "encoding", "errors", "newline"), arguments, strict=False)) | options
        if "a" in mode and given.get("buffering") != 0:
            opened = whole_records.guard.watch(opened, given.get("newline"))
        if opened.writable():
            guard.written.add(opened)
            if type(file) is int and next(callers())[0] == "subprocess":
                watch_pipe(opened)
        else:
            files_read.guard.note(file, opened.fileno())
        return opened


def flush_from_now_on(opened: list[Any]) -> None:
    """They may have been made without `open`."""
    guard.written.update(opened)


def count_holders() -> int:
    """It changes when a task wraps one of them, as in a `GzipFile`."""
    return total_references([*guard.written])


@functools.wraps(_open)
def _open_for_bz2(file: Any, mode: str) -> Any:
    return (builtins.open if "a" in mode else _open)(file, mode)


def is_from_mkstemp(fd: int, status: os.stat_result) -> bool:
    """Python has opened it, with no buffer. Many programs want only the name, and never close it."""
    return not is_new(fd, status, guard.made_by_mkstemp)


def flush_all() -> None:
    """A worker may be killed at any time after its task, and then nothing flushes them."""
    # Text hands its buffer pieces that end in mid-line. To flush that buffer first would make two writes of the line.
    text_first = sorted(guard.written, key=lambda each: type(each) is not io.TextIOWrapper)
    for file in filter(None, (*_buffered_logs(), sys.__stdout__, sys.__stderr__, *text_first)):
        try:
            with contextlib.suppress(BrokenPipeError, ValueError):  # Its program has ended, or it is closed.
                file.flush()
        except OSError as error:
            guard.failures.append((file, error))
    try:
        with contextlib.suppress(BrokenPipeError):
            flush_c_streams()
    except OSError as error:
        guard.failures.append(("a file of compiled code's", error))


def _buffered_logs() -> list[Any]:
    """Those that `logging.shutdown` would write to a file."""
    kind = getattr(sys.modules.get("logging.handlers"), "MemoryHandler", ())
    handlers: list[Any] = [each() for each in vars(logging)["_handlerList"].copy()] if kind else []
    buffers: list[Any] = [each for each in handlers if isinstance(each, kind)]
    return [each for each in buffers if each.flushOnClose and isinstance(each.target, logging.FileHandler)]
