"""The builds that a worker has loaded. The call must agree to them before any value that they made counts."""

import os
import sys
from collections.abc import Collection, Iterator
from importlib.machinery import ModuleSpec, PathFinder
from typing import Any

import numpy as np

from treefold._guards.checks import child_imports, library_builds
from treefold._guards.checks.program_builds import ProgramBuilds
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import Guard, Task
from treefold._shipping.loading.other_files import OtherFiles
from treefold._shipping.pack import questions
from treefold._shipping.pack.packages import OTHER_SOFTWARE, Builds, differences, installed, is_installed
from treefold._shipping.pack.question import Ask
from treefold._system.lifetimes import Lifetime
from treefold._system.machine import ALWAYS_COMPARED, Installs, build_in, canonical, installs, is_same_build


class OtherBuilds(OtherFiles):
    pass


class LoadedBuilds(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.known_modules = set(sys.stdlib_module_names)
        """Those that every worker has."""
        self.at_import: Builds = {}
        self.not_found: dict[str, tuple[str, ...]] = {}
        """Since the last check, with the path that was searched."""
        self.done_without: set[str] = set()
        """A library remembers that, so it holds for every later job too."""
        self.folders: dict[str, tuple[str, Installs]] = {}
        """Where each package came from, and what was installed there then."""
        self.mixed: dict[str, str] = {}
        """How the packages differ of which it has loaded parts of two builds."""
        self.searched: dict[tuple[str, ...], Installs] = {}
        """The search paths on which an import has failed, with what was installed there then."""
        self.checked: set[str] = set()
        """The loaded modules that some job has been asked about, or has named."""
        self._note_folder(np.__spec__)  # The zygote has loaded it, and some of its parts come only on first use.

    def before_a_package(self, spec: ModuleSpec) -> None:
        """By the end of the task, pip may have replaced it."""
        if (top := spec.name) not in sys.modules:
            installed.look_again()
            self.at_import[top] = installed.on_disk(top)
            self._note_folder(spec)

    def _note_folder(self, spec: Any) -> None:
        for folder in map(os.path.dirname, [*(spec.submodule_search_locations or ())][:1]):
            self.folders[spec.name] = folder, installs([folder])

    def before_a_submodule(self, top: str) -> None:
        """It comes from the disk as that is now."""
        folder, then = self.folders.get(top, ("", ()))
        if then and (now := installs([folder])) != then:
            self.folders[top] = folder, now
            were_there = {canonical(entry.partition("-")[0]) for _, entries in then for entry, _ in entries}
            for name, build in builds_of(top).items():
                if name in were_there and not is_same_build(build, new := build_in(folder, name)):
                    self.mixed[top] = (
                        f"{name} became {new or 'missing'} there after a worker had loaded a part of {build}"
                    )

    def after_a_failed_import(self, top: str) -> None:
        """Code may go on without it, and compute something else than where it is installed."""
        self.not_found[top] = path = tuple(entry or "." for entry in sys.path if isinstance(entry, str))
        if path not in self.searched:
            self.searched[path] = installs(path)

    def is_outdated(self, *, is_idle: bool) -> bool:
        if not is_idle:
            return False
        if any(installs(path) != then for path, then in self.searched.copy().items()):
            return True  # What it did without may have come.
        if loaded := [top for top in self.at_import.copy() if top in sys.modules]:
            installed.look_again()
        return any(self.at_import[top] != installed.on_disk(top) for top in loaded) or library_builds.are_outdated()

    def install(self) -> None:
        self.known_modules.update(sys.modules)


guard = LoadedBuilds()


def _note_what_was_done_without() -> None:
    """Not what the code has found since, or will find on a longer path."""
    while guard.not_found:
        top, path = guard.not_found.popitem()
        if top not in sys.modules and (not _is_there(top) or PathFinder.find_spec(top, path)):
            guard.done_without.add(top)


def _is_there(top: str) -> bool:
    return top in sys.modules or PathFinder.find_spec(top) is not None


def builds_of(top: str) -> dict[str, str]:
    return (top in sys.modules and guard.at_import.get(top)) or installed.builds(top)


class BuildCheck(Guard):
    """One job's. It covers what earlier jobs have loaded, since nothing shows whether this one uses that."""

    lifetime = Lifetime.JOB

    def __init__(self, named: Builds, ask: Ask) -> None:
        self._ask, self._pid, self._programs = ask, os.getpid(), ProgramBuilds(ask)
        self._libraries = library_builds.LibraryBuilds(ask)
        self._agreed, self._named = dict(named), {*named}
        self._counts, self._difference = (0, 0), ""
        """Of the modules that it had loaded at the last check, and of those that it had done without."""
        self._is_used = self._is_shared = False
        """See `Task`. A used worker is replaced if it differs."""

    def before_a_later_part(self, builds: Builds) -> None:
        """These are compared even if they are not loaded here, since a child process may import them."""
        self._agreed |= builds
        self._named.update(builds)
        self._counts = 0, 0

    def before_loading(self) -> None:
        self.check()

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        self._is_used, self._is_shared = task.is_used, task.is_shared
        try:
            yield
        except BaseException:
            self._check_a_task(has_failed=True)
            raise
        self._check_a_task(has_failed=False)

    def _check_a_task(self, *, has_failed: bool) -> None:
        """Only a loaded job can tell what the caller's folders have."""
        if os.getpid() == self._pid:
            self._difference = self._difference or ", ".join(guard.mixed.values()) or self._what_has_come()
            self._difference = self._programs.difference() or self._difference
            is_replaceable = self._is_used and not self._is_shared
            self._difference = self._difference or self._libraries.difference(is_replaceable=is_replaceable)
            _note_what_was_done_without()
            self._note_childrens_imports()
            self.check(guard.done_without, has_failed=has_failed)

    def _note_childrens_imports(self) -> None:
        if new := child_imports.take() - self._agreed.keys():
            installed.look_again()
            if tops := {top for top in new if top.isidentifier() and builds_of(top) and is_installed(top)}:
                self._named |= tops
                self._counts = 0, 0

    def check(self, done_without: Collection[str] = (), *, has_failed: bool = False) -> None:
        if not self._difference and self._counts != (counts := (len(sys.modules), len(done_without))):
            self._counts = counts
            if news := self._news(done_without):
                imported = [top for top in news if news[top] and top not in guard.checked]
                self._difference = self._ask(questions.OtherBuild(news, imported, has_failed, self._is_shared))
                self._agreed |= {top: builds for top, builds in news.items() if builds or not has_failed}
            guard.checked.update(self._agreed.keys() & sys.modules.keys())
        if self._difference:
            raise OtherBuilds(f"{OTHER_SOFTWARE}: {self._difference}")

    def _what_has_come(self) -> str:
        """What it did without for another call, and this one has. A job that shares it is spared where that can be."""
        untold = (
            sorted(guard.done_without - self._agreed.keys() | guard.done_without & self._named) if self._is_used else []
        )
        is_wanted = (top for top in untold if not self._is_shared or top in sys.modules or top in self._named)
        return ", ".join(f"a worker has done without {top}" for top in is_wanted if _is_there(top))

    def _news(self, done_without: Collection[str]) -> Builds:
        tops = {name for name in list(sys.modules) if "." not in name} - guard.known_modules
        if tops or self._named.difference(ALWAYS_COMPARED):
            installed.look_again()
        found = {top: builds for top in tops if is_installed(top) and (builds := builds_of(top))}
        found |= {top: builds_of(top) for top in self._named}
        found = {top: {} for top in done_without if top not in sys.modules} | found
        self._named.clear()
        return {top: found[top] for top in sorted(found) if not self._is_agreed(top, found[top])}

    def _is_agreed(self, top: str, builds: dict[str, str]) -> bool:
        agreed = self._agreed.get(top)
        return agreed is not None and bool(agreed) == bool(builds) and not differences(agreed, builds)
