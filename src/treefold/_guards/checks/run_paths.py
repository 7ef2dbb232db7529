"""A library or a program names the folders in which to find its own libraries. Those must pass the test of owners."""

import _imp
import ctypes
import functools
import os
import re
import shutil
import struct
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from typing import Any

from treefold._guards.checks import library_builds
from treefold._guards.checks.program_builds import is_for_a_library
from treefold._shipping.loading.guard import Guard
from treefold._shipping.loading.other_files import refuse, unnoticed
from treefold._shipping.pack.packages import is_user_spec
from treefold._system.accounts import Accounts, NameService, callers_accounts, owners_of
from treefold._system.elf import section_of
from treefold._system.environment import LOCAL_NODE, VARIABLES_AT_START
from treefold._system.lifetimes import Lifetime
from treefold._system.loaded_libraries import adopting

_NEEDED, _RPATH, _RUNPATH = 1, 15, 29


class RunPaths(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self._passed: set[tuple[str, ...]] = set()
        self._is_wanted = LOCAL_NODE.encode() not in VARIABLES_AT_START
        """On the caller's own machine, a loop would load the same."""

    def install(self) -> None:
        def before(load: Callable[..., Any], name_in: Callable[[Any], Any]) -> Callable[..., Any]:
            loaded = set[Any]()

            @functools.wraps(load)
            def check_and_load(first: Any, *rest: Any) -> Any:
                if name := name_in(first):
                    folders = os.fsdecode(VARIABLES_AT_START.get(b"LD_LIBRARY_PATH", b""))
                    self.check(os.fsdecode(name), folders, os.F_OK)
                if not name or name in loaded or _is_a_librarys(first):
                    return load(first, *rest)
                with adopting():
                    library = load(first, *rest)
                loaded.add(name)
                with NameService.unwatched(), unnoticed():
                    library_builds.look()  # It may be unloaded before the task ends.
                return library

            return check_and_load

        if self._is_wanted:
            vars(_imp)["create_dynamic"] = before(_imp.create_dynamic, lambda spec: spec.origin)
            vars(ctypes)["_dlopen"] = before(vars(ctypes)["_dlopen"], lambda name: name)

    def check(self, name: str, search_path: str, mode: int = os.X_OK) -> None:
        if self._is_wanted and (name, search_path) not in self._passed:
            with NameService.unwatched(), unnoticed():
                if file := shutil.which(name, mode, search_path):
                    self._check_the_needs_of(os.path.realpath(file), ())
                    self._passed.add((name, search_path))

    def _check_the_needs_of(self, file: str, inherited: tuple[str, ...]) -> None:
        texts, needed, folders = section_of(file, b".dynstr"), [], []
        for tag, at in struct.iter_unpack("<qQ", section_of(file, b".dynamic")):
            if tag in (_NEEDED, _RPATH, _RUNPATH):
                text = os.fsdecode(texts[at : texts.index(b"\0", at)])
                text = re.sub(r"\$ORIGIN|\$\{ORIGIN\}", lambda _: os.path.dirname(file), text)
                needed += [text] * (tag == _NEEDED)
                folders += text.split(":") * (tag != _NEEDED)
        for folder in folders:
            self._check_the_place(folder, file)
        searched = (*folders, *inherited, *os.environ.get("LD_LIBRARY_PATH", "").split(":"))
        for name in needed:
            for found in filter(os.path.exists, [name] if "/" in name else (os.path.join(it, name) for it in searched)):
                if (found,) not in self._passed:
                    self._check_the_place(found, file)
                    self._passed.add((found,))
                    try:
                        self._check_the_needs_of(os.path.realpath(found), (*folders, *inherited))
                    except BaseException:
                        self._passed.remove((found,))
                        raise

    def _check_the_place(self, path: str, file: str) -> None:
        """The file's own owners decide its code anyway. Many name a folder that only their builder's machine had."""
        test = Accounts.danger_at if os.path.exists(path) else Accounts.stranger_at
        its_owners = Accounts(each for each in owners_of(file) if ":" not in each)
        if test(its_owners, path) and test(callers_accounts, path):
            refuse(
                f"{file} looks for a library in {path}, which {callers_accounts.danger_at(path)}. Link it with "
                "another -rpath, or let only your account, the node's or root own that and write to it."
            )


def _is_a_librarys(first: Any) -> bool:
    return not is_user_spec(first) if isinstance(first, ModuleSpec) else is_for_a_library()


guard = RunPaths()
