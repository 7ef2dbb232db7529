"""A worker runs no exit handler of the user's, since that may clear away files which the caller has yet to read."""

import atexit
import contextlib
import fcntl
import functools
import itertools
import os
import signal
import stat
import sys
import types
import warnings
from collections.abc import Callable, Iterator
from typing import Any

from treefold._errors import JobError
from treefold._guards.checks import import_guard, leftovers
from treefold._guards.open_files import files
from treefold._guards.open_files.descriptors import Descriptors
from treefold._guards.open_files.exit_trial import A_SERVER, output_of
from treefold._guards.tracing.system_calls import forbid_removals
from treefold._libraries.sqlite_tables import databases
from treefold._libraries.writers import SAVERS, TO_OPEN_FILES
from treefold._python import collector
from treefold._python.finalizers import has_users_finalizer, is_finalized
from treefold._python.frames import callers
from treefold._python.mentions import names_in
from treefold._python.reached import reach_of
from treefold._shipping.loading.guard import Guard
from treefold._shipping.pack import caches
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._shipping.pack.packages import is_library_module
from treefold._system.libc import exit_as_c_does
from treefold._system.lifetimes import Lifetime

_EXIT_S = 10
_TRIED_AFTER = {8**power for power in range(8)}


class ExitHandlers(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.closers: list[Callable[[], object]] = []
        """Libraries' `close` methods that tasks have left to `atexit`. These are run if a file is still open."""
        self.in_doubt: dict[str, set[str]] = {}
        """The user's handlers that may write to what is open, each with the names in its code."""
        self.of_the_task: list[Callable[..., object]] = []
        """All the user's handlers since the last task ended."""
        self.writers: list[str] = []
        self.to_try: dict[tuple[str, frozenset[str]], tuple[Callable[[], object], Iterator[int]]] = {}
        """The job's latest handler with each name and code, and a count of the tasks since its first."""
        self.of_libraries: dict[functools.partial[object], bool] = {}
        """Those that name a way to write a file. With each: whether an import has left it, for later jobs too."""

    def install(self) -> None:
        register, unregister = atexit.register, atexit.unregister

        def note_and_register(function: Any, /, *arguments: Any, **options: Any) -> Any:
            importing, name = import_guard.of_this_thread(), getattr(function, "__name__", "")
            if name == "close" and has_a_librarys_close(getattr(function, "__self__", sys)):
                self.closers.extend([] if arguments or options or importing else [function])
            elif not (importing and importing.is_callers) and is_the_users(next(callers())[0]):
                # Those of a module that the caller has imported are for the caller's own data.
                names, _ = reach_of(function, *arguments, *options.values())
                self.of_the_task.append(function)
                _try_later(functools.partial(function, *arguments, **options), names)
                if _opens_a_file_to_write(names):
                    self.writers.append(_name_of(function))
                elif names & {*TO_OPEN_FILES, "commit"}:
                    self.in_doubt.setdefault(_name_of(function), set()).update(names)
            elif not is_the_users(next(callers())[0]) and _may_write_a_file(function):
                in_the_task = itertools.takewhile(lambda each: each[0] != "treefold._worker.worker", callers())
                is_an_imports = any(code == "<module>" for _, code in in_the_task)
                self.of_libraries[functools.partial(function, *arguments, **options)] = is_an_imports
            return register(function, *arguments, **options)

        def forget_and_unregister(function: Any, /) -> None:
            for key in [key for key, (handler, _) in self.to_try.items() if getattr(handler, "func", None) == function]:
                del self.to_try[key]
            self.of_libraries = {each: how for each, how in self.of_libraries.items() if each.func != function}
            unregister(function)

        vars(atexit)["unregister"] = functools.update_wrapper(forget_and_unregister, unregister)
        vars(atexit)["register"] = functools.update_wrapper(note_and_register, register)
        caches.fill_listeners.append(_note_cached)

    def after_unloading(self) -> bool:
        self.in_doubt.clear()
        self.to_try.clear()
        self.of_libraries = {each: True for each, is_an_imports in self.of_libraries.items() if is_an_imports}
        return True


guard = ExitHandlers()


def _try_later(handler: functools.partial[object], names: set[str]) -> None:
    _, tasks = guard.to_try.get(key := (_name_of(handler), frozenset(names)), (None, itertools.count(1)))
    guard.to_try[key] = handler, tasks


def _may_write_a_file(function: Any) -> bool:
    """By the names in a library's function, or in its method's class. Most only end threads."""
    kinds = type(function.__self__).__mro__ if isinstance(function, types.MethodType) else ()
    methods = [each for kind in kinds for each in vars(kind).values() if isinstance(each, types.FunctionType)]
    methods += [function] * isinstance(function, types.FunctionType)
    return any(not {*SAVERS, "open", "File"}.isdisjoint(names_in(each.__code__)) for each in methods)


def _note_cached(_: Any, value: Any) -> None:
    """A `__del__` that opens its file itself is an exit handler too, and nothing shows that it has yet to write."""
    if (
        has_users_finalizer(type(value))
        and not is_finalized(value)
        and _opens_a_file_to_write(reach_of(value.__del__)[0])
    ):
        guard.writers.append(f"{type(value).__name__}.__del__")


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


def refuse_writers(left_open: Descriptors, ignored: IgnoredFiles) -> None:
    """After a task."""
    guard.writers.extend(handler for handler, names in guard.in_doubt.items() if _may_write_to(left_open, names))
    guard.writers.extend([] if guard.writers else _those_that_write_when_tried(ignored))
    if guard.writers:
        leftovers.guard.serve_no_other_job()
        raise JobError(
            f"fn has left `{guard.writers[0]}` to run at exit. It may write to a file or a server, and workers run no "
            "exit handler, so that output would be lost. Drop it, and write in each item or return the values."
        )


def users_that_write(ignored: IgnoredFiles, *, is_last: bool) -> Iterator[str]:
    """One may have nothing to write yet. So it is tried at ever longer intervals, and as the job ends."""
    for key, (handler, tasks) in [*guard.to_try.items()]:
        if (count := next(tasks)) in _TRIED_AFTER or (is_last and count):
            if (path := output_of(handler, ignored.matches)) is None:
                guard.to_try[key] = handler, itertools.repeat(0)
            elif path == A_SERVER or (path and not ignored.matches(path)):
                yield key[0]


def _those_that_write_when_tried(ignored: IgnoredFiles) -> Iterator[str]:
    yield from users_that_write(ignored, is_last=False)
    for handler in {_name_of(each): each for each in guard.of_libraries}.values():
        if (path := output_of(handler, ignored.matches)) is None:
            guard.of_libraries.pop(handler, None)
        elif path and path != A_SERVER and not ignored.matches(path):  # A library may only say goodbye.
            yield _name_of(handler)


def _opens_a_file_to_write(names: set[str]) -> bool:
    return bool(names & SAVERS or (names & {"open", "File"} and names & {*TO_OPEN_FILES, "print"}))


def _may_write_to(left_open: Descriptors, names: set[str]) -> bool:
    """Which of the files a handler holds is not searched for, so any counts."""
    if "commit" in names and databases(collector.instances_of, in_transaction=True):
        return True
    is_for_a_stream = not names.isdisjoint(("stdin", "stdout", "stderr"))
    writes = names & TO_OPEN_FILES - ({"write"} if is_for_a_stream else set())
    return bool(writes) and any(_is_an_output(*each) for each in left_open.items())


def _is_an_output(fd: int, status: os.stat_result) -> bool:
    with contextlib.suppress(OSError):
        is_written = fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE
        return bool(fd > 2 and is_written and stat.S_ISREG(status.st_mode) and status.st_nlink)
    return False


def _name_of(function: Any) -> str:
    inner = function.func if isinstance(function, functools.partial) else function
    return getattr(inner, "__qualname__", type(inner).__qualname__)


def has_a_librarys_close(obj: Any) -> bool:
    owner = next((kind for kind in type(obj).__mro__ if "close" in vars(kind)), None)
    return bool(owner and is_library_module(owner.__module__))


def is_the_users(module: str) -> bool:
    return not (module.startswith("treefold.") or is_library_module(module))
