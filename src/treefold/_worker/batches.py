"""An item may have taken finished items' rows out of the object whose `__del__` would write them."""

import contextlib
import itertools
import os
import weakref
from collections import deque
from typing import Any

from treefold._worker import files
from treefold._worker.descriptors import Handle

_SIZED, _MOST_PARTS = (list, tuple, dict, set, deque, str, bytes, bytearray), 64


class Batch:
    """How much such an object held, and how long its files were, when the last task ended."""

    def __init__(self, owner: Any, outputs: list[Handle]) -> None:
        self._owner: weakref.ref[Any] | None = None
        with contextlib.suppress(TypeError):  # It has `__slots__`.
            self._owner = weakref.ref(owner) if type(owner).__dictoffset__ else None
        self._outputs = outputs
        self._sizes: dict[object, int] = {}
        self._lengths: list[int] = []

    def mark(self) -> None:
        """Once the files are flushed."""
        self._sizes, self._lengths = self._sizes_now() or {}, self._lengths_now()

    def is_on_its_way(self) -> bool:
        """Whether a field holds less, and none of the files has grown."""
        now = self._sizes_now()
        if now is None or all(now.get(place, 0) >= size for place, size in self._sizes.items()):
            return False
        try:
            files.flush_all()
        except RuntimeError:  # A signal's handler asks, and has interrupted a write.
            return True
        return self._lengths_now() == self._lengths

    def _sizes_now(self) -> dict[object, int] | None:
        """Of its fields, and of the values of those that are dicts."""
        if not self._owner or (owner := self._owner()) is None:
            return None
        sizes: dict[object, int] = {}
        for name, field in [*object.__getattribute__(owner, "__dict__").items()]:
            parts = [*itertools.islice(dict.values(field), _MOST_PARTS)] if issubclass(type(field), dict) else []
            sizes |= {(name, index): _size_of(each) for index, each in enumerate([field, *parts])}
        return sizes

    def _lengths_now(self) -> list[int]:
        return [os.fstat(each.fd).st_size for each in self._outputs if each.is_open()]


def _size_of(field: Any) -> int:
    """No code of the user's runs. Of a number, only a return to 0 counts, as for the rows in use of an array."""
    kind = next((each for each in _SIZED if issubclass(type(field), each)), None)
    return kind.__len__(field) if kind else int(type(field) is int and field > 0)
