"""A worker may be killed at any time after its task, and then nothing would flush the files that it has written."""

import builtins
import contextlib
import functools
import io
import sys
import weakref
from typing import Any

from treefold._libc import flush_c_streams

_open = open
_written: weakref.WeakSet[Any] = weakref.WeakSet()


def _open_and_note(*arguments: Any, **options: Any) -> Any:
    if (opened := _open(*arguments, **options)).writable():
        _written.add(opened)
    return opened


def install() -> None:
    builtins.open = io.open = staticmethod(functools.update_wrapper(_open_and_note, _open))


def flush_all() -> None:
    for file in filter(None, (sys.__stdout__, sys.__stderr__, *_written)):
        with contextlib.suppress(OSError, ValueError):
            file.flush()
    flush_c_streams()
