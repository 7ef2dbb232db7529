"""A Zarr array in any store but a plain folder. The caller writes each unit by a request of its own."""

import concurrent.futures
import contextlib
import functools
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from math import prod
from pathlib import PurePosixPath
from typing import Any

from numpy.typing import NDArray

from treefold._engine.core.grid import Box
from treefold._libraries import zarr_arrays
from treefold._libraries.zarr_attributes import Attribute, Document, documents, editing
from treefold._stores.out.assigned import Assigned
from treefold._stores.out.stage_folder import StageFolder
from treefold._stores.out.staging import as_stored
from treefold._stores.out.target import MARK, RetryOn
from treefold._system.durable_files import sync_and_close
from treefold._system.threads import Threads

_WRITES_AT_ONCE = 10  # as in Zarr
_ENTRY_BYTES, _DOCUMENTS_BYTES = 1 << 10, 16 << 20  # room in a zip


class ZarrStore(Assigned):
    is_safe_in_threads = True

    def __init__(self, array: Any, name: str, retry_on: RetryOn) -> None:
        super().__init__(array, name, retry_on, zarr_arrays.zip_behind(array.store))
        self._written = array = self.retrying(functools.partial(zarr_arrays.within_its_groups, array))
        self._store = array.store
        self._root = zarr_arrays.root_behind(array.store)
        self._stage = StageFolder(os.path.join(self._root, array.path), name, self.lock)
        """Only for its lock."""
        self._read = functools.partial(zarr_arrays.read_key, array.store)
        self._documents = functools.partial(documents, array.path, array.metadata.zarr_format, self._read)
        self._mark = Attribute(MARK)
        self._unsynced: set[PurePosixPath] = set()

    def open(self) -> None:
        """Only a write shows that the store takes any."""
        if self._root:
            self.retrying(self._stage.try_out)
        elif zarr_arrays.is_zipped(self._store):
            with self._adding(0):  # To make the array has spoiled its directory.
                pass
        else:
            self.retrying(self._write_its_document_again)
        super().open()

    def prepare(self) -> None:
        self._written = self.retrying(functools.partial(zarr_arrays.reopened, self._written))
        super().prepare()

    def claim(self) -> None:
        if self._root:
            self.retrying(self._stage.make)

    def mark(self) -> None:
        self.array.metadata.attributes[MARK] = self.token
        self._set_marks(self.token)

    def unmark(self) -> None:
        self._check_mark()
        self.array.metadata.attributes.pop(MARK, None)
        self._set_marks(None)

    def publish(self, check: Callable[[], None]) -> None:
        with self._adding(self._most_stored_bytes()):
            for box in self.grid:
                check()
                self._check_mark()
                numbers = self._staged_numbers(box)
                parts = box.parts(self.unit if zarr_arrays.unit_of(self.array) else box.shape)
                self._run(functools.partial(self._write, unit, numbers[within.slices]) for within, unit in parts)

    def close(self) -> None:
        super().close()
        if self._root:
            self._stage.remove()

    def _run(self, writes: Iterable[Callable[[], None]]) -> None:
        """Neither an error nor Ctrl-C leaves one on its way, to land on what is stored later."""
        futures, may_begin = list[concurrent.futures.Future[None]](), threading.Event()

        def unless_given_up(write: Callable[[], None]) -> None:
            if may_begin.is_set():
                write()

        with Threads(_WRITES_AT_ONCE, "treefold-store") as threads:
            try:
                may_begin.set()
                futures.extend(threads.submit(self.retrying, functools.partial(unless_given_up, it)) for it in writes)
                for future in futures:
                    future.result()
            finally:
                may_begin.clear()
                concurrent.futures.wait(futures)

    def _write(self, unit: Box, numbers: NDArray[Any]) -> None:
        self._written[unit.slices] = as_stored(numbers)
        if zarr_arrays.unit_of(self.array):
            self._sync(zarr_arrays.key_of(self._written, unit.start))

    def _write_its_document_again(self) -> None:
        with editing.lock:
            if data := self._read(key := next(self._documents()).key):
                zarr_arrays.write_key(self._store, key, data)

    def _check_mark(self) -> None:
        """Most stores have no lock. So a call that finds that another has written meanwhile marks it again."""
        own = next(self._documents())
        if own.attribute(self.retrying(functools.partial(self._read, own.key)), MARK) != self.token:
            self.mark()
            raise self.lock.overtaken(f"another call has written to {self.name} at the same time")

    def _set_marks(self, token: str | None) -> None:
        def edit(document: Document) -> None:
            # The user may have no right to write to the group.
            with editing.lock, contextlib.suppress(*[PermissionError] * bool(document.array)):
                if data := self._mark.edit(document, self._read(document.key), token):
                    zarr_arrays.write_key(self._store, document.key, data)
                    edited.add(document)
            if document in edited:
                self._sync(document.key)

        edited: set[Document] = set()
        with self._adding(_DOCUMENTS_BYTES):
            self._run(functools.partial(edit, each) for each in self.retrying(lambda: [*self._documents()]))

    def _sync(self, key: str) -> None:
        if self._root:
            try:
                sync_and_close(os.open(os.path.join(self._root, key), os.O_RDONLY))
            except FileNotFoundError:  # A wrapper may keep it under another name.
                return
            self._unsynced.update(PurePosixPath(key).parents)

    def _most_stored_bytes(self) -> int:
        units = prod(-(-size // edge) for size, edge in zip(self.shape, self.unit, strict=True))
        return units * (2 * prod(self.unit) * int(self.dtype.itemsize) + _ENTRY_BYTES)

    @contextlib.contextmanager
    def _adding(self, nbytes: int) -> Iterator[None]:
        """What is written meanwhile is on the disk afterwards."""
        with zarr_arrays.kept_readable(self._store, nbytes):
            yield
        while self._unsynced:
            self.sync_entries(os.path.join(self._root, self._unsynced.pop()))
