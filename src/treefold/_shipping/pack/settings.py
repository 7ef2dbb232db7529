"""The settings of the caller's process that a serial call would run under, carried to the workers."""

import contextlib
import decimal
import functools
import locale
import os
import pickle
import re
import sys
import time
import warnings
from collections.abc import Iterable, Iterator
from typing import Any

import cloudpickle
import numpy as np
from blake3 import blake3

from treefold._errors import EnvironmentMismatch
from treefold._libraries import table as libraries
from treefold._libraries.row import Library
from treefold._python.notes import add_note
from treefold._shipping.pack.moment import environment, live_environment
from treefold._shipping.pack.pickling import DeferredCall
from treefold._system.accounts import callers_accounts
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.machine import is_the_nodes_own

Settings = dict[str, bytes]
"""Pickles, by the module that they are for. A worker loads one only once it has imported that module."""

NOWHERE = "/proc/self/task"
"""Here a relative path can neither find some other file nor save one. A removed folder would break `os.getcwd`."""
missing_folder: list[str] = []
_PRINTING_FUNCTIONS = ("formatter", "override_repr")
_inherited: dict[object, set[bytes]] = {}


class _CategoryNamed(type):
    """Matches a warning's category by name, so that a filter does not make workers import its library."""

    def __subclasscheck__(cls, subclass: type) -> bool:
        return any((base.__module__, base.__name__) == (cls.__module__, cls.__name__) for base in subclass.__mro__)


@functools.cache
def _category(module: str, name: str) -> Any:
    return (
        getattr(sys.modules[module], name)
        if module == "builtins"
        else _CategoryNamed(name, (Warning,), {"__module__": module})
    )


def _set_warning_filters(_: Any, filters: list[tuple[Any, ...]]) -> None:
    warnings.resetwarnings()
    warnings.filters[:] = [(action, text, _category(*kind), *rest) for action, text, kind, *rest in filters]  # type: ignore[index]


def _set_numpy(np: Any, state: tuple[Any, ...]) -> None:
    _set_numpy_in_thread(np, state)
    if _print_options(np) != state[2]:
        np.set_printoptions(**state[2])


def _set_numpy_in_thread(np: Any, state: tuple[Any, ...]) -> None:
    """The print options are in a context variable or, before numpy 2.1, belong to the process."""
    np.seterr(**state[0])
    np.setbufsize(state[1])


def _print_options(np: Any) -> dict[str, Any]:
    return {name: value for name, value in np.get_printoptions().items() if name not in _PRINTING_FUNCTIONS}


def numpys_functions() -> tuple[Any, dict[str, Any]]:
    """Its settings that may be the user's code, and so travel with `fn`."""
    return np.geterrcall(), {name: each for name, each in np.get_printoptions().items() if name in _PRINTING_FUNCTIONS}


def set_numpys_functions(error_callback: Any, printing: dict[str, Any]) -> None:
    np.seterrcall(error_callback)
    np.set_printoptions(**printing)


def _set_sys(_: Any, state: tuple[Any, ...]) -> None:
    sys.argv = state[0]
    sys.setrecursionlimit(state[1])
    sys.set_int_max_str_digits(state[2])


def current_folder() -> str | None:
    with contextlib.suppress(FileNotFoundError):
        return os.getcwd()
    return None


def _set_folder(_: Any, path: str | None) -> None:
    missing_folder.clear()
    try:
        os.chdir(path if path and not callers_accounts.stranger_at(path) else "")  # Programs import from it.
    except OSError:
        os.chdir(NOWHERE)
        missing_folder.extend([path] if path else [])  # In a folder that has been removed, a loop finds nothing either.


def explain_missing_folder(error: BaseException) -> None:
    """In a worker."""
    if missing_folder and isinstance(error, OSError):
        folder = with_its_stranger(missing_folder[0])
        add_note(error, f"This node lacks the caller's working folder, {folder}, so relative paths fail.")


def with_its_stranger(folder: str) -> str:
    """For a message."""
    stranger = callers_accounts.stranger_at(folder)
    return f"{folder} (that path belongs to another account there, {stranger})" if stranger else folder


def _set_locale(_: Any, name: str) -> None:
    with contextlib.suppress(locale.Error):
        if locale.setlocale(locale.LC_ALL) != name:
            locale.setlocale(locale.LC_ALL, name)


LIBRARIES = {
    "sys": Library(lambda _: (sys.argv, sys.getrecursionlimit(), sys.get_int_max_str_digits()), _set_sys),
    "os": Library(lambda _: current_folder(), _set_folder),
    "locale": Library(lambda _: locale.setlocale(locale.LC_ALL), _set_locale),
    "decimal": Library(lambda _: decimal.getcontext(), lambda _, context: decimal.setcontext(context)),
    "warnings": Library(
        lambda module: [
            (do, text, (kind.__module__, kind.__name__), *rest) for do, text, kind, *rest in module.filters
        ],
        _set_warning_filters,
    ),
    "numpy": Library(lambda np: (np.geterr(), np.getbufsize(), _print_options(np)), _set_numpy, _set_numpy_in_thread),
} | {name: library for name, library in libraries.TABLE.items() if library.set}
"""Those that have settings."""
_LIBRARY_VARIABLES = re.compile("|".join({library.variables for library in LIBRARIES.values()} | {"TZ$"}).encode())


def capture_settings() -> Settings:
    """For each library that this process has imported, since `fn` may use it through another."""
    return {name: _capture(name) for name in LIBRARIES if _is_imported(name)}


def take_secrets(settings: Settings) -> Settings:
    return {name: settings.pop(name) for name in [*settings] if LIBRARIES[name].has_secrets}


def _capture(name: str) -> bytes:
    """A release that does not fit the table fails only the jobs whose workers import it."""
    try:
        return _pickle(LIBRARIES[name].get(sys.modules[name]))
    except (AttributeError, LookupError, TypeError) as error:
        return _pickle(
            DeferredCall(_refuse, f"the settings of this release of {name} cannot be carried to workers: {error!r}")
        )


def _refuse(message: str) -> None:
    raise EnvironmentMismatch(message)


def apply_settings(settings: Settings, names: Iterable[str]) -> None:
    for name in names:
        if name in settings and name in sys.modules and (put := LIBRARIES[name].set):
            put(sys.modules[name], pickle.loads(settings[name]))


def apply_in_thread(settings: Settings) -> None:
    """In the caller's process, whose other threads keep theirs."""
    for name, state in settings.items():
        if name in sys.modules and (put := LIBRARIES[name].set_in_thread):
            with contextlib.suppress(EnvironmentMismatch):  # They could not be read.
                put(sys.modules[name], pickle.loads(state))


def changed_settings(settings: Settings) -> list[str]:
    """The libraries of the table whose settings are no longer these, and "os" for the working folder."""
    names = (name for name in settings if name in sys.modules and (name == "os" or name in libraries.TABLE))
    return [name for name in names if _capture(name) != settings[name]]


def _is_imported(name: str) -> bool:
    return name in sys.modules and not getattr(getattr(sys.modules[name], "__spec__", None), "_initializing", False)


def _pickle(value: Any) -> bytes:
    try:
        return pickle.dumps(value)
    except Exception:  # cloudpickle is slower, but it takes lambdas.
        return bytes(cloudpickle.dumps(value))


def capture_variables(mentioned: Iterable[str], *, with_changed: bool = True) -> dict[str, str | None]:
    """The environment variables that the program has set or removed, and those that its code or the table names.

    The rest describe the caller's machine and may hold its secrets.
    """
    now = environment()
    names = _set_or_removed(now) if with_changed else set()
    names.update(filter(_LIBRARY_VARIABLES.match, now), now.keys() & map(os.fsencode, mentioned))
    return _values_of(names)


def _set_or_removed(now: dict[bytes, bytes]) -> set[bytes]:
    return {name for name, _ in now.items() ^ VARIABLES_AT_START.items()}


def _values_of(names: Iterable[bytes]) -> dict[str, str | None]:
    now = environment()
    values = {os.fsdecode(name): os.fsdecode(now[name]) if name in now else None for name in sorted(names)}
    return {name: value for name, value in values.items() if not is_the_nodes_own(name)}


@contextlib.contextmanager
def noting_inheritance() -> Iterator[None]:
    """For the life of nodes that this process starts, which keep what it has set even once it has put that back."""
    _inherited[key := object()] = _set_or_removed(now := environment()) & now.keys()
    try:
        yield
    finally:
        del _inherited[key]


def inherited_variables() -> dict[str, str | None]:
    return _values_of(set().union(*_inherited.copy().values()))


def with_absences(variables: dict[str, str | None]) -> dict[str, str | None]:
    """In a worker: a job's variables, and None for those of the table that only the node has."""
    return dict.fromkeys(map(os.fsdecode, filter(_LIBRARY_VARIABLES.match, VARIABLES_AT_START))) | variables


def digests_of_variables() -> dict[str, bytes]:
    values = _values_of(environment().copy()).items()
    return {name: blake3(os.fsencode(value or "")).digest(8) for name, value in values}


def differing_variables(digests: dict[str, bytes]) -> set[str]:
    return {name for name, _ in digests_of_variables().items() ^ digests.items()}


def swap_variables(variables: dict[str, str | None]) -> dict[str, str | None]:
    """Put them in force, and return those that undo this."""
    now = live_environment()  # A worker's `os.environ` walks the stack at each read.
    replaced = {name: None if (it := now.get(os.fsencode(name))) is None else os.fsdecode(it) for name in variables}
    for name, value in variables.items():
        if value is not None:
            os.environ[name] = value
        elif replaced[name] is not None:
            del os.environ[name]
    if "TZ" in variables:
        time.tzset()
    return replaced
