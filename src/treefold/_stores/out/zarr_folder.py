"""A Zarr array on a mounted disk. Its units are staged in a folder inside it, and published by renaming them.

Each change to the array is a rename to or from that folder. So once a later call has swept it away, this one can
change nothing, even where a lock does not reach across machines.
"""

import contextlib
import errno
import functools
import itertools
import os
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.grid import Box, Stage
from treefold._engine.core.job.storing import BOX_COPIES
from treefold._engine.partials.staging import is_zero, stage_box
from treefold._libraries import zarr_arrays
from treefold._libraries.zarr_attributes import Attribute, Document, documents, editing
from treefold._stores.out import takeover
from treefold._stores.out.locks import taking_a_turn
from treefold._stores.out.stage_folder import StageFolder
from treefold._stores.out.target import MARK, RetryOn, Target
from treefold._system.durable_files import exchange, exists, is_folder, sync_and_close, write_new
from treefold._system.threads import Threads

_SYNCS_AT_ONCE = 16  # since they share the disk's flushes
_NOT_THE_USERS = errno.EACCES, errno.EPERM, errno.EROFS, errno.EXDEV
_EMPTYING = os.O_WRONLY | os.O_TRUNC | os.O_NOFOLLOW | os.O_NONBLOCK


class ZarrFolder(Target):
    is_safe_in_threads = True

    def __init__(self, array: Any, name: str, retry_on: RetryOn) -> None:
        super().__init__(array, name, zarr_arrays.unit_of(array), retry_on)
        self._folder, self._description = zarr_arrays.folder_of(array), zarr_arrays.description_of(array)
        self._stage = StageFolder(self._folder, name, self.lock)
        self._serials, self._fresh = itertools.count(), array
        self._mark = Attribute(MARK)
        self._attempts: dict[Box, list[Stage]] = {}
        has_zero_fill = array.fill_value is not None and is_zero(np.array([array.fill_value], self.dtype))
        self.skips_zeros = has_zero_fill

    @property
    def box_bytes(self) -> int:
        """With its share of what the codecs need, so that a writer's room for `BOX_COPIES` of it is enough."""
        return super().box_bytes + zarr_arrays.working_bytes(self.array) // BOX_COPIES

    def open(self) -> None:
        self._check_description()
        self.retrying(self._stage.make)

    def new_stage(self, box: Box) -> Stage:
        """For the next attempt at it. The earlier ones make way."""
        self.discard(box)
        stage = Stage(os.fsencode(self._new_path()), self._description, self.unit, self.skips_zeros)
        self._attempts.setdefault(box, []).append(stage)
        return stage

    def stage(self, box: Box, numbers: NDArray[Any]) -> tuple[Stage, list[int]]:
        with self._unless_swept():
            return self.retrying(lambda: (stage := self.new_stage(box), stage_box(stage, box, numbers)), self._folder)

    def can_read(self, stage: Stage, units: list[int]) -> bool:
        """A node may have written to a copy of the folder, or under an account that shares nothing."""
        # An error of the disk may count as a no, since the box is then only staged again.
        return all(os.access(stage.path_of(unit), os.R_OK, effective_ids=True) for unit in units)  # noqa: TID251

    def discard(self, box: Box) -> None:
        for stage in self._attempts.get(box, ()):
            for unit, _ in enumerate(box.parts(self.unit)):
                with contextlib.suppress(OSError):
                    os.close(os.open(stage.path_of(unit), _EMPTYING))  # A paused writer may have it open.
                with contextlib.suppress(OSError):
                    os.unlink(stage.path_of(unit))

    def prepare(self) -> None:
        self._check_description()
        takeover.refuse_unless_safe(self._fresh.attrs.get(MARK), self.name)
        with self._unless_swept():
            there = set(self.retrying(functools.partial(os.listdir, os.fsencode(self._stage.path))))
        for stage, units in self.staged.values():
            if not there.issuperset(os.path.basename(stage.path_of(unit)) for unit in units):
                raise self.lock.overtaken(f"files that were staged for {self.name} have gone from {self._stage.path}")

    def claim(self) -> None:
        """It has had the lock since `open`."""

    def mark(self) -> None:
        self.array.metadata.attributes[MARK] = self.token
        self._set_marks(self.token)

    def unmark(self) -> None:
        self.array.metadata.attributes.pop(MARK, None)
        self._set_marks(None)

    def publish(self, check: Callable[[], None]) -> None:
        folders = {self._folder}
        for box in self.grid:
            check()
            stage, units = self.staged.get(box, (None, ()))
            paths = {number: os.fsdecode(stage.path_of(number)) for number in units if stage}
            for number, (_, unit) in enumerate(box.parts(self.unit)):
                parent = os.path.dirname(
                    path := os.path.join(self._folder, zarr_arrays.key_of(self._fresh, unit.start))
                )
                if number in paths or self.retrying(functools.partial(exists, path)):
                    if parent not in folders:
                        self.retrying(functools.partial(os.makedirs, parent, exist_ok=True))
                    while parent not in folders:
                        folders.add(parent)
                        parent = os.path.dirname(parent)
                    self._rename(*((paths[number], path) if number in paths else (path, self._new_path())))
        with Threads(_SYNCS_AT_ONCE, "treefold-sync") as threads:
            list(threads.map(self.sync_entries, folders))

    def close(self) -> None:
        self._stage.remove()

    def _check_description(self) -> None:
        self._fresh = self.retrying(functools.partial(zarr_arrays.reopened, self.array, self._folder))
        if zarr_arrays.description_of(self._fresh) != self._description:
            raise ValueError(
                f"the Zarr array {self._folder} has been resized or made anew since {self.name} was opened"
            )

    def _new_path(self) -> str:
        return f"{self._stage.path}/{next(self._serials)}"

    def _set_marks(self, token: str | None) -> None:
        for document in self.retrying(lambda: [*documents(self._folder, self._fresh.metadata.zarr_format, _read)]):
            with editing.lock, self._unless_swept():
                self._set_mark(document, token)

    def _set_mark(self, document: Document, token: str | None) -> None:
        """Zarr's writers take no lock. So it looks just before it replaces the file, and puts back a newer one."""

        def write(data: bytes) -> str:
            sync_and_close(write_new(path := self._new_path(), [data]))
            return path

        read = functools.partial(self.retrying, functools.partial(_read, document.key))
        if not self._mark.edit(document, read(), token):
            return
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError):
                if document.array:  # The group's other arrays may be marked in it too.
                    stack.enter_context(taking_a_turn(os.path.dirname(document.key)))
            while new := self._mark.edit(document, old := read(), token):
                draft = self.retrying(functools.partial(write, new), self._folder)
                if read() != old:
                    continue
                try:
                    exchange(draft, document.key)
                except OSError as error:
                    if document.array and error.errno in _NOT_THE_USERS:
                        return
                    self._rename(draft, document.key)
                else:
                    while (displaced := self.retrying(functools.partial(_read, draft))) != old:
                        exchange(draft, document.key)
                        old, new = new, displaced
                self.sync_entries(os.path.dirname(document.key))

    def _rename(self, source: str, target: str) -> None:
        attempts = itertools.count()

        def rename() -> None:
            # Over a network, one that has failed may have happened.
            if not (next(attempts) and is_folder(self._stage.path) and not exists(source, follow=False)):
                os.replace(source, target)

        with self._unless_swept():
            self.retrying(rename)

    @contextlib.contextmanager
    def _unless_swept(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError:
            if is_folder(self._stage.path):
                raise
            raise self.lock.overtaken(
                f"what was staged for {self.name} has gone: the Zarr array {self._folder} has been removed or made"
                " anew, or a later call is writing to it"
            ) from None


def _read(path: str) -> bytes | None:
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        return file.read()
    return None
