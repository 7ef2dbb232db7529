"""Any target that takes slice assignment. The caller stages it in a file with no name, which dies with the process."""

import functools
import os
import threading
from collections.abc import Callable
from math import prod
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.grid import Box, Index
from treefold._engine.partials.staging import as_stored, is_zero
from treefold._libraries import datasets, zarr_arrays
from treefold._stores.out.target import RetryOn, Target
from treefold._system.disk_files import temporary_file
from treefold._system.durable_files import status_of


class Assigned(Target):
    """By itself it serves a class of which nothing is known, so no assignment is repeated."""

    def __init__(self, array: Any, name: str, retry_on: RetryOn, path: str = "") -> None:
        """`path` is empty unless it lies in one file."""
        super().__init__(array, name, _unit_of(array), retry_on)
        self._file: IO[bytes] | None = None
        self._folder, self._end, self._lock = "", 0, threading.Lock()
        self._starts: dict[Box, int] = {}
        self._written = array
        self._first_path, self._first_status = path, self.retrying(functools.partial(status_of, path)) if path else None

    def open(self) -> None:
        self._file = temporary_file("the caller")
        self._folder = os.path.dirname(os.readlink(f"/proc/self/fd/{self._file.fileno()}"))

    def stage(self, box: Box, numbers: NDArray[Any]) -> int | None:
        """Gives its place in the file."""
        if is_zero(numbers):
            return None
        data = as_stored(numbers).reshape(-1).view(np.uint8).data
        with self._lock:  # so that the file is not closed meanwhile
            if box not in self._starts:
                self._starts[box], self._end = self._end, self._end + len(data)
            start = self._starts[box]
            self.retrying(functools.partial(self._move, os.pwritev, data, start), self._folder)
        return start

    def discard(self, box: Box) -> None:
        """The box's next attempt takes its place."""

    def prepare(self) -> None:
        assert self._file
        with self.naming(self._folder):
            os.fdatasync(self._file.fileno())  # Only this reports a failed write, whose pages would read as zeros.
        if tuple(self._written.shape) != self.shape or np.dtype(self._written.dtype).newbyteorder("=") != self.dtype:
            raise ValueError(f"{self.name} has been resized or made anew since it was opened")
        now = self._first_status and self.retrying(functools.partial(status_of, self._first_path))
        if now and self._first_status and not os.path.samestat(now, self._first_status):
            raise self._lost_its_file()

    def _lost_its_file(self) -> ValueError:
        return ValueError(f"{self._first_path}, the file of {self.name}, has been removed or replaced during the call")

    def claim(self) -> None:
        """It has no lock."""

    def mark(self) -> None:
        """It has no mark."""

    def unmark(self) -> None:
        """It has no mark."""

    def publish(self, check: Callable[[], None]) -> None:
        self._assign(check)
        if callable(flush := getattr(self.array, "flush", None)):
            flush()

    def close(self) -> None:
        with self._lock:
            if self._file:
                self._file.close()

    def _assign(self, check: Callable[[], None]) -> None:
        for box in self.grid:
            numbers = self._staged_numbers(box)
            check()
            self.array[box.slices] = numbers

    def _staged_numbers(self, box: Box) -> NDArray[Any]:
        numbers = np.zeros(prod(box.shape), self.dtype)
        if (start := self.staged.get(box)) is not None:
            with self._lock:
                read = functools.partial(self._move, os.preadv, numbers.view(np.uint8).data, start)
                self.retrying(read, self._folder)
        return numbers.reshape(box.shape)

    def _move(self, call: Callable[[int, list[memoryview], int], int], data: memoryview, start: int) -> None:
        assert self._file
        while data:
            if not (moved := call(self._file.fileno(), [data], start)):
                raise EOFError(f"a file in {self._folder} has been cut short")
            data, start = data[moved:], start + moved


def _unit_of(array: Any) -> Index:
    """A write to a part of a chunk would have to read the rest."""
    unit = zarr_arrays.unit_of(array) if zarr_arrays.is_zarr(array) else datasets.chunk_of(array)
    is_even = isinstance(unit, tuple) and len(unit) == len(array.shape) and all(type(edge) is int for edge in unit)
    return unit if unit and is_even and all(unit) else (1,) * len(array.shape)
