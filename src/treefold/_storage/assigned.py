"""Any target that takes slice assignment. The caller stages it in a file with no name, which dies with the process."""

import contextlib
import functools
import os
import threading
from collections.abc import Callable
from math import prod
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from treefold._core.grid import Box, Index
from treefold._errors import JobError
from treefold._libraries import zarr_arrays
from treefold._storage.staging import is_zero
from treefold._storage.target import MARK, Target
from treefold._system.disk_files import temporary_file


class Assigned(Target):
    def __init__(self, array: Any, name: str, retry_on: tuple[type[Exception], ...]) -> None:
        super().__init__(array, name, _unit_of(array), retry_on)
        self._file: IO[bytes] | None = None
        self._folder, self._end, self._lock = "", 0, threading.Lock()
        self._starts: dict[Box, int] = {}
        self._written = array

    def open(self) -> None:
        self._file = temporary_file("the caller")
        self._folder = os.path.dirname(os.readlink(f"/proc/self/fd/{self._file.fileno()}"))

    def stage(self, box: Box, numbers: NDArray[Any]) -> int | None:
        """Gives its place in the file."""
        if is_zero(numbers):
            return None
        data = np.ascontiguousarray(numbers).reshape(-1).view(np.uint8).data
        with self._lock:  # so that the file is not closed meanwhile
            if box not in self._starts:
                self._starts[box], self._end = self._end, self._end + len(data)
            start = self._starts[box]
            self.retrying(functools.partial(self._move, os.pwritev, data, start), self._folder)
        return start

    def discard(self, staged: int | None) -> None:
        """The box's next attempt takes its place."""

    def prepare(self) -> None:
        assert self._file
        try:
            os.fdatasync(self._file.fileno())  # Only this reports a failed write, whose pages would read as zeros.
        except OSError as error:
            error.filename = self._folder
            raise
        if zarr_arrays.is_zarr(self.array):
            self._written = self.retrying(functools.partial(zarr_arrays.reopened, self.array))
        if tuple(self._written.shape) != self.shape or np.dtype(self._written.dtype).newbyteorder("=") != self.dtype:
            raise ValueError(f"{self.name} has been resized or made anew since it was opened")
        if isinstance(self.array, np.memmap) and self.array.filename and self.array.mode != "c":
            self.retrying(functools.partial(_reserve, self.array.filename), str(self.array.filename))

    def mark(self) -> None:
        if zarr_arrays.is_zarr(self.array):
            self.array.metadata.attributes[MARK] = self.token
            self.retrying(functools.partial(self._written.update_attributes, {MARK: self.token}))

    def unmark(self) -> None:
        """Such a store has no lock. So a call that finds that another has written meanwhile marks it again."""
        if zarr_arrays.is_zarr(self.array):
            self._written = self.retrying(functools.partial(zarr_arrays.reopened, self.array))
            if self._written.metadata.attributes.pop(MARK, None) != self.token:
                self.mark()
                raise JobError(f"another call has written to {self.name} at the same time")
            self.retrying(functools.partial(self._written.update_attributes, {}))
            self.array.metadata.attributes.pop(MARK, None)

    def publish(self, check: Callable[[], None]) -> None:
        array = self._written
        for box in self.grid:
            check()
            numbers = np.zeros(prod(box.shape), self.dtype)
            if (start := self.staged.get(box)) is not None:
                with self._lock:
                    read = functools.partial(self._move, os.preadv, numbers.view(np.uint8).data, start)
                    self.retrying(read, self._folder)
            self.retrying(functools.partial(array.__setitem__, box.slices, numbers.reshape(box.shape)))
        if callable(flush := getattr(array, "flush", None)):
            flush()

    def close(self) -> None:
        with self._lock:
            if self._file:
                self._file.close()

    def _move(self, call: Callable[[int, list[memoryview], int], int], data: memoryview, start: int) -> None:
        assert self._file
        while data:
            if not (moved := call(self._file.fileno(), [data], start)):
                raise EOFError(f"a file in {self._folder} has been cut short")
            data, start = data[moved:], start + moved


def _unit_of(array: Any) -> Index:
    """A write to a part of a chunk would have to read the rest."""
    unit = zarr_arrays.unit_of(array) if zarr_arrays.is_zarr(array) else getattr(array, "chunks", None)
    is_even = isinstance(unit, tuple) and len(unit) == len(array.shape) and all(type(edge) is int for edge in unit)
    return unit if unit and is_even and all(unit) else (1,) * len(array.shape)


def _reserve(path: Any) -> None:
    """A full disk is then an error, and not a SIGBUS."""
    with contextlib.suppress(FileNotFoundError, PermissionError), open(path, "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, max(os.fstat(file.fileno()).st_size, 1))
