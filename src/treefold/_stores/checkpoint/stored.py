"""A part's value, which leaves the caller's memory once it is saved, and is read back for each merge."""

import io
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

from treefold._engine.core.timings import OUTAGE_S, RETRY_S
from treefold._shipping.call.parts import Held
from treefold._stores.checkpoint.files import Damaged, Unreadable


class LostValue(Exception):
    """A saved value cannot be read back."""


class Stored(Held):
    def __init__(self, value: Any, file: str = "") -> None:
        super().__init__(value)
        self.file, self.is_lost = file, False
        self._read: Callable[[], Any] | None = None
        self._lock = threading.RLock()

    @property
    def is_on_disk(self) -> bool:
        return self._read is not None

    def leave_in(self, file: io.BufferedReader, decode: Callable[[io.BufferedReader], Any]) -> None:
        """It keeps the file open, so the value outlasts the folder's removal."""
        weakref.finalize(self, file.close)
        with self._lock:
            self._read, self._value = lambda: decode(file), []

    def look(self) -> Any:
        with self._lock:
            self._value = self._value or [self._read_back()]
            return self._value[0]

    def copy(self) -> Any:
        with self._lock:
            value = self.look() if self.is_on_disk else super().copy()
            self.let_go()
        return value

    def let_go(self) -> None:
        with self._lock:
            self._value = [] if self.is_on_disk else self._value

    def _read_back(self) -> Any:
        assert self._read
        deadline = time.monotonic() + OUTAGE_S
        while True:
            try:
                return self._read()
            except Damaged as error:
                if not isinstance(error, Unreadable) or time.monotonic() >= deadline:
                    self.is_lost = True
                    raise LostValue(str(error)) from None
            time.sleep(RETRY_S)
