"""The test of owners. On a node's machine, an account that has no key may have taken the names of the caller's paths.

Every path of the caller's that a node imports, loads or executes from must pass it. One that fails counts as missing.
"""

import contextlib
import functools
import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator
from typing import ClassVar

from treefold._system.environment import VARIABLES_AT_START
from treefold._system.file_stamps import place_of

_MOST_LINKS = 40  # as in Linux


class Accounts:
    """Those whose code may run for one caller: root, this process's own, and the owners of its paths where it runs."""

    def __init__(self, known: Iterable[str] = ()) -> None:
        self.known, self._trusted = {*known}, {0}
        self.ask: Callable[[str], Iterable[str]] = lambda path: ()
        """For the caller's `owners_of` a path, which are then `known`."""

    def stranger_at(self, path: str) -> str:
        """Any other account that decides what the path leads to, or nothing."""
        steps = [*_steps_to(path)]
        if self._holds(path, lambda: all(map(self._trusts, steps))):
            return ""
        return account_name(next(each.st_uid for each in steps if not self._trusts(each)))

    def danger_at(self, path: str) -> str:
        """Why a search there could find a stranger's code, even long after this test. Nothing if it could not."""
        if stranger := self.stranger_at(path):
            return f"belongs to another account there, {stranger}"
        *_, last = _steps_to(path)
        # In the caller's very own folder, a loop would find the same.
        is_safe = self._holds(path, lambda: not _is_open(last) or _identity(last) in self.known)
        return "" if is_safe else "any account may write to there"

    def searchable(self, folders: Iterable[str]) -> list[str]:
        return [each for each in folders if not self.danger_at(each)]

    def _holds(self, path: str, test: Callable[[], bool]) -> bool:
        if test():
            return True
        with contextlib.suppress(LookupError):  # A worker's fork cannot ask, so the worker has done so for it.
            self.known.update(self.ask(os.path.abspath(path)))
        return test()

    def _trusts(self, step: os.stat_result) -> bool:
        if (uid := step.st_uid) not in self._trusted:
            is_known = uid == os.geteuid() or _identity(step) in self.known or account_name(uid) in self.known
            self._trusted.update([uid] * is_known)
        return uid in self._trusted


callers_accounts = Accounts()
"""In a worker, which serves one caller."""


def owners_of(*paths: str) -> list[str]:
    """By name, by number for a node that has no name for that, and by their files for one that shares the disk."""
    steps = {(each.st_dev, each.st_ino): each for path in paths for each in _steps_to(path)}.values()
    uids = {each.st_uid for each in steps} | {os.geteuid()}
    files = (_identity(each) for each in steps if each.st_uid or _is_open(each))
    return sorted({*map(account_name, uids), *map(str, uids), *files})


def is_on_own_path(variable: str, folder: str) -> bool:
    """Whoever started this process with it has vouched for it."""
    return os.path.isabs(folder) and os.fsencode(folder) in VARIABLES_AT_START.get(variable.encode(), b"").split(b":")


def has_code(variable: str, path: str) -> bool:
    """Whether that entry of the variable leads this process to any, so that a node cannot just leave it out."""
    try:
        files = [os.path.join(path, each) for each in os.listdir(path)]
    except (OSError, ValueError):
        return os.path.exists(path)
    if variable == "PATH":
        return any(os.path.isfile(each) and os.access(each, os.X_OK) for each in files)
    return any(variable != "LD_LIBRARY_PATH" or re.search(r"\.so[.\d]*$", each) for each in files)


class NameService:
    unwatched: ClassVar[Callable[[], contextlib.AbstractContextManager[object]]] = contextlib.nullcontext
    """The files and servers that it uses for us are no inputs of a job."""

    @staticmethod
    @functools.cache
    def name_and_home(uid: int) -> tuple[str, str] | None:
        import pwd  # Other systems lack it.

        with NameService.unwatched(), contextlib.suppress(KeyError):  # a container's user may have no name
            return (account := pwd.getpwuid(uid)).pw_name, account.pw_dir
        return None


def account_name(uid: int) -> str:
    return found[0].encode(errors="replace").decode() if (found := NameService.name_and_home(uid)) else str(uid)


def _identity(step: os.stat_result) -> str:
    return f"{step.st_uid}:{place_of(step)}"


def _is_open(step: os.stat_result) -> bool:
    return bool(step.st_mode & stat.S_IWOTH) and not stat.S_ISLNK(step.st_mode)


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
