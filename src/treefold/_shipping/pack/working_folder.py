"""What a process finds in the file system, in terms that the caller and a worker on any machine can compare."""

import contextlib
import functools
import itertools
import os
import re
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

import blake3

from treefold._shipping.pack.settings import current_folder
from treefold._system.accounts import NameService
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.file_stamps import mounts_beneath, opened, place_of
from treefold._system.interpreter import spelled_library_path

Look = Literal["stat", "lstat", "read", "list", "write", "run", "digest", "inode"]
LOGIN_VARIABLES = ("HOME", "LOGNAME", "USER", "LNAME", "USERNAME")
_OWN_HOME = os.path.expanduser("~")


class Login(NamedTuple):
    """Whose a process is. A worker takes the caller's, whatever its account."""

    variables: dict[str, str | None]
    """The `LOGIN_VARIABLES`, as the process began with them."""
    defaults: dict[str, str]
    """What the standard library falls back on, by the last variable that it tries."""
    place_of_home: str
    """Empty if it has none."""
    umask: int
    library_path: Sequence[tuple[str, str]] = ()
    """See `spelled_library_path`."""

    @property
    def home(self) -> str:
        return self.variables["HOME"] or self.defaults.get("HOME", "")


class Standpoint(NamedTuple):
    """Two processes with the same one find the same files in the folder."""

    folder: str
    place: tuple[str, ...]
    rights: tuple[str, ...]
    login: Login

    def account(self) -> tuple[int, set[int]]:
        """The user and the groups by which it opens files."""
        ids = {name: numbers for name, *numbers in map(str.split, self.rights)}
        return int(ids["Uid:"][-1]), {*map(int, ids["Gid:"][-1:] + ids["Groups:"])}

    def is_a_guest(self) -> bool:
        """Whether this process, which is not root, has another account on the very disks of that one.

        On other disks an account's number means nothing: one person has several, as on a laptop and a rented machine.
        """
        if os.geteuid() in (0, self.account()[0]):
            return False
        theirs = {self.folder: self.place[0] if self.place else "", self.login.home: self.login.place_of_home}
        return any(place and place == _place_at(path) for path, place in theirs.items())

    def home_in_its_place(self) -> str:
        """For programs here that cannot have that one's home. A second slash tells a tracer that "~" led there.

        A guest gets an empty one, or it would run with the settings of the node's owner.
        """
        return f"{_OWN_HOME}/.cache/treefold/guests/{self.account()[0]}" if self.is_a_guest() else f"/{_OWN_HOME}"

    def has_the_rights_of(self, other: "Standpoint") -> bool:
        """Whether it is the same account, in the same groups or more."""
        return all(
            ours == theirs or (ours.startswith("Groups:") and {*ours.split()} >= {*theirs.split()})
            for ours, theirs in itertools.zip_longest(self.rights, other.rights, fillvalue="")
        )


class Found(NamedTuple):
    kind: Literal["nothing", "no permission", "a file", "a folder", "something else"]
    detail: Any = None
    """A file's size or digest, a link's target, or a folder's names."""
    version: tuple[int, ...] = ()
    """No copy has a file's inode and times, but every machine that mounts its disk shows them."""


def standpoint(folder: str | None = None) -> Standpoint:
    library_path = spelled_library_path() if folder is None else ()  # Only the caller's matters.
    folder, place = folder or current_folder() or "", list[str]()
    with contextlib.suppress(OSError):
        place = [place_of(os.stat(folder)), *mounts_beneath(folder)]
    umask, *rights = re.findall(
        r"^(?:Umask|Uid|Gid|Groups|CapEff):.*", Path("/proc/self/status").read_text(), re.MULTILINE
    )
    login = _login(int(umask.split()[1], 8))._replace(library_path=library_path)
    return Standpoint(folder, tuple(place), tuple(rights), login)


@functools.cache
def _login(umask: int) -> Login:
    values = {name: VARIABLES_AT_START.get(name.encode()) for name in LOGIN_VARIABLES}
    variables, defaults = {name: None if each is None else os.fsdecode(each) for name, each in values.items()}, {}
    if account := NameService.name_and_home(os.getuid()):
        defaults = {"HOME": account[1], "USERNAME": account[0]}
    return Login(variables, defaults, _place_at(variables["HOME"] or defaults.get("HOME", "")), umask)


def _place_at(folder: str) -> str:
    with contextlib.suppress(OSError, ValueError):
        if stat.S_ISDIR((status := os.stat(folder)).st_mode):
            return place_of(status)
    return ""


def find(path: str, look: Look) -> Found:
    try:
        status = os.stat(path, follow_symlinks=look != "lstat")
        needs = {"read": os.R_OK, "write": os.W_OK, "run": os.X_OK}.get(look)
        if needs and not os.access(path, needs):
            return Found("no permission")
        if look == "inode":
            return Found("something else", status.st_ino, (status.st_ctime_ns,))
        if stat.S_ISDIR(status.st_mode):
            return Found("a folder", frozenset(os.listdir(path)) - {"__pycache__"} if look == "list" else None)
        if not stat.S_ISREG(status.st_mode):
            return Found("something else", os.readlink(path) if stat.S_ISLNK(status.st_mode) else None)
        if look == "digest":
            return Found("a file", _digest(path))
        return Found("a file", status.st_size, (status.st_ino, status.st_mtime_ns, status.st_ctime_ns))
    except PermissionError:
        return Found("no permission")
    except (OSError, ValueError):
        return Found("nothing")


def _digest(path: str) -> bytes:
    hasher = blake3.blake3()
    with opened(os.fsencode(path)) as file:
        while chunk := os.read(file, 1 << 20):
            hasher.update(chunk)
    return hasher.digest()
