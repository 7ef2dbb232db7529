"""The builds that a worker has loaded. The call must agree to them before any value that they made counts."""

import os
import sys
from collections.abc import Callable, Iterator
from importlib.machinery import PathFinder
from typing import Any

from treefold._machine import ALWAYS_COMPARED, Installs, installs
from treefold._pack.packages import OTHER_SOFTWARE, Builds, differences, installed, is_installed
from treefold._python.contexts import around_users_code
from treefold._worker.looks import OtherFiles

known_modules = set(sys.stdlib_module_names)
"""Those that every worker has."""
_at_import: Builds = {}
_not_found: set[str] = set()
_searched: dict[tuple[str, ...], Installs] = {}
"""The search paths on which an import has failed, with what was installed there then."""
_checked: set[str] = set()
"""The loaded modules that some job has been asked about, or has named."""


class OtherBuilds(OtherFiles):
    pass


def note_import(top: str) -> None:
    """By the end of the task, pip may have replaced it."""
    if top not in sys.modules:
        installed.look_again()
        _at_import[top] = installed.on_disk(top)


def note_failed_import(top: str) -> None:
    """Code may go on without it, and compute something else than where it is installed."""
    _not_found.add(top)
    if (path := tuple(entry or "." for entry in sys.path if isinstance(entry, str))) not in _searched:
        _searched[path] = installs(path)


def builds_of(top: str) -> dict[str, str]:
    return (top in sys.modules and _at_import.get(top)) or installed.builds(top)


def has_outdated_builds() -> bool:
    if any(installs(path) != then for path, then in _searched.copy().items()):  # What it did without may have come.
        return True
    if loaded := [top for top in _at_import.copy() if top in sys.modules]:
        installed.look_again()
    return any(_at_import[top] != installed.on_disk(top) for top in loaded)


class BuildCheck:
    """One job's. It covers what earlier jobs have loaded, since nothing shows whether this one uses that."""

    def __init__(self, named: Builds, ask: Callable[..., tuple[Any, Any]]) -> None:
        self._ask, self._pid = ask, os.getpid()
        self._agreed, self._named = dict(named), {*named}
        self._module_count, self._difference = 0, ""
        self.is_shared = False
        """Whether the worker has another job too."""

    def add_named(self, builds: Builds) -> None:
        """These are compared even if they are not loaded here, since a child process may import them."""
        self._agreed |= builds
        self._named.update(builds)
        self._module_count = 0

    @around_users_code
    def checking(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.check(has_failed=True)
            raise
        self.check()

    def check(self, *, has_failed: bool = False) -> None:
        if os.getpid() != self._pid:
            return
        if not self._difference and (self._module_count != len(sys.modules) or _not_found):
            self._module_count, news = len(sys.modules), self._news()
            if news:
                imported = [top for top in news if news[top] and top not in _checked]
                self._difference = self._ask("builds", news, imported, has_failed, self.is_shared)[0]
                self._agreed |= {top: builds for top, builds in news.items() if builds or not has_failed}
            _checked.update(self._agreed.keys() & sys.modules.keys())
        if self._difference:
            raise OtherBuilds(f"{OTHER_SOFTWARE}: {self._difference}")

    def _news(self) -> Builds:
        tops = {name for name in list(sys.modules) if "." not in name} - known_modules
        if tops or self._named.difference(ALWAYS_COMPARED):
            installed.look_again()
        found = {top: builds for top in tops if is_installed(top) and (builds := builds_of(top))}
        found |= {top: builds_of(top) for top in self._named}
        while _not_found:
            if (top := _not_found.pop()) not in sys.modules and not PathFinder.find_spec(top):
                found[top] = {}
        self._named.clear()
        return {top: found[top] for top in sorted(found) if not self._is_agreed(top, found[top])}

    def _is_agreed(self, top: str, builds: dict[str, str]) -> bool:
        agreed = self._agreed.get(top)
        return agreed is not None and bool(agreed) == bool(builds) and not differences(agreed, builds)
