"""Notices a cached call that may have made up its value. A job's only worker has no other to compare with."""

import contextlib
import functools
import os
import random
import re
import threading
import time
import types
import uuid
from collections.abc import Callable
from pathlib import PurePath
from typing import Any

import numpy as np

from treefold._python.mentions import mentions
from treefold._python.objects import is_larger
from treefold._shipping.pack.cache_entries import all_parts, is_a_librarys_object
from treefold._system.lifetimes import Lifetime, State

_LARGEST_BYTES, _LONGEST_NAME = 1 << 20, 4096
_CLOCKS = frozenset({"now", "utcnow", "today", "time", "time_ns", "strftime"})


class _Deeds(threading.local, State):
    lifetime = Lifetime.WORKER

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
        self._began = time.time()

    def stamp_in(self, value: Any, function: Any) -> str:
        """What a name that it has made holds of this process or this second, or "". A second run would not tell."""
        if not (isinstance(value, str | PurePath) and type(function) is types.FunctionType):
            return ""
        names, text = mentions(function.__code__).names, str(value)[:_LONGEST_NAME]
        if "getpid" in names and str(os.getpid()) in re.findall(r"\d+", text):
            return "the process's id"
        if names.isdisjoint(_CLOCKS):
            return ""
        digits, began, now = re.sub(r"\D", "", text), int(self._began), int(time.time())
        for second in {began, began + 1, now - 1, now}:
            days = (time.strftime("%d%H%M%S", each(second)) for each in (time.localtime, time.gmtime))
            if any(each in digits for each in (str(second), *days)):
                return "the time"
        return ""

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
