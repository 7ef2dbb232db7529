"""What a node needs to know to start the Python that this process runs in."""

import contextlib
import functools
import hashlib
import os
import pwd
import site
import sys
from pathlib import PurePath

import msgspec

from treefold._system.environment import VARIABLES_AT_START
from treefold._system.machine import core_versions, installs


class Interpreter(msgspec.Struct, array_like=True):
    executable: bytes
    folders: dict[str, list[bytes]]
    """By the variable that names them: where else it finds its libraries."""
    builds: dict[str, str]
    """Its `core_versions`."""
    owners: list[str]
    """Of those paths and of the folders above them. On another machine, a stranger may have taken the same names."""

    @property
    def key(self) -> str:
        return hashlib.sha256(msgspec.msgpack.encode(self)).hexdigest()[:16]


@functools.cache
def this_interpreter() -> Interpreter:
    def listed(name: bytes) -> list[str]:
        return [os.path.abspath(each) for each in os.fsdecode(VARIABLES_AT_START.get(name, b"")).split(":") if each]

    folders = {
        "PYTHONPATH": [folder for folder, _ in installs(listed(b"PYTHONPATH"))],  # The user's own modules travel.
        "PYTHONHOME": listed(b"PYTHONHOME"),
        "PYTHONUSERBASE": _user_base(),
        "LD_LIBRARY_PATH": listed(b"LD_LIBRARY_PATH"),
    }
    executable = sys.executable or ""
    owners = owners_of(executable).union(*(owners_of(path) for paths in folders.values() for path in paths))
    encoded = {name: [*map(os.fsencode, paths)] for name, paths in folders.items()}
    return Interpreter(os.fsencode(executable), encoded, core_versions(), sorted(owners))


@functools.cache
def installation() -> bytes:
    """It is the same for `python` and `python3` of one environment, and differs between two that share a binary."""
    executable = sys.executable or ""
    return os.fsencode("\0".join(map(os.path.realpath, [os.path.dirname(executable), executable, *_user_base()])))


def owners_of(path: str) -> set[str]:
    """The accounts that decide what it leads to."""
    ways = map(PurePath, (path, os.path.realpath(os.path.dirname(path)), os.path.realpath(path)))
    found = set()
    for step in {step for way in ways for step in (way, *way.parents)}:
        with contextlib.suppress(OSError):
            found.add(os.lstat(step).st_uid)
    return {*map(account_name, found)}


@functools.cache
def account_name(uid: int) -> str:
    with contextlib.suppress(KeyError):  # a container's user may have no name
        return pwd.getpwuid(uid).pw_name.encode(errors="replace").decode()
    return str(uid)


def _user_base() -> list[str]:
    """Where `pip install --user` has put packages that this process sees."""
    return [site.getuserbase()] if site.USER_SITE in sys.path else []
