"""A worker has the caller's home folder and user name. Where that home is not its own, libraries get another."""

import contextlib
import os
from collections.abc import Callable
from pathlib import PurePath

from treefold._python.frames import given_to_the_library, path_being_expanded
from treefold._shipping.loading.guard import guards
from treefold._shipping.loading.other_files import refuse, unnoticed
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.settings import NOWHERE, with_its_stranger
from treefold._shipping.pack.working_folder import Login, Standpoint, find
from treefold._system.accounts import callers_accounts
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.lifetimes import Lifetime, State

_CACHES = {
    "XDG_CACHE_HOME": ".cache",
    "CUDA_CACHE_PATH": ".nv/ComputeCache",
}
"""Those by which compiled code and programs find a folder that the node's account can write."""
_NODES_HOME = os.path.expanduser("~")


class _Homes(State):
    """Those of the job whose variables are in force."""

    lifetime = Lifetime.WORKER
    for_libraries: str = _NODES_HOME
    for_programs: str = ""
    """If they cannot have the caller's."""


_homes = _Homes()


def variables_of(caller: Standpoint) -> dict[str, str | None]:
    login = caller.login
    _homes.for_libraries, _homes.for_programs = _NODES_HOME, ""
    if (home := login.home) in ("", _NODES_HOME):
        return login.variables
    with unnoticed():
        usable = without_a_strangers_home({"HOME": home})
        if caller.account()[0] == os.geteuid() and usable["HOME"] == home and os.access(home, os.W_OK):
            _homes.for_libraries = home
            return login.variables
        if caller.is_a_guest():
            _homes.for_libraries = _homes.for_programs = caller.home_in_its_place()
            with contextlib.suppress(OSError):
                os.makedirs(_homes.for_programs, 0o700, exist_ok=True)
        elif login.place_of_home and not os.path.isdir(f"{home}/."):
            _homes.for_programs = caller.home_in_its_place()
    caches = {
        name: f"{_NODES_HOME}/{each}" for name, each in _CACHES.items() if name.encode() not in VARIABLES_AT_START
    }
    return login.variables | caches | usable


def for_programs(login: Login, variables: dict[str, str | None]) -> dict[str, str | None]:
    """In a home that is out of reach they would find no settings, and go on with their defaults."""
    is_replaced = _homes.for_programs and variables.get("HOME") == login.home
    return variables | {"HOME": _homes.for_programs} if is_replaced else variables


def home_for_the_user(login: Login, value: str) -> str:
    """It undoes `for_programs`."""
    return login.home if value == _homes.for_programs else value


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
    if not login or login.home in ("", _NODES_HOME):
        return False
    with unnoticed():  # The caller's own file of data or settings, whoever has named it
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
    return _homes.for_libraries if value.removeprefix(NOWHERE) in (login.home, _homes.for_programs) else value


def refuse_a_missing_home(login: Login, value: str) -> None:
    if guards.is_repeating_an_import():
        return  # The job gets the caller's values, and not this import's.
    if login.place_of_home and value != _NODES_HOME and value.removeprefix(NOWHERE) == (home := login.home):
        with unnoticed():
            is_missing = find(value, "stat").kind == "nothing"
        if is_missing:
            refuse(
                f"fn or op expands ~, and this node lacks the caller's home folder, {with_its_stranger(home)}. "
                "Use a folder that the nodes share, or spell out the node's own."
            )
