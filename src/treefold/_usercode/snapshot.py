"""Copies of the caller's objects as they are now, for use later in the same process."""

import io
import pickle
from collections.abc import Iterable
from typing import Any

from treefold._usercode.arrays import LARGE_BYTES
from treefold._usercode.caches import CACHED_FUNCTION
from treefold._usercode.pages import copy_memory
from treefold._usercode.picklers import ItemPickler
from treefold._usercode.reach import Reach


class _Freezer(ItemPickler):
    def __init__(self, file: Any) -> None:
        super().__init__(file, Reach())
        self.kept: list[Any] = []

    def persistent_id(self, obj: Any) -> int | None:
        if type(obj) is CACHED_FUNCTION or (type(obj) is bytes and len(obj) >= LARGE_BYTES):
            self.kept.append(obj)
            return len(self.kept) - 1
        return None


class _Thawer(pickle.Unpickler):
    kept: list[Any]

    def persistent_load(self, pid: int) -> Any:
        return self.kept[pid]


class Frozen:
    """All of a value but its large memory, which `blocks` still points to."""

    def __init__(self, value: Any) -> None:
        file = io.BytesIO()
        freezer = _Freezer(file)
        freezer.dump(value)
        self.stream, self.blocks, self._kept = file.getvalue(), freezer.buffers.blocks, freezer.kept

    def thaw(self, buffers: Iterable[memoryview]) -> Any:
        thawer = _Thawer(io.BytesIO(self.stream), buffers=buffers)
        thawer.kept = self._kept
        return thawer.load()


def copy_function(function: Any) -> Any:
    """Unlike `deepcopy`, this copies what a function captures. Classes and importable things stay themselves."""
    frozen = Frozen(function)
    return frozen.thaw([copy_memory(block.read()) for block in frozen.blocks])
