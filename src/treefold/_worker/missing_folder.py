"""On a node that lacks the caller's working folder, a look for a relative path raises, where it would find nothing."""

import functools
import os
import posix
from collections.abc import Callable
from typing import Any

from treefold._errors import EnvironmentMismatch
from treefold._pack.packages import is_library_module, top_of
from treefold._pack.settings import NOWHERE, missing_folder
from treefold._python.frames import callers
from treefold._worker import import_guard

_LOOKS = ("access", "listdir", "lstat", "scandir", "stat")
_PATH_MODULES = {"contextlib", "genericpath", "glob", "os", "pathlib", "posixpath", "shutil"}


@functools.cache
def guard_looks() -> None:
    """`os.path.exists` and `glob` swallow any `OSError`, so the error is of another kind."""
    for name in _LOOKS:
        vars(os)[name] = vars(posix)[name] = _Look(getattr(os, name))


class _Look:
    """An object, because a function would become a method if a class kept it."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function
        functools.update_wrapper(self, function)
        for supported in (os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks):
            supported.update([self] * (function in supported))

    def __call__(self, path: Any = ".", *arguments: Any, **options: Any) -> Any:
        is_path = not isinstance(path, int) and options.get("dir_fd") is None
        if missing_folder and is_path and _is_in_the_folder(name := os.fsdecode(path or ".")) and _is_the_users_look():
            raise EnvironmentMismatch(
                f"fn or op looked for {name!r}, and this node lacks the caller's working folder, {missing_folder[0]}. "
                "Run from a folder that the nodes have, or pass what the files hold."
            )
        return self._function(path, *arguments, **options)


def _is_in_the_folder(path: str) -> bool:
    here = NOWHERE.replace("self", str(os.getpid()))
    return path.startswith(here) if os.path.isabs(path) else os.getcwd() == here


def _is_the_users_look() -> bool:
    """Libraries look for settings and sources of their own, and what an import finds is replaced by the caller's."""
    outside = (name for name, _ in callers() if name != __name__ and top_of(name) not in _PATH_MODULES)
    return not (import_guard.is_protected() or is_library_module(next(outside, "")))
