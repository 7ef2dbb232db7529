"""A copy of `op` for the last step of a submitted job, which runs in the driver after the caller has moved on."""

import io
import pickle
from typing import Any

from treefold._usercode.caches import CACHED_FUNCTION
from treefold._usercode.pages import copy_memory
from treefold._usercode.picklers import ItemPickler
from treefold._usercode.reach import Reach


def copy_function(function: Any) -> Any:
    """Unlike `deepcopy`, this copies what a function captures. Classes and importable things stay themselves."""
    kept: list[Any] = []

    class Pickler(ItemPickler):
        def persistent_id(self, obj: Any) -> int | None:
            if type(obj) is not CACHED_FUNCTION:
                return None
            kept.append(obj)
            return len(kept) - 1

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, pid: int) -> Any:
            return kept[pid]

    file = io.BytesIO()
    pickler = Pickler(file, Reach())
    pickler.dump(function)
    buffers = [copy_memory(block.read()) for block in pickler.buffers.blocks]
    return Unpickler(io.BytesIO(file.getvalue()), buffers=buffers).load()
