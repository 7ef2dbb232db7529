"""Items in two workers may not update the same bytes of a file in place through numpy's map, as by `total += image`.

The caller is asked about a worker's first such file, and about any that two of its items update. So items that each
have a file ask nothing.
"""

import contextlib
import glob
import mmap
import os
import tempfile
import types
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from treefold._shipping.loading.other_files import unnoticed
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.questions import FirstToWrite
from treefold._system.file_changes import Writer
from treefold._system.file_stamps import place_of

_OPERATORS = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor", "lshift", "rshift")
_MOST_KEPT = 8
_MOST_WORK: Any = 1000  # numpy's annotation allows only its two special values.


class _Update(NamedTuple):
    writer: Writer
    path: str
    offset: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    itemsize: int

    def overlaps(self, other: "_Update") -> bool:
        with contextlib.suppress(np.exceptions.TooHardError):
            return self.path == other.path and np.shares_memory(self._outline(), other._outline(), _MOST_WORK)
        return False

    def _outline(self) -> Any:
        """An array whose addresses follow the file's offsets. It is never read."""
        facts = {"shape": self.shape, "strides": self.strides, "typestr": f"|V{self.itemsize}", "version": 3}
        return np.asarray(types.SimpleNamespace(__array_interface__=facts | {"data": (self.offset + 1, True)}))


class MapUpdates:
    def __init__(self, ask: Ask, is_ignored: Callable[[str], bool]) -> None:
        self._ask, self._is_ignored = ask, is_ignored
        self._latest: deque[_Update] = deque(maxlen=_MOST_KEPT)
        self._first: dict[str, _Update] = {}
        """Of all workers', by path."""
        self._locked: set[str] = set()

    def has_a_rival(self, array: Any, writer: Writer) -> bool:
        """If this worker's own items share bytes, so may another's."""
        mapped_from = array.offset - array.offset % mmap.ALLOCATIONGRANULARITY
        start = (mapped := np.frombuffer(array._mmap, np.uint8)).ctypes.data - mapped_from
        if not np.may_share_memory(mapped, array):  # `np.ma` gives a map's fields to what it computes from one.
            return False
        path = os.fspath(array.filename)
        update = _Update(writer, path, array.ctypes.data - start, array.shape, array.strides, array.itemsize)
        earlier = [each for each in self._latest if each.path == path and each.writer != writer]
        with unnoticed(), contextlib.suppress(OSError):
            if path not in self._first and (earlier or not self._latest):
                self._first[path] = self._ask_for_the_first(update)
        if update not in self._latest:
            self._latest.append(update)
        first = self._first.get(path, update)
        is_shared = first.writer.is_a_rival_of(writer) and any(map(update.overlaps, (first, *earlier)))
        if path in self._locked or not is_shared:
            return False
        self._locked.update([path] * _holds_a_lock())
        return path not in self._locked

    def _ask_for_the_first(self, update: _Update) -> _Update:
        if self._is_ignored(update.path) or update.path.startswith(f"{tempfile.gettempdir()}/"):
            return update
        path, place = os.path.realpath(update.path), f"a map in {place_of(os.stat(update.path))}"
        writer, _, *where = self._ask(FirstToWrite(path, place, tuple(update)))
        return _Update(writer, update.path, *where)


def _holds_a_lock() -> bool:
    """Nothing shows which file it guards."""
    with unnoticed():
        for each in glob.glob("/proc/self/fdinfo/*"):
            with contextlib.suppress(OSError):
                if b"WRITE" in Path(each).read_bytes().split():
                    return True
    return False


def watch_maps(before_updating: Callable[[Any], None]) -> None:
    def watched(operator: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
        def update(array: Any, other: Any) -> Any:
            if getattr(array, "filename", None) and array.mode in ("r+", "w+") and array._mmap is not None:
                before_updating(array)
            return operator(array, other)

        return update

    for name in (f"__i{each}__" for each in _OPERATORS):
        setattr(np.memmap, name, watched(getattr(np.ndarray, name)))
