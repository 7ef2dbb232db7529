"""Targets that are a part of one file: memory maps, and the datasets of HDF5 and netCDF."""

import contextlib
import fcntl
import functools
import os
import shutil
import threading
import weakref
from abc import abstractmethod
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.grid import Box
from treefold._engine.partials.staging import as_stored
from treefold._libraries import hdf5_index
from treefold._libraries.datasets import Dataset
from treefold._stores.out.assigned import Assigned
from treefold._stores.out.file_marks import FileMark, Turn
from treefold._stores.out.regions import Region, is_of_an_mmap, map_under
from treefold._stores.out.target import MARK, RetryOn
from treefold._system import mapped_writes, spared_locks
from treefold._system.descriptors import open_paths
from treefold._system.durable_files import is_file
from treefold._system.memory_maps import memory_maps

_MOST_PASSES = 16
_shared_maps = functools.partial(memory_maps, only_shared=True)
_turns = weakref.WeakValueDictionary[tuple[int, str], Any]()
"""One call at a time writes a file and flushes it, or one could be told of the failure that has cost another's data."""


class InFile(Assigned):
    is_safe_in_threads = True
    has_its_own_mark = False

    def __init__(self, array: Any, name: str, retry_on: RetryOn, path: str, part: Region | str) -> None:
        super().__init__(array, name, retry_on, path)
        self._path, self._part, self._is_touched = path, part, False
        self._mark: FileMark | None = None
        self._turn = _turns.setdefault((os.getpid(), path or self.token), threading.RLock())

    def open(self) -> None:
        if mark := self._new_mark():
            self.retrying(mark.rivals)
            self.retrying(mark.check_has_a_place)
        super().open()

    def claim(self) -> None:
        self._mark = self._new_mark()
        if self._mark:
            self.retrying(self._mark.place, self._path)
        elif self._first_status and self._path.endswith(" (deleted)"):
            raise self._lost_its_file()

    def mark(self) -> None:
        self._is_touched = True

    def publish(self, check: Callable[[], None]) -> None:
        def check_both() -> None:
            check()
            self._check_mark()

        with self._turn, self.naming(self._path):
            self._write(check_both)

    def unmark(self) -> None:
        self._check_mark()
        if self._mark:
            self.retrying(self._mark.finish)

    def close(self) -> None:
        super().close()
        if self._mark:
            if not self._is_touched:
                with contextlib.suppress(OSError):
                    self._mark.withdraw()
            self._mark.let_go()

    @abstractmethod
    def _write(self, check: Callable[[], None]) -> None:
        """For good."""

    def _assign(self, check: Callable[[], None]) -> None:
        """A cache may drop any earlier box when a write fails. So all are then read back, until nothing fails."""
        failures: list[Exception] = []

        def put(box: Box, numbers: NDArray[Any], may_be_there: bool) -> None:
            try:
                if not may_be_there or as_stored(np.asarray(self.array[box.slices])).tobytes() != numbers.tobytes():
                    self._reserve(box)
                    self.array[box.slices] = numbers
            except Exception as error:
                failures[:] = [error]
                raise

        for turn in range(_MOST_PASSES):
            failures.clear()
            for box in self.grid:
                numbers = self._staged_numbers(box)
                check()
                self.retrying(functools.partial(put, box, numbers, turn > 0), redo=check)
            if not failures:
                return
        raise failures[0]

    def _reserve(self, box: Box) -> None:
        """A library's write reports a full disk by itself."""

    def _new_mark(self) -> FileMark | None:
        has_a_name = self._path and self.retrying(functools.partial(is_file, self._path))
        is_needed = not self.has_its_own_mark
        return FileMark(self._path, self._part, self.name, self.lock, is_needed=is_needed) if has_a_name else None

    def _check_mark(self) -> None:
        if self._mark:
            self.retrying(self._mark.check)


class InMemory(InFile):
    """An ndarray of any class. The memory under it says whether it has a file."""

    def __init__(self, array: Any, name: str, retry_on: RetryOn) -> None:
        self._region, self._map = Region.of(array), map_under(array, _shared_maps)
        if not self._map and is_of_an_mmap(array) and (private := map_under(array, memory_maps)):
            raise ValueError(
                f"{name} is a copy-on-write map, so nothing would reach {private.path}. Open it with the mode 'r+'."
            )
        in_the_file = Region.of(array, self._map)
        self._shift = in_the_file.start - self._region.start
        super().__init__(array, name, retry_on, self._map.path if self._map else "", in_the_file)

    def prepare(self) -> None:
        super().prepare()
        if self._map:
            if not (now := map_under(self.array, _shared_maps)) or now.inode != self._map.inode:
                raise ValueError(f"the memory map of {self.name} has been closed")
            self._path, descriptor = now.path, _descriptor_of(now.path)
            for start, length in self._region.stretches():
                reserve = functools.partial(mapped_writes.reserve, descriptor, start + self._shift, start, length)
                self.retrying(reserve, self._path)

    def _reserve(self, box: Box) -> None:
        """A disk that copies on write, as btrfs does, has reserved nothing for blocks that were there. This is slow."""
        if self._mark and shutil.disk_usage(os.path.dirname(self._path)).free < 2 * self.nbytes:
            for start, length in Region.of(self.array[(*box.slices, ...)]).stretches():
                mapped_writes.reserve(None, 0, start, length)

    def _write(self, check: Callable[[], None]) -> None:
        """After a failed sync the pages read as they were written, though the disk may lack them."""
        self._assign(check)
        if self._map:
            sync = functools.partial(mapped_writes.sync, self._region.start, self._region.stop - self._region.start)
            self.retrying(sync, redo=functools.partial(self._assign, check))


class InDataset(InFile):
    def __init__(self, array: Any, name: str, retry_on: RetryOn, dataset: Dataset) -> None:
        self._dataset, self.is_safe_in_threads, self.name = dataset, dataset.is_safe_in_threads, name
        super().__init__(array, name, retry_on, self._find_path(), dataset.name())
        self.has_its_own_mark = dataset.takes_attribute(MARK)

    def open(self) -> None:
        super().open()
        self._dataset.check_reaches_its_file()
        if self.shared_file:
            self.retrying(Turn(self._path, self.name).check_has_a_place, self._path)

    def prepare(self) -> None:
        self._path, self.has_its_own_mark = self._find_path(), self._dataset.takes_attribute(MARK)
        super().prepare()

    def mark(self) -> None:
        super().mark()
        self._set_mark(self.token)

    @property
    def shared_file(self) -> str:
        return self._path if self._first_status and self._dataset.writes_its_neighbours() else ""

    def unmark(self) -> None:
        self._set_mark(None)
        super().unmark()

    def _set_mark(self, token: str | None) -> None:
        with self._turn, self.naming(self._path):
            if self.has_its_own_mark:
                self._dataset.set_attribute(MARK, token)
            self._sync(self._dataset, is_written=not token)

    def _find_path(self) -> str:
        if not self._dataset.is_open():  # netCDF gives its number to the next file
            raise ValueError(f"the file of {self.name} has been closed")
        self._dataset.with_its_sources()  # It raises if one cannot be written.
        return _path_of(self._dataset.file())

    def _write(self, check: Callable[[], None]) -> None:
        datasets = self._dataset.with_its_sources()
        with contextlib.ExitStack() as stack:
            for dataset in datasets:
                stack.enter_context(dataset.index_held_back())
            if self._dataset.has_filters():  # A retry would free a chunk's old place twice, and give it to two others.
                Assigned._assign(self, check)
            else:
                self._assign(check)
            for file in filter(None, (dataset.hdf5_file() for dataset in datasets)):
                hdf5_index.record_the_end(*file)
        for dataset in datasets:
            self._sync(dataset, is_written=True)

    def _sync(self, dataset: Dataset, *, is_written: bool) -> None:
        """With no retry. A failure may drop the file's index or the user's own writes, which nobody would repeat."""
        if hdf5_file := dataset.hdf5_file():
            hdf5_index.record_the_end(*hdf5_file)
            hdf5_index.write_the_leaves(*hdf5_file)
        dataset.flush()
        file = dataset.file()
        if (descriptor := file if isinstance(file, int) else _descriptor_of(_path_of(file))) is not None:
            with self.naming(_path_of(file)):
                os.fsync(descriptor)
        for path in (each for each in dataset.other_files() if is_written or is_file(each)):
            with self.naming(path), spared_locks.opened(os.fsencode(path)) as descriptor:
                os.fsync(descriptor)


def _path_of(file: int | str) -> str:
    return os.readlink(f"/proc/self/fd/{file}") if isinstance(file, int) else file and os.path.realpath(file)


def _descriptor_of(path: str) -> int | None:
    """One that is open already, since closing a new one would drop the process's `fcntl` locks on the file."""
    for descriptor in (number for number, each in open_paths().items() if each == path):
        with contextlib.suppress(OSError):
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                return descriptor
    return None
