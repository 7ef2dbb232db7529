"""A worker runs no exit handler of the user's, since that may clear away files which the caller has yet to read."""

import atexit
import contextlib
import fcntl
import functools
import io
import os
import signal
import stat
import sys
import types
import warnings
from collections.abc import Callable
from typing import Any

from treefold._errors import JobError
from treefold._libraries.writers import NATIVE_BUFFERING, SAVERS, TO_OPEN_FILES
from treefold._pack import caches
from treefold._pack.packages import is_library_module, top_of
from treefold._python import collector
from treefold._python.finalizers import has_users_finalizer, is_finalized
from treefold._python.frames import callers
from treefold._python.reached import reach_of
from treefold._system.libc import exit_as_c_does
from treefold._tracing.system_calls import forbid_removals
from treefold._worker.checks import import_guard
from treefold._worker.loading import leftovers
from treefold._worker.open_files import files

_EXIT_S, _MOST_PARTS = 10, 64
_CODE = (type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType)
closers: list[Callable[[], object]] = []
"""Libraries' `close` methods that tasks have left to `atexit`. These are run if a file is still open."""
in_doubt: list[tuple[Any, ...]] = []
"""The user's handlers, with their arguments, that will write a file if they come to hold one."""
of_the_task: list[Callable[..., object]] = []
"""All the user's handlers since the last task ended."""
_writers: list[str] = []


def install() -> None:
    register = atexit.register

    def note_and_register(function: Any, /, *arguments: Any, **options: Any) -> Any:
        guard, name = import_guard.of_this_thread(), getattr(function, "__name__", "")
        if name == "close" and has_a_librarys_close(getattr(function, "__self__", sys)):
            closers.extend([] if arguments or options or guard else [function])
        elif not (guard and guard.is_callers) and is_the_users(next(callers())[0]):
            # Those of a module that the caller has imported are for the caller's own data.
            names, _ = reach_of(*(call := (function, *arguments, *options.values())))
            of_the_task.append(function)
            if _opens_a_file_to_write(names):
                _writers.append(_name_of(function))
            elif names & {*TO_OPEN_FILES, "commit"}:
                in_doubt.append(call)
        return register(function, *arguments, **options)

    vars(atexit)["register"] = functools.update_wrapper(note_and_register, register)
    caches.fill_listeners.append(_note_cached)


def _note_cached(_: Any, value: Any) -> None:
    """A `__del__` that opens its file itself is an exit handler too, and nothing shows that it has yet to write."""
    if (
        has_users_finalizer(type(value))
        and not is_finalized(value)
        and _opens_a_file_to_write(reach_of(value.__del__)[0])
    ):
        _writers.append(f"{type(value).__name__}.__del__")


def run_those_of_compiled_code() -> None:
    """In a worker that is about to end. They close Fortran's units, C++'s streams and HDF5's files.

    A fork does it, since they may crash or hang. It can remove no file.
    """
    files.flush_all()
    with contextlib.suppress(OSError), warnings.catch_warnings(action="ignore"):
        if not (child := os.fork()):
            try:
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
                signal.alarm(_EXIT_S)
                with contextlib.suppress(OSError, KeyError):  # The output must be finished on any system.
                    forbid_removals()
                exit_as_c_does()
            finally:
                os._exit(1)
        os.waitpid(child, 0)


def refuse_writers() -> None:
    """After a task."""
    _writers.extend(_name_of(call[0]) for call in in_doubt if _writes_to_an_open_file(*reach_of(*call)))
    if _writers:
        leftovers.serve_no_other_job()
        raise JobError(
            f"fn has left `{_writers[0]}` to run at exit. It writes files, and workers run no exit handler of yours, "
            "so that output would be lost. Write it in each item, or return it."
        )


def may_write(names: set[str]) -> bool:
    is_for_a_stream = not names.isdisjoint(("stdin", "stdout", "stderr"))
    return _opens_a_file_to_write(names) or bool(names & TO_OPEN_FILES - ({"write"} if is_for_a_stream else set()))


def _opens_a_file_to_write(names: set[str]) -> bool:
    return bool(names & SAVERS or (names & {"open", "File"} and names & {*TO_OPEN_FILES, "print"}))


def _writes_to_an_open_file(names: set[str], objects: list[Any]) -> bool:
    parts = _data_among(objects)
    for _ in range(3):  # An object, a dict or a library's writer in that, and its file.
        parts = _data_among([*parts, *(part for each in parts for part in collector.fields(each)[:_MOST_PARTS])])
    databases = [
        each for each in parts if issubclass(type(each), getattr(sys.modules.get("sqlite3"), "Connection", ()))
    ]
    with contextlib.suppress(Exception):  # It is closed.
        if "commit" in names and any(each.in_transaction for each in databases):
            return True
    return may_write(names) and any(_is_an_output(each, takes_numbers="os" in names) for each in parts)


def _data_among(objects: list[Any]) -> list[Any]:
    """A logger's file is not written by name."""
    data = {id(each): each for each in objects if not issubclass(type(each), _CODE)}
    return [each for each in data.values() if type(each).__module__ != "logging"]


def _is_an_output(part: Any, *, takes_numbers: bool) -> bool:
    with contextlib.suppress(OSError, ValueError, OverflowError):
        if issubclass(type(part), io.IOBase) or (takes_numbers and type(part) is int):
            fd = part if type(part) is int else part.fileno()
            is_written = fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE
            return bool(fd > 2 and is_written and stat.S_ISREG((status := os.fstat(fd)).st_mode) and status.st_nlink)
        return top_of(str(type(part).__module__)) in NATIVE_BUFFERING and getattr(part, "mode", "") != "r"
    return False


def _name_of(function: Any) -> str:
    return getattr(function, "__qualname__", repr(function))


def has_a_librarys_close(obj: Any) -> bool:
    owner = next((kind for kind in type(obj).__mro__ if "close" in vars(kind)), None)
    return bool(owner and is_library_module(owner.__module__))


def is_the_users(module: str) -> bool:
    return not (module.startswith("treefold.") or is_library_module(module))
