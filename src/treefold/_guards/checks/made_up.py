"""Notices a cached call that may have made up its value. A job's only worker has no other to compare with."""

import contextlib
import functools
import os
import random
import threading
import uuid
from collections.abc import Callable
from pathlib import PurePath
from typing import Any

import numpy as np

from treefold._python.objects import is_larger
from treefold._shipping.pack.cache_entries import all_parts, is_a_librarys_object

_LARGEST_BYTES = 1 << 20


class _Deeds(threading.local):
    def __init__(self) -> None:
        self.folders = self.draws = 0
        self.last_folder: Any = ""


_thread = _Deeds()


def install() -> None:
    mkdir: Any = functools.update_wrapper(functools.partial(_mkdir, os.mkdir), os.mkdir)
    urandom: Any = functools.update_wrapper(functools.partial(_urandom, os.urandom), os.urandom)
    os.mkdir, os.urandom, vars(random)["_urandom"] = mkdir, urandom, urandom
    os.supports_dir_fd.add(mkdir)


def _mkdir(mkdir: Callable[..., None], /, path: Any, *rest: Any, **options: Any) -> None:
    mkdir(path, *rest, **options)
    _thread.folders, _thread.last_folder = _thread.folders + 1, path


def _urandom(urandom: Callable[[int], bytes], size: int, /) -> bytes:
    _thread.draws += 1
    return urandom(size)


class Call:
    """Make it in the thread that is about to call."""

    def __init__(self) -> None:
        self._folders, self._draws = _thread.folders, _thread.draws

    def named_a_new_folder(self, value: Any) -> bool:
        """Whether it is a path into a folder that the call made, and left empty, so that it is cheap to make again."""
        if _thread.folders > self._folders and isinstance(value, str | PurePath):
            with contextlib.suppress(OSError, ValueError):
                folder = os.path.abspath(os.fsdecode(_thread.last_folder))
                return PurePath(os.path.abspath(value)).is_relative_to(folder) and not os.listdir(folder)
        return False

    def may_have_drawn(self, value: Any) -> bool:
        """From the system's entropy, as `uuid4` does. A connection or a model must not be made twice, so not those."""
        if _thread.draws == self._draws or value is None or is_larger(value, _LARGEST_BYTES):
            return False
        libraries = filter(is_a_librarys_object, all_parts(value, but=is_a_librarys_object))
        return all(issubclass(type(each), PurePath | uuid.UUID | np.generic) for each in libraries)
