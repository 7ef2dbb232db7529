"""Gives an environment variable the caller's value as the user's code first reads it by name.

Most of the caller's variables describe its machine or hold its secrets, so listing or copying them fetches nothing.
"""

import functools
import itertools
import os
import subprocess
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

from treefold._python.frames import callers
from treefold._shipping.loading import login
from treefold._shipping.pack import caches
from treefold._shipping.pack.moment import environment
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.settings import swap_variables
from treefold._shipping.pack.working_folder import LOGIN_VARIABLES, Login
from treefold._system.lifetimes import Lifetime, State
from treefold._system.machine import is_the_nodes_own

_PASS_THE_NAME_ON = ("collections", "_collections_abc", "collections.abc", "string")
_WRITE_FOR_US = (*_PASS_THE_NAME_ON, "os")


class _Reads(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.fetch: Callable[[str], None] = lambda name: None
        self.settled: set[str] = set()
        self.callers: dict[str, str | None] = {}
        """These three are the current job's. It has the caller's value of a settled name, or has set its own."""
        self.login: Login | None = None
        """The caller's."""
        self.listed: dict[Any, Any] = {}
        """The very names that the last listing gave."""
        self.note: Callable[[str, str], None] = lambda name, asker: None
        """It is told of each variable whose value has not come from the caller, and of the module that reads it."""
        self.replaced: dict[str, tuple[str | None, bool]] = {}
        """The values that the user's code has replaced since the last look, outside imports and cached functions.

        With each: whether it was the job's. Any other is the node's, or an earlier job has left it.
        """
        self.set_by_imports: set[str] = set()
        self.thread_counts: dict[str, str] = {}
        """Those that imports have set. The user's code and its programs see them, and libraries see the pinned ones."""

    def fetch_those_set_by_imports(self) -> None:
        """The caller's shell may have had the same value, and then a job does not bring it."""
        for name in sorted(self.set_by_imports - self.settled):
            if not is_the_nodes_own(name):
                self.fetch(name)


reads = _Reads()


def install() -> None:
    kind: Any = type(os.environ)
    get, names = kind.__getitem__, kind.__iter__

    def __getitem__(environ: Any, key: Any) -> Any:
        name = os.fsdecode(key) if isinstance(key, str | bytes) else ""
        if name in reads.thread_counts and _is_for_the_user(callers()):
            return reads.thread_counts[name] if type(key) is str else os.fsencode(reads.thread_counts[name])
        is_new = name and name not in reads.settled and reads.listed.get(key) is not key
        if is_new and not is_the_nodes_own(name):
            asker = next((each for each in callers() if not _passes_it_on(*each)), ("os",))[0]
            if not is_library_module(asker) or (name == "HOME" and login.is_for_a_users_path(reads.login)):
                reads.fetch(name)
            if name not in reads.callers:
                reads.note(name, asker)
        if (
            name in LOGIN_VARIABLES
            and reads.login
            and reads.listed.get(key) is not key
            and (value := _of_a_login(reads.login, name, [*callers()]))
        ):
            return value if type(key) is str else os.fsencode(value)
        return get(environ, key)

    def __iter__(environ: Any) -> Iterator[Any]:
        reads.listed |= (listed := {name: reads.listed.get(name, name) for name in names(environ)})
        return iter(listed.values())

    def noting(write: Callable[..., None]) -> Callable[..., None]:
        def write_and_note(environ: Any, key: Any, *value: Any) -> None:
            writer = next((module for module, _ in callers() if module not in _WRITE_FOR_US), "")
            if not (is_library_module(writer) or is_the_nodes_own(name := os.fsdecode(key)) or is_a_set_up()):
                reads.replaced.setdefault(name, (value_of(name), name in reads.settled))
            write(environ, key, *value)
            if not writer.startswith("treefold."):
                reads.settled.add(os.fsdecode(key))
                reads.thread_counts.pop(os.fsdecode(key), None)

        return write_and_note

    kind.__getitem__, kind.__iter__ = __getitem__, __iter__
    kind.__setitem__, kind.__delitem__ = noting(kind.__setitem__), noting(kind.__delitem__)
    kind.clear = MutableMapping.clear  # That of Python 3.15 bypasses `__delitem__`.


def is_a_set_up() -> bool:
    in_the_task = itertools.takewhile(lambda each: each[0] != "treefold._worker.runner", callers())
    return any(function == "<module>" or module == caches.__name__ for module, function in in_the_task)


def value_of(name: str) -> str | None:
    """Without a fetch."""
    value = environment().get(os.fsencode(name))
    return None if value is None else os.fsdecode(value)


def undo_writes() -> dict[str, str | None]:
    """Give the caller's values to the variables of `reads.replaced`. It returns those that were left with others."""
    left = {}
    while reads.replaced:
        name, (found, was_the_jobs) = reads.replaced.popitem()
        value = value_of(name)
        swap_variables({name: found})
        if not was_the_jobs:
            reads.settled.discard(name)
            if value is not None and value == found:  # The node's own has been put back from a copy.
                continue
            reads.fetch(name)
        if value != value_of(name):
            left[name] = value
    return left


def give_to_programs(thread_counts: dict[str, str]) -> None:
    if thread_counts:
        reads.thread_counts |= thread_counts
        _wrap_starters()


@functools.cache
def _wrap_starters() -> None:
    """A program inherits the C library's variables, which have the counts only while it starts."""
    starting: list[None] = []  # One for each thread that is in a call.

    def put() -> None:
        for name, count in list(reads.thread_counts.items()):
            os.putenv(name, count if starting else os.environ.get(name, "1"))

    def with_counts(start: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(start)
        def start_with_counts(*arguments: Any, **keywords: Any) -> Any:
            starting.append(None)
            try:
                put()
                return start(*arguments, **keywords)
            finally:
                starting.pop()
                put()

        return start_with_counts

    popen: Any = subprocess.Popen
    popen._execute_child, os.system = with_counts(popen._execute_child), with_counts(os.system)


def _of_a_login(theirs: Login, name: str, askers: list[tuple[str, str]]) -> str | None:
    finders = {each[1] for each in itertools.takewhile(lambda each: _passes_it_on(*each), askers)} & {*_FIND_THE_LOGIN}
    value = value_of(name) or (theirs.defaults.get(name) if finders else None)
    if value and name == "HOME":
        asker = next((each for each in askers if not _passes_it_on(*each)), ("os",))[0]
        if asker.startswith("treefold.") and not finders:
            return value
        if is_library_module(asker) and not (finders and login.is_for_a_users_path(theirs)):
            return login.home_for_a_library(theirs, value)
        value = login.home_for_the_user(theirs, value)
        if finders:
            login.refuse_a_missing_home(theirs, value)
    return value


def _is_for_the_user(askers: Iterator[tuple[str, str]]) -> bool:
    asker = next((module for module, _ in askers if module not in _WRITE_FOR_US), "os")
    return asker == "subprocess" or not is_library_module(asker)


def _passes_it_on(module: str, function: str) -> bool:
    return module in _PASS_THE_NAME_ON or (
        module.partition(".")[0] in ("os", "posixpath", "pathlib", "getpass") and function in _BY_NAME
    )


_FIND_THE_LOGIN = ("expanduser", "home", "getuser")
_BY_NAME = (*_FIND_THE_LOGIN, "getenv", "getenvb", "expandvars", "repl", "setdefault")
