"""The test of owners. On a node's machine, an account that has no key may have taken the names of the caller's paths.

Every path of the caller's that a node imports, loads or executes from must pass it. One that fails counts as missing.
"""

import contextlib
import functools
import os
import stat
from collections.abc import Callable, Iterable, Iterator

_MOST_LINKS = 40  # as in Linux


class Accounts:
    """Those whose code may run for one caller: root, this process's own, and the owners of its paths where it runs."""

    def __init__(self, known: Iterable[str] = ()) -> None:
        self._known = {*known}
        self.ask: Callable[[str], Iterable[str]] = lambda path: ()
        """For the caller's `owners_of` a path."""

    def stranger_at(self, path: str) -> str:
        """Any other account that decides what the path leads to, or nothing."""
        others = {account_name(uid) for uid in {each.st_uid for each in _steps_to(path)} - {0, os.geteuid()}}
        if not others <= self._known:
            with contextlib.suppress(LookupError):  # A worker's fork cannot ask.
                self._known.update(self.ask(os.path.abspath(path)))
        return min(others - self._known, default="")

    def searchable(self, folders: Iterable[str]) -> list[str]:
        """Not a missing one that anybody could make, since a search may come long after this test."""
        return [each for each in folders if not (self.stranger_at(each) or _is_free_to_take(each))]


callers_accounts = Accounts()
"""In a worker, which serves one caller."""


def owners_of(*paths: str) -> list[str]:
    """By name, and by number for a node that has no name for that, as in a container."""
    uids = {each.st_uid for path in paths for each in _steps_to(path)} | {os.geteuid()}
    return sorted({*map(account_name, uids), *map(str, uids)})


@functools.cache
def account_name(uid: int) -> str:
    import pwd  # Other systems lack it.

    with contextlib.suppress(KeyError):  # a container's user may have no name
        return pwd.getpwuid(uid).pw_name.encode(errors="replace").decode()
    return str(uid)


def _is_free_to_take(path: str) -> bool:
    return not os.path.exists(path) and bool([*_steps_to(path)][-1].st_mode & stat.S_IWOTH)


def _steps_to(path: str) -> Iterator[os.stat_result]:
    """Each folder and link on the way, as far as they exist."""
    yield os.lstat("/")
    with contextlib.suppress(OSError, ValueError):
        names = (path if os.path.isabs(path) else f"{os.getcwd()}/{path}").split("/")
        folder, links = "/", 0
        while names and links <= _MOST_LINKS:
            yield (status := os.lstat(step := os.path.normpath(os.path.join(folder, names.pop(0)))))
            if stat.S_ISLNK(status.st_mode):
                names[:0], links = (target := os.readlink(step)).split("/"), links + 1
                step = "/" if os.path.isabs(target) else folder
            folder = step
