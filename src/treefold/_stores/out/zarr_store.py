"""A Zarr array in any store but a plain folder. The caller writes each unit by a request of its own.

Where the store has conditional writes, a call reads a unit's version, sees that the array still has its mark, and
writes only over that version. So one that was paused meanwhile cannot replace what its successor has changed.
"""

import concurrent.futures
import contextlib
import functools
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from math import prod
from pathlib import PurePosixPath
from typing import Any

from blake3 import blake3
from numpy.typing import NDArray

from treefold._engine.core.grid import Box
from treefold._engine.partials.staging import as_stored
from treefold._libraries import zarr_arrays
from treefold._libraries.object_stores import NO_SUCH_VERSION, Conflict, Version, Versioned, as_os_errors, versioned
from treefold._libraries.zarr_attributes import Attribute, Document, documents, editing
from treefold._libraries.zarr_encoding import Encoder
from treefold._stores.out import takeover
from treefold._stores.out.assigned import Assigned
from treefold._stores.out.stage_folder import StageFolder
from treefold._stores.out.target import MARK, RetryOn
from treefold._system.durable_files import sync_and_close
from treefold._system.threads import Threads

_WRITES_AT_ONCE = 10  # as in Zarr
_MOST_PROBES = 4
_MOST_CONDITIONAL_BYTES = 64 << 20  # A larger unit has to go in parts, which takes no condition.
_ENTRY_BYTES, _DOCUMENTS_BYTES = 1 << 10, 16 << 20  # room in a zip


class ZarrStore(Assigned):
    is_safe_in_threads = True

    def __init__(self, array: Any, name: str, retry_on: RetryOn) -> None:
        super().__init__(array, name, retry_on, zarr_arrays.zip_behind(array.store))
        self._written = array = self.retrying(functools.partial(zarr_arrays.within_its_groups, array))
        self._store = array.store
        self._root = self.retrying(functools.partial(zarr_arrays.root_behind, array.store))
        self._stage = StageFolder(os.path.join(self._root, array.path), name, self.lock)
        """Only for its lock."""
        self._read = functools.partial(zarr_arrays.read_key, array.store)
        self._documents = functools.partial(documents, array.path, array.metadata.zarr_format, self._read)
        self._mark = Attribute(MARK)
        self._unsynced: set[PurePosixPath] = set()
        self._versioned: Versioned | None = None
        self._may_have_marked = False
        self._has_a_rival = False
        """Whether it has taken over from a call that may have other bytes on their way."""

    def open(self) -> None:
        """Only a write shows that the store takes any."""
        if self._root:
            self.retrying(self._stage.try_out)
        elif zarr_arrays.is_zipped(self._store):
            with self._adding(0):  # To make the array has spoiled its directory.
                pass
        elif not self._finds_conditional_writes():
            self.token += takeover.UNFENCED
            self.retrying(self._write_its_document_again)
        takeover.refuse_unless_safe(self._stored_mark(), self.name)
        super().open()

    def prepare(self) -> None:
        self._written = self.retrying(functools.partial(zarr_arrays.reopened, self._written))
        super().prepare()
        takeover.refuse_unless_safe(self._written.attrs.get(MARK), self.name)

    def claim(self) -> None:
        if self._root:
            self.retrying(self._stage.make)

    def mark(self) -> None:
        if self._versioned and not self._may_have_marked:
            digest = blake3()
            for box in self.grid:
                digest.update(self._staged_numbers(box).tobytes())
            ending, earlier = takeover.storing(digest.hexdigest(16)), str(self._stored_mark() or "")
            self._has_a_rival = bool(earlier) and earlier not in takeover.ended and not earlier.endswith(ending)
            self.token += "" if self._has_a_rival else ending  # Or a successor would miss that rival.
        self.array.metadata.attributes[MARK], self._may_have_marked = self.token, True
        self._set_marks(self.token)

    def unmark(self) -> None:
        self._check_mark()
        self.array.metadata.attributes.pop(MARK, None)
        self._set_marks(None)
        self._may_have_marked = False

    def publish(self, check: Callable[[], None]) -> None:
        with self._adding(self._most_stored_bytes()):
            for box in self.grid:
                check()
                numbers = self._staged_numbers(box)
                units = box.parts(self.unit if zarr_arrays.unit_of(self.array) else box.shape)
                parts = {unit: numbers[within.slices] for within, unit in units}
                before = self._write_box(parts)
                while parts:
                    self._write_box(parts)
                for unit, version in before.items() if self._has_a_rival else ():
                    self._refuse_if_unchanged(unit, version)

    def close(self) -> None:
        super().close()
        if self._root:
            self._stage.remove()
        elif self._may_have_marked and not self._has_a_rival:
            takeover.ended.add(self.token)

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

    def _write_box(self, parts: dict[Box, NDArray[Any]]) -> dict[Box, Version]:
        """Gives the versions that it saw. Units that have changed since, as by a predecessor, stay in `parts`."""
        seen: dict[Box, Version] = {}

        def look(store: Versioned, unit: Box) -> None:
            seen[unit] = store.version_of(self._key_of(unit))

        def write(unit: Box) -> None:
            if not (store := self._versioned):
                self._write(unit, parts[unit])
            elif not self._write_over(store, unit, parts[unit], seen[unit]):
                return
            del parts[unit]

        if self._versioned:
            self._run(functools.partial(look, self._versioned, unit) for unit in parts)
        self._check_mark()
        self._run([functools.partial(write, unit) for unit in parts])
        return seen

    def _refuse_if_unchanged(self, unit: Box, before: Version) -> None:
        """S3's version is a digest of the bytes, so a write over the old one would still land."""
        assert self._versioned
        now = self.retrying(functools.partial(self._versioned.version_of, self._key_of(unit)))
        if before and now and before.get("e_tag") == now.get("e_tag"):
            takeover.refuse_an_unchanged_chunk(self.name)

    def _write(self, unit: Box, numbers: NDArray[Any]) -> None:
        with as_os_errors():
            self._written[unit.slices] = as_stored(numbers)
        if zarr_arrays.unit_of(self.array):
            self._sync(self._key_of(unit))

    def _write_over(self, store: Versioned, unit: Box, numbers: NDArray[Any], version: Version) -> bool:
        encoder = Encoder(zarr_arrays.description_of(self._written), self.unit)
        return _has_landed(
            store, self._key_of(unit), b"".join(encoder.pieces([(unit.slices, as_stored(numbers))])), version
        )

    def _key_of(self, unit: Box) -> str:
        return zarr_arrays.key_of(self._written, unit.start)

    def _finds_conditional_writes(self) -> bool:
        """By trying a wrong version and then the right one, since some servers ignore or refuse the condition."""
        is_small = zarr_arrays.unit_of(self.array) and self.unit_bytes <= _MOST_CONDITIONAL_BYTES
        if is_small and (store := versioned(self._store)):
            key = (
                self._own_document().key
                if self.array.metadata.zarr_format == 3
                else f"{self._written.path}/.zarray".lstrip("/")
            )
            for _ in range(_MOST_PROBES):  # One error may be the network's. These reads wait out an outage.
                version = self.retrying(functools.partial(store.version_of, key))
                if not (version and (data := self.retrying(functools.partial(self._read, key)))):
                    break
                with contextlib.suppress(OSError, NotImplementedError):
                    if _has_landed(store, key, data, NO_SUCH_VERSION):
                        break
                    if _has_landed(store, key, data, version):
                        self._versioned = store
                        break
        return self._versioned is not None

    def _write_its_document_again(self) -> None:
        with editing.lock:
            if data := self._read(key := self._own_document().key):
                zarr_arrays.write_key(self._store, key, data)

    def _own_document(self) -> Document:
        return next(self._documents())

    def _stored_mark(self) -> Any:
        own = self._own_document()
        return own.attribute(self.retrying(functools.partial(self._read, own.key)), MARK)

    def _check_mark(self) -> None:
        """Most stores have no lock. So a call that finds that another has written meanwhile marks it again."""
        if self._stored_mark() != self.token:
            self.mark()
            raise self.lock.overtaken(f"another call has written to {self.name} at the same time")

    def _set_marks(self, token: str | None) -> None:
        def edit(document: Document) -> None:
            # The user may have no right to write to the group.
            with editing.lock, contextlib.suppress(*[PermissionError] * bool(document.array)):
                if self._edit(document, token):
                    edited.add(document)
            if document in edited:
                self._sync(document.key)

        edited: set[Document] = set()
        with self._adding(_DOCUMENTS_BYTES):
            self._run(functools.partial(edit, each) for each in self.retrying(lambda: [*self._documents()]))

    def _edit(self, document: Document, token: str | None) -> bool:
        """Whether it has written. It removes no mark but its own."""
        while True:
            version = self._versioned.version_of(document.key) if self._versioned else None
            old = self._read(document.key)
            is_anothers = not token and document.attribute(old, MARK) != self.token
            if is_anothers or not (new := self._mark.edit(document, old, token)):
                return False
            if not self._versioned:
                zarr_arrays.write_key(self._store, document.key, new)
                return True
            if _has_landed(self._versioned, document.key, new, version):
                return True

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


def _has_landed(store: Versioned, key: str, data: bytes, version: Version) -> bool:
    """False only if the object has changed, so that a store that always refuses gives an error, and no endless loop."""
    try:
        store.write(key, data, version)
    except Conflict:
        if store.version_of(key) == version:
            raise
        return False
    return True
