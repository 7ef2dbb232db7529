"""A worker has the caller's home folder and user name. Libraries keep their caches and settings in the node's home."""

import os
from collections.abc import Callable
from pathlib import PurePath

from treefold._guards.checks import import_guard
from treefold._guards.checks.looks import HOME_IN_ITS_PLACE, Looks
from treefold._python.frames import given_to_the_library, path_being_expanded
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.settings import NOWHERE, with_its_stranger
from treefold._shipping.pack.working_folder import Login, find
from treefold._system.accounts import callers_accounts
from treefold._system.environment import VARIABLES_AT_START

_CACHES = {
    "XDG_CACHE_HOME": ".cache",
    "CUDA_CACHE_PATH": ".nv/ComputeCache",
}
"""Those by which compiled code and programs find a folder that the node's account can write."""
_NODES_HOME = HOME_IN_ITS_PLACE[1:]
_out_of_reach: set[str | None] = set()
"""The current job's home, if this node lacks it or may not enter it."""


def variables_of(login: Login) -> dict[str, str | None]:
    _out_of_reach.clear()
    if (home := login.home) in ("", _NODES_HOME):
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
    return variables | {"HOME": HOME_IN_ITS_PLACE} if variables.get("HOME") in _out_of_reach else variables


def home_for_the_user(login: Login, value: str) -> str:
    """It undoes `for_programs`."""
    return login.home if _out_of_reach and value == HOME_IN_ITS_PLACE else value


def without_a_strangers_home(variables: dict[str, str | None]) -> dict[str, str | None]:
    """Programs run what they find there, as Python does its user site."""
    home = variables.get("HOME")
    return variables | {"HOME": NOWHERE + home} if home and callers_accounts.stranger_at(home) else variables


def is_for_a_users_path(login: Login | None) -> bool:
    """Whether a library is expanding the "~" of a path, other than one of its own hidden folders."""
    if not (path := path_being_expanded()) or path[2:3] not in ("", "."):
        return bool(path)
    given = (os.fspath(each) for each in given_to_the_library(is_library_module) if isinstance(each, str | PurePath))
    paths = (part for each in given for part in each.split("://"))
    if any(each[:1] == "~" and PurePath(each).parts[:2] == PurePath(path).parts[:2] for each in paths):
        return True
    if not login or login.home in ("", _NODES_HOME, *_out_of_reach):
        return False
    with Looks.unnoticed():  # The caller's own file of data or settings, whoever has named it
        return os.path.isfile(theirs := login.home + path[1:]) and os.access(theirs, os.R_OK)


def library_path_of(login: Login, checked: Callable[[str], str | None]) -> dict[str, str | None]:
    """A worker's own has only whole paths. A program gets the relative ones back, since it may run in any folder."""
    if not login.library_path:
        return {}
    rest, first = [*filter(None, os.fsdecode(VARIABLES_AT_START.get(b"LD_LIBRARY_PATH", b"")).split(":"))], []
    for entry, folder in login.library_path:
        own = rest.pop(0) if rest and rest[0].lstrip("./") == folder.lstrip("./") else None  # See `_folders_of`.
        first.append(own if os.path.isabs(entry) else checked(entry or "."))
    return {"LD_LIBRARY_PATH": ":".join(filter(None, [*first, *rest]))}


def home_for_a_library(login: Login, value: str) -> str:
    """Unless the program has chosen another."""
    return _NODES_HOME if value.removeprefix(NOWHERE) in (login.home, HOME_IN_ITS_PLACE) else value


def refuse_a_missing_home(login: Login, value: str) -> None:
    if (guard := import_guard.of_this_thread()) and guard.is_importing and guard.is_callers:
        return  # The job gets the caller's values, and not this import's.
    if login.has_a_home and value != _NODES_HOME and value.removeprefix(NOWHERE) == (home := login.home):
        with Looks.unnoticed():
            is_missing = find(value, "stat").kind == "nothing"
        if is_missing:
            Looks.refuse(
                f"fn or op expands ~, and this node lacks the caller's home folder, {with_its_stranger(home)}. "
                "Use a folder that the nodes share, or spell out the node's own."
            )
