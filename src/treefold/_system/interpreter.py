"""What a node needs to know to start the Python that this process runs in."""

import contextlib
import functools
import hashlib
import os
import site
import sys
from pathlib import Path

import msgspec

from treefold._system.accounts import has_code, owners_of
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
    parts: list[bytes] = msgspec.field(default_factory=list)
    """The folders that it imports from as it starts, whatever its variables say."""
    installation: bytes = b""
    with_libraries: list[bytes] = msgspec.field(default_factory=list)
    """The folders of its `library_path` that hold any."""

    @property
    def key(self) -> str:
        return hashlib.sha256(msgspec.msgpack.encode(self)).hexdigest()[:16]


@functools.cache
def this_interpreter() -> Interpreter:
    folders = {
        "PYTHONPATH": [folder for folder, _ in installs(_listed(b"PYTHONPATH"))],  # The user's own modules travel.
        "PYTHONHOME": _listed(b"PYTHONHOME"),
        "PYTHONUSERBASE": _user_base(),
        "LD_LIBRARY_PATH": library_path(),
    }
    executable, parts = sys.executable or "", _installed_in()
    owners = owners_of(executable, *parts, *(path for paths in folders.values() for path in paths))
    encoded = {name: [*map(os.fsencode, paths)] for name, paths in folders.items()}
    needed = [os.fsencode(each) for each in library_path() if has_code("LD_LIBRARY_PATH", each)]
    return Interpreter(
        os.fsencode(executable), encoded, core_versions(), owners, [*map(os.fsencode, parts)], installation(), needed
    )


@functools.cache
def installation() -> bytes:
    """It is the same for `python` and `python3` of one environment, and differs between two that share a binary."""
    executable = sys.executable or ""
    python = map(os.path.realpath, [os.path.dirname(executable), executable, *_user_base()])
    return os.fsencode("".join(f"{each}\0" for each in python))


def prefixes() -> list[str]:
    """Those of this Python's environment, and of the Python that it was made from."""
    return [sys.prefix, sys.base_prefix]


def library_path() -> list[str]:
    """The folders that this process's loader searches first."""
    return _listed(b"LD_LIBRARY_PATH")


def found_instead_of(library: str) -> str:
    """Workers' loaders keep a relative entry to the folder of the first call. This process's follows its own folder."""

    def first_in(folders: list[str]) -> str:
        paths = (os.path.join(each, os.path.basename(library)) for each in folders)
        return next((os.path.realpath(each) for each in paths if os.path.exists(each)), "")

    if not (spelled := spelled_library_path()):
        return ""
    theirs, ours, library = first_in([it for _, it in spelled]), first_in(library_path()), os.path.realpath(library)
    return ours if theirs in ("", library) and ours not in (theirs, library) else ""


def spelled_library_path() -> list[tuple[str, str]]:
    """If any entry is relative: each, with the folder that workers are started with for it."""
    entries = os.fsdecode(VARIABLES_AT_START.get(b"LD_LIBRARY_PATH", b"")).split(":")
    if entries == [""] or all(map(os.path.isabs, entries)):
        return []
    folders = [*map(os.fsdecode, this_interpreter().folders["LD_LIBRARY_PATH"])]
    return [*zip(entries, folders, strict=True)] if len(entries) == len(folders) else []


def _listed(variable: bytes) -> list[str]:
    """An empty entry means the working folder, which may have been removed."""
    value, folders = os.fsdecode(VARIABLES_AT_START.get(variable, b"")), []
    for each in value.split(":") if value else ():
        with contextlib.suppress(FileNotFoundError):
            folders.append(os.path.abspath(each))
    return folders


def _installed_in() -> list[str]:
    """With the folders that `.pth` files add, as an editable install does."""
    folders = [sys.base_prefix]
    for folder in [*site.getsitepackages(), *filter(None, [site.USER_SITE])]:
        for file in Path(folder).glob("*.pth") if folder in sys.path else ():
            with contextlib.suppress(OSError):
                lines = os.fsdecode(file.read_bytes()).splitlines()
                folders += sorted(
                    {os.path.abspath(os.path.join(folder, each.rstrip())) for each in lines} & {*sys.path}
                )
        folders += [folder] * (folder in sys.path)
    return folders


def _user_base() -> list[str]:
    """Where `pip install --user` has put packages that this process sees."""
    return [site.getuserbase()] if site.USER_SITE in sys.path else []


def software_folders() -> list[str]:
    """The rest of `/usr` or of an environment may hold a project, as `/usr/src/app` does in many containers."""
    names = ("bin", "sbin", "etc", "lib", "lib32", "lib64", "libexec", "include", "share")
    return [f"{top}/{each}/" for top in ("", "/usr", "/usr/local", sys.prefix, sys.base_prefix) for each in names]
