"""A worker has the caller's home folder and user name. Libraries keep their caches and settings in the node's home."""

import os

from treefold._pack.settings import NOWHERE, with_its_stranger
from treefold._pack.working_folder import Login, find
from treefold._python.frames import path_being_expanded
from treefold._system.accounts import callers_accounts
from treefold._system.environment import VARIABLES_AT_START
from treefold._worker.checks.looks import Looks

_CACHES = {
    "XDG_CACHE_HOME": ".cache",
    "CUDA_CACHE_PATH": ".nv/ComputeCache",
}
"""Those by which compiled code and programs find a folder that the node's account can write."""
_NODES_HOME = os.path.expanduser("~")
_out_of_reach: set[str | None] = set()
"""The current job's home, if this node lacks it or may not enter it."""


def variables_of(login: Login) -> dict[str, str | None]:
    _out_of_reach.clear()
    if (home := _home_of(login)) in ("", _NODES_HOME):
        return login.variables
    with Looks.unnoticed():
        if login.has_a_home and not os.path.isdir(f"{home}/."):
            _out_of_reach.add(home)
    caches = {
        name: f"{_NODES_HOME}/{each}" for name, each in _CACHES.items() if name.encode() not in VARIABLES_AT_START
    }
    return login.variables | caches | without_a_strangers_home({"HOME": home})


def for_programs(variables: dict[str, str | None]) -> dict[str, str | None]:
    """In a home that is out of reach they would find no settings, and go on with their defaults."""
    return variables | {"HOME": _NODES_HOME} if variables.get("HOME") in _out_of_reach else variables


def home_for_the_user(login: Login, value: str) -> str:
    """It undoes `for_programs`."""
    return _home_of(login) if _out_of_reach and value == _NODES_HOME else value


def without_a_strangers_home(variables: dict[str, str | None]) -> dict[str, str | None]:
    """Programs run what they find there, as Python does its user site."""
    home = variables.get("HOME")
    return variables | {"HOME": NOWHERE + home} if home and callers_accounts.stranger_at(home) else variables


def is_for_a_users_path() -> bool:
    """Whether a library is expanding the "~" of a path, other than one of its own hidden folders."""
    return path_being_expanded()[2:3] not in ("", ".")


def home_for_a_library(login: Login, value: str) -> str:
    """Unless the program has chosen another."""
    return _NODES_HOME if value.removeprefix(NOWHERE) == _home_of(login) else value


def refuse_a_missing_home(login: Login, value: str) -> None:
    if login.has_a_home and value != _NODES_HOME and value.removeprefix(NOWHERE) == (home := _home_of(login)):
        with Looks.unnoticed():
            is_missing = find(value, "stat").kind == "nothing"
        if is_missing:
            Looks.refuse(
                f"fn or op expands ~, and this node lacks the caller's home folder, {with_its_stranger(home)}. "
                "Use a folder that the nodes share, or spell out the node's own."
            )


def _home_of(login: Login) -> str:
    return login.variables["HOME"] or login.defaults.get("HOME", "")
