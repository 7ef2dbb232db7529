"""The variables, files and folders that the top levels of modules which only workers import have read.

Such a module stays for later jobs. Once one of these has changed, a new worker's import would give other values.
"""

import contextlib
import functools
import itertools
import os
import re
import sys
import sysconfig
from collections.abc import Callable, Iterator
from typing import Any

from treefold._file_stamps import times_at
from treefold._python.frames import callers
from treefold._worker import import_guard

_ONLY_WRITES = os.O_WRONLY | os.O_EXCL | os.O_TRUNC
_READ_CODE = ("importlib._bootstrap", "_frozen_importlib", "importlib.metadata", "linecache")
_STANDARD_LIBRARY = re.escape(sysconfig.get_path("stdlib"))
_NO_INPUT = re.compile(rf"^(/proc|/sys|/dev|{_STANDARD_LIBRARY})/|/__pycache__(/|$)|/(site|dist)-packages/")

_Look = Callable[[str], str | None]
"""Gives the state of a variable or a path."""

under_way: set[str] = set()
_read: dict[str, dict[tuple[_Look, str], str | None]] = {}
"""By module."""
imported: set[str] = set()
"""All such modules that this worker has imported."""
refused_a_second_import: set[str] = set()
"""Those of them that have raised when a later job imported them again, as `set_start_method` does."""


class OtherInputs(Exception):
    """The job needs a new worker."""


@contextlib.contextmanager
def watching(module: str) -> Iterator[None]:
    _install()
    under_way.add(module)
    try:
        yield
        imported.add(module)
    except Exception:
        refused_a_second_import.update(imported & {module})
        raise
    finally:
        under_way.discard(module)


def note(look: _Look, name: str) -> None:
    if guard := import_guard.under_way():
        _read.setdefault(guard.module, {}).setdefault((look, name), look(name))


def check(is_kept: Callable[[str], bool], enter: Callable[[], None]) -> None:
    """For the modules that `is_kept` selects. `enter` gives the process the job's folder and variables."""
    if states := [each for module, read in [*_read.items()] if is_kept(module) for each in read.items()]:
        enter()
        if any(look(name) != state for (look, name), state in states):
            raise OtherInputs


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if not under_way or event not in ("open", "os.listdir", "os.scandir"):
        return
    path, only_writes = arguments[0] or ".", event == "open" and arguments[2] & _ONLY_WRITES
    if only_writes or not isinstance(path, str | bytes | os.PathLike) or _NO_INPUT.search(os.fsdecode(path)):
        return
    calls = itertools.takewhile(lambda call: call[1] != "<module>", callers())
    if not any(module.startswith(_READ_CODE) for module, _ in calls):
        note(times_at, os.fsdecode(path))


@functools.cache
def _install() -> None:
    sys.addaudithook(_audit)
