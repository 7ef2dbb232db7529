"""A Zarr array on a mounted disk. Its units are staged in a folder inside it, and published by renaming them.

Each change to the array is a rename to or from that folder. So once a later call has swept it away, this one can
change nothing, even where a lock does not reach across machines.
"""

import contextlib
import fcntl
import functools
import itertools
import os
import secrets
import shutil
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._core.grid import Box, Stage
from treefold._errors import JobError
from treefold._libraries import zarr_arrays
from treefold._storage.staging import is_zero, stage_box
from treefold._storage.target import MARK, Target
from treefold._system.durable_files import exists, is_folder, sync_and_close, sync_folder, write_new
from treefold._system.threads import Threads

STAGE_PREFIX = ".treefold-"
_SYNCS_AT_ONCE = 16  # since they share the disk's flushes
_SWEEPS = 5  # a writer that had the folder's path in hand may add a last file


class ZarrFolder(Target):
    def __init__(self, array: Any, name: str, retry_on: tuple[type[Exception], ...]) -> None:
        super().__init__(array, name, zarr_arrays.unit_of(array), retry_on)
        self._folder, self._description = zarr_arrays.folder_of(array), zarr_arrays.description_of(array)
        self._stage = os.path.join(self._folder, STAGE_PREFIX + self.token)
        self._serials, self._locks, self._fresh = itertools.count(), list[int](), array
        has_zero_fill = array.fill_value is not None and is_zero(np.array([array.fill_value], self.dtype))
        self.skips_zeros = has_zero_fill

    def open(self) -> None:
        self.prepare()
        self._locks.append(os.open(self._folder, os.O_RDONLY | os.O_DIRECTORY))
        try:
            fcntl.flock(self._locks[0], fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ValueError(f"another call is writing to {self.name}, the Zarr array {self._folder}") from None
        except OSError:  # This file system has no locks, so the later call wins.
            pass
        for name in os.listdir(self._folder):
            if name.startswith(STAGE_PREFIX):
                _remove(os.path.join(self._folder, name))
        self.retrying(functools.partial(os.makedirs, self._stage, exist_ok=True))

    def new_stage(self) -> Stage:
        return Stage(os.fsencode(self._new_path()), self._description, self.unit, self.skips_zeros)

    def stage(self, box: Box, numbers: NDArray[Any]) -> tuple[Stage, list[int]]:
        with self._unless_swept():
            return self.retrying(lambda: (stage := self.new_stage(), stage_box(stage, box, numbers)), self._folder)

    def discard(self, staged: tuple[Stage, list[int]]) -> None:
        for unit in staged[1]:
            with contextlib.suppress(OSError):
                os.unlink(staged[0].path_of(unit))

    def prepare(self) -> None:
        self._fresh = self.retrying(functools.partial(zarr_arrays.reopened, self.array, self._folder))
        if zarr_arrays.description_of(self._fresh) != self._description:
            raise ValueError(
                f"the Zarr array {self._folder} has been resized or made anew since {self.name} was opened"
            )
        if self._locks:
            with self._unless_swept():
                there = set(self.retrying(functools.partial(os.listdir, os.fsencode(self._stage))))
            for stage, units in self.staged.values():
                if not there.issuperset(os.path.basename(stage.path_of(unit)) for unit in units):
                    raise JobError(f"files that were staged for {self.name} have gone from {self._stage}")

    def mark(self) -> None:
        self.array.metadata.attributes[MARK] = self.token
        self._write_metadata({MARK: self.token})

    def unmark(self) -> None:
        self._write_metadata({})
        self.array.metadata.attributes.pop(MARK, None)

    def publish(self, check: Callable[[], None]) -> None:
        folders = {self._folder}
        for box in self.grid:
            check()
            stage, units = self.staged.get(box, (None, ()))
            paths = {number: os.fsdecode(stage.path_of(number)) for number in units if stage}
            for number, (_, unit) in enumerate(box.parts(self.unit)):
                place = tuple(at // edge for at, edge in zip(unit.start, self.unit, strict=True))
                parent = os.path.dirname(path := os.path.join(self._folder, zarr_arrays.key_of(self._fresh, place)))
                if number in paths or self.retrying(functools.partial(exists, path)):
                    if parent not in folders:
                        self.retrying(functools.partial(os.makedirs, parent, exist_ok=True))
                    while parent not in folders:
                        folders.add(parent)
                        parent = os.path.dirname(parent)
                    self._rename(*((paths[number], path) if number in paths else (path, self._new_path())))
        with Threads(_SYNCS_AT_ONCE, "treefold-sync") as threads:
            list(threads.map(self._sync, folders))

    def close(self) -> None:
        _remove(self._stage)
        while self._locks:
            with contextlib.suppress(OSError):
                fcntl.flock(self._locks[0], fcntl.LOCK_UN)  # or a forked child would keep it
            os.close(self._locks.pop())

    def _new_path(self) -> str:
        return f"{self._stage}/{next(self._serials)}"

    def _write_metadata(self, mark: dict[str, Any]) -> None:
        def write(data: bytes) -> str:
            sync_and_close(write_new(path := self._new_path(), [data]))
            return path

        self._fresh.metadata.attributes.pop(MARK, None)
        self._fresh.metadata.attributes.update(mark)
        for name, data in zarr_arrays.metadata_files(self._fresh).items():
            self._rename(self.retrying(functools.partial(write, data), self._folder), f"{self._folder}/{name}")
        self._sync(self._folder)

    def _rename(self, source: str, target: str) -> None:
        attempts = itertools.count()

        def rename() -> None:
            # Over a network, one that has failed may have happened.
            if not (next(attempts) and is_folder(self._stage) and not exists(source, follow=False)):
                os.replace(source, target)

        with self._unless_swept():
            self.retrying(rename)

    @contextlib.contextmanager
    def _unless_swept(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError:
            if is_folder(self._stage):
                raise
            raise JobError(
                f"what was staged for {self.name} has gone: the Zarr array {self._folder} has been removed or made"
                " anew, or a later call is writing to it"
            ) from None

    def _sync(self, folder: str) -> None:
        self.retrying(functools.partial(sync_folder, folder), folder)


def _remove(stage: str) -> None:
    """Under another name, so that its writers can add nothing."""
    with contextlib.suppress(OSError):
        os.rename(stage, swept := os.path.join(os.path.dirname(stage), STAGE_PREFIX + secrets.token_hex(8)))
        stage = swept
    for _ in range(_SWEEPS):
        shutil.rmtree(stage, ignore_errors=True)
