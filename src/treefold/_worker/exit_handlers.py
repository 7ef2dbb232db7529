"""A worker runs no exit handler of the user's, since that may clear away files which the caller has yet to read."""

import atexit
import contextlib
import functools
import os
import signal
import sys
import warnings
from collections.abc import Callable
from typing import Any

from treefold._errors import JobError
from treefold._libc import exit_as_c_does
from treefold._libraries.writers import SAVERS, TO_OPEN_FILES
from treefold._ops.file_writes import names_reached
from treefold._pack import caches
from treefold._pack.packages import is_library_module
from treefold._python.finalizers import has_users_finalizer, is_finalized
from treefold._python.frames import callers
from treefold._worker import files, import_guard, landlock, leftovers

_EXIT_S = 10
closers: list[Callable[[], object]] = []
"""Libraries' `close` methods that tasks have left to `atexit`. These are run if a file is still open."""
skipped: list[set[str]] = []
"""What each of the user's names. Those of a module that the caller has imported are for the caller's own data."""
_writers: list[str] = []


def install() -> None:
    register = atexit.register

    def note_and_register(function: Any, /, *arguments: Any, **options: Any) -> Any:
        guard, name = import_guard.of_this_thread(), getattr(function, "__name__", "")
        if name == "close" and has_a_librarys_close(getattr(function, "__self__", sys)):
            closers.extend([] if arguments or options or guard else [function])
        elif not (guard and guard.is_callers) and _is_the_users(next(callers())[0]):
            skipped.append(names := names_reached(function, *arguments, *options.values()))
            _writers.extend([getattr(function, "__qualname__", repr(function))] if may_write(names) else [])
        return register(function, *arguments, **options)

    vars(atexit)["register"] = functools.update_wrapper(note_and_register, register)
    caches.fill_listeners.append(_note_cached)


def _note_cached(_: Any, value: Any) -> None:
    """A `__del__` that opens its file itself is an exit handler too, and nothing shows that it has yet to write."""
    names = names_reached(value.__del__) if has_users_finalizer(type(value)) else set()
    if may_write(names) and ("open" in names or names & SAVERS - TO_OPEN_FILES) and not is_finalized(value):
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
                landlock.restrict_this_thread(())
                exit_as_c_does()
            finally:
                os._exit(1)
        os.waitpid(child, 0)


def refuse_writers() -> None:
    """After a task."""
    if _writers:
        leftovers.serve_no_other_job()
        raise JobError(
            f"fn has left `{_writers[0]}` to run at exit. It writes files, and workers run no exit handler of yours, "
            "so that output would be lost. Write it in each item, or return it."
        )


def may_write(names: set[str]) -> bool:
    is_for_a_terminal = not names.isdisjoint(("stdout", "stderr")) and "open" not in names
    return bool(names & SAVERS - ({"write"} if is_for_a_terminal else set())) or {"print", "open"} <= names


def has_a_librarys_close(obj: Any) -> bool:
    owner = next((kind for kind in type(obj).__mro__ if "close" in vars(kind)), None)
    return bool(owner and is_library_module(owner.__module__))


def _is_the_users(module: str) -> bool:
    return not (module.startswith("treefold.") or is_library_module(module))
