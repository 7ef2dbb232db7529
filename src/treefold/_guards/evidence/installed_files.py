"""In a tracer: the files that are no data, since a version or a digest stands for them."""

import functools
import os
import re
import sys
import sysconfig
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from pathlib import PurePath

from treefold._guards.evidence.paths import exists
from treefold._guards.evidence.states import INSTALLED, LISTINGS, PACKAGE, is_beside_a_database, look_at
from treefold._guards.evidence.whereabouts import is_a_machines_file
from treefold._libraries.cache_folders import is_made_on_first_use
from treefold._shipping.pack.packages import is_user_spec, top_of

_OF_A_SYSTEM = ("bin", "sbin", "etc", "lib", "lib32", "lib64", "libexec")
_IN_A_SITE = re.compile(r"(.*/(?:site|dist)-packages)/([^/]+)(/?)")
_NO_DATA = re.compile(r"(/__pycache__|\.(dist|egg)-info)(/|$)|^/dev/(?!shm/(?!sem\.)|std)|^[^/]")


class InstalledFiles:
    def __init__(self, temporary: tuple[str, ...], note: Callable[[str, str], None]) -> None:
        self._note, self._sites = note, {*sys.path, *map(os.path.realpath, sys.path)}
        tops = {"", "/usr", sys.prefix.rstrip("/"), sys.base_prefix.rstrip("/")}
        folders = [f"{top}/{each}" for top in tops for each in _OF_A_SYSTEM]
        folders += [f"{top}/{each}" for top in tops if top for each in ("include", "share", "pyvenv.cfg")]
        self._versioned = _prefixes(sys.executable, sysconfig.get_path("stdlib"), str(PurePath(__file__).parents[2]))
        """The versions of Python and treefold stand for these."""
        self._system = _prefixes("/sys", *folders) + self._versioned
        """These differ from one cluster to the next, so only what is read or run there counts."""
        self._above = {str(each) for folder in (*self._system, *temporary) for each in PurePath(folder).parents}

    def cover(self, how: str, path: str) -> bool:
        """By another fact: a library's version, or the source of a cached module. It notes which library."""
        if _NO_DATA.search(path) or (path in self._above and how not in LISTINGS) or is_beside_a_database(path, "-shm"):
            return True
        if how not in LISTINGS and is_made_on_first_use(path):
            return True
        if not (found := _IN_A_SITE.match(path)):
            is_the_systems = f"{path}/".startswith(self._system)
            if is_the_systems and how == "read" and self._may_be_an_input(path):
                self._note(INSTALLED, path)
            return is_the_systems
        site, name, is_deeper = found.groups()
        is_there = bool(is_deeper) or exists(path, follow=False)
        if is_a_librarys := is_there and site in self._sites and not _is_the_users(site, top_of(name)):
            self._note(PACKAGE, top_of(name))
        return is_a_librarys

    def _may_be_an_input(self, installed: str) -> bool:
        names = installed, look_at(installed)[1]
        return not any(f"{each}/".startswith(self._versioned) or is_a_machines_file(each) for each in names)


def _prefixes(*paths: str) -> tuple[str, ...]:
    return tuple({f"{name}/" for each in paths for name in (each, os.path.realpath(each))})


@functools.cache
def _is_the_users(site: str, top: str) -> bool:
    spec = ModuleSpec(top, None, origin=f"{site}/{top}")
    spec.has_location = True
    return is_user_spec(spec)
