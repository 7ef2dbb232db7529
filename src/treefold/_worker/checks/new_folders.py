"""Notices a cached call that makes a folder and gives its name. A job's only worker has no other to compare with."""

import contextlib
import functools
import os
import threading
from collections.abc import Callable
from pathlib import PurePath
from typing import Any

_thread = threading.local()


def install() -> None:
    mkdir: Any = functools.update_wrapper(functools.partial(_mkdir, os.mkdir), os.mkdir)
    os.mkdir = mkdir
    os.supports_dir_fd.add(mkdir)


def _mkdir(mkdir: Callable[..., None], /, path: Any, *rest: Any, **options: Any) -> None:
    mkdir(path, *rest, **options)
    _thread.last = [path]


def last() -> list[Any]:
    """The last folder that this thread has made, if any. Each has a list of its own."""
    made: list[Any] = vars(_thread).setdefault("last", [])
    return made


def is_named_by(value: Any, before: list[Any]) -> bool:
    """Whether it is a path into a folder that is newer than `before`, and empty, so that it is cheap to make again."""
    if last() is not before and isinstance(value, str | PurePath):
        with contextlib.suppress(OSError, ValueError):
            folder = os.path.abspath(os.fsdecode(last()[0]))
            return PurePath(os.path.abspath(value)).is_relative_to(folder) and not os.listdir(folder)
    return False
