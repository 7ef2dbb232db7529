"""The temporary file that holds the arrays of drawn items."""

import contextlib
import functools
import mmap
import os
import tempfile
import threading
import weakref
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from treefold._errors import InputChanged, InputTooLarge, JobError
from treefold._shipping.pack.arrays import LARGE_BYTES, large_read_only_map
from treefold._shipping.pack.mapped_files import place_in_its_file, watch_writes
from treefold._shipping.pack.snapshot import digest_of
from treefold._system.file_stamps import opened, times_at
from treefold._values.arrays import Array, Index, bases_of, owner_of
from treefold._values.forms import ArrayForm, extent_of, view_key
from treefold._values.sameness import are_same

_SPOOLED_IN_MEMORY_BYTES = 32 << 20
MOST_REREAD_BYTES = 8 << 30
"""How much may be read, without a change, of a large object that many items hold. That takes a few seconds."""


@dataclass
class _Version:
    """What some memory held when it was last drawn."""

    digest: bytes
    owner: Callable[[], Array | None]
    """Once it has gone, the same addresses are other memory."""
    reread_bytes: int = 0
    fetch: Callable[[], Array] | None = None
    live: Callable[[], Array | None] = lambda: None
    fetched: Callable[[], Array | None] = lambda: None
    """The array that was drawn, and the copy that was read back, while they exist."""


class Spool:
    """Holds copies of arrays. Memory that recurs with the same content is held once."""

    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(_SPOOLED_IN_MEMORY_BYTES)  # noqa: SIM115
        weakref.finalize(self, self._file.close)
        self._lock = threading.Lock()
        self.maps = MappedWhileDrawn()
        self.nbytes, self.small_maps = 0, weakref.WeakSet[mmap.mmap]()
        """Those of drawn items that still exist, each with its descriptor."""
        self._viewed: dict[int, tuple[Callable[[], Array | None], int, int]] = {}
        """By id, the arrays of which items that were let go had views, with the bounds of those."""
        self._shared: dict[int, Array] = {}
        """Those in which such views may overlap, so that copies would hide a write to one from the other."""
        self._versions: dict[object, _Version] = {}
        self._final: dict[object, tuple[Callable[[], Array | None], bytes]] = {}

    def digest(self, array: Array, *, is_drawn: bool = True) -> bytes:
        if whole := large_read_only_map(array):
            self.maps.note(whole)
        elif array.base is not None and isinstance(owner := owner_of(array), mmap.mmap):
            self.small_maps.add(owner)
        if array.nbytes < LARGE_BYTES or whole:
            return digest_of(array)
        last, digest = self._version_of(array), digest_of(array)
        if last is None or last.digest != digest:
            *_, outermost = (each for each in bases_of(array) if isinstance(each, np.ndarray))
            self._versions[view_key(array)] = _Version(digest, weakref.ref(outermost))
        elif is_drawn:
            last.reread_bytes = within_limit(last.reread_bytes + array.nbytes)
        return digest

    def final_digest(self, array: Array) -> bytes:
        """Once the iterator has ended nothing changes, so an array that many items hold is read once."""
        if array.nbytes < LARGE_BYTES:
            return digest_of(array)
        if (known := self._final.get(key := view_key(array))) is None or known[0]() is None:
            known = self._final[key] = weakref.ref(array), digest_of(array)
        return known[1]

    def store(self, array: Array) -> Callable[[], Array]:
        """Call it after `digest`, unless nothing else holds the array."""
        if large_read_only_map(array):
            return lambda: array
        version = self._version_of(array) if array.nbytes >= LARGE_BYTES else None
        if version and version.fetch:
            return version.fetch
        form = ArrayForm.of(array)
        data = form.bytes_of(array).data
        fetch = functools.partial(self._read, self._file.seek(0, 2), zlib.crc32(data), form)
        self.nbytes += self._file.write(data)
        if version:
            version.live, version.fetch = weakref.ref(array), functools.partial(self._unless_unchanged, version, fetch)
        return version.fetch if version and version.fetch else fetch

    def store_weakly(self, array: Array) -> Callable[[], Array]:
        """It gives a copy only if the array's memory has been freed or changed. Otherwise others may share that."""
        self.digest(array, is_drawn=False)
        fetch, owner, is_writable = self.store(array), owner_of(array), array.flags.writeable
        if large_read_only_map(array):
            return fetch
        if _never_changes(owner):
            return lambda: _with_flag(fetch(), is_writable)
        if not (isinstance(owner, np.ndarray) and owner.flags.owndata):  # Nothing would show that it has been freed.
            self._shared[id(array)] = array
            owner = array
        low, high, first = extent_of(array)
        alive, lowest, highest = self._viewed.get(id(owner), (lambda: None, low, low))
        if alive() is not owner:
            alive, lowest, highest = weakref.ref(owner), low, low
        if low < highest and lowest < high:
            self._shared[id(owner)] = owner
        self._viewed[id(owner)] = alive, min(low, lowest), max(high, highest)
        place = None if owner is array else (array.shape, array.dtype, first - extent_of(owner)[0], array.strides)
        return _View(fetch, alive, place, is_writable).get

    def forget(self, array: Array) -> int:
        """Drop the weak references to an array, which would count as holders. It gives the array's size."""
        if version := self._versions.pop(view_key(array), None):
            version.owner = version.live = lambda: None
        return array.nbytes

    def _version_of(self, array: Array) -> _Version | None:
        version = self._versions.get(view_key(array))
        return version if version and version.owner() is not None else None

    def _unless_unchanged(self, version: _Version, fetch: Callable[[], Array]) -> Array:
        if (array := version.live()) is not None and self.final_digest(array) == version.digest:
            return array
        if (array := version.fetched()) is None:
            version.fetched = weakref.ref(array := fetch())
        return array

    def _read(self, offset: int, checksum: int, form: ArrayForm) -> Array:
        with self._lock:
            self._file.seek(offset)
            self._file.readinto((memory := form.zeros()).data)
        if zlib.crc32(memory.data) != checksum:  # Pages whose write-back has failed read as zeros.
            raise JobError("the disk of the caller's $TMPDIR gave back other bytes than an item had")
        return form.over(memory)


@dataclass
class _View:
    fetch: Callable[[], Array]
    owner: Callable[[], Array | None]
    place: tuple[Index, np.dtype[Any], int, Index] | None
    """None if it is that whole array."""
    is_writable: bool
    unchanged: Array | None = None

    def get(self) -> Array:
        """Only once the iterator has ended."""
        if self.unchanged is not None:
            return self.unchanged
        copy = self.fetch()
        if (view := self.owner()) is not None:
            if owner_of(copy) is view:  # The very array that was drawn is still there.
                return copy
            if self.place:
                shape, dtype, offset, strides = self.place
                memory = view.ravel("K").view(np.uint8)
                view = _with_flag(np.ndarray(shape, dtype, memory, offset, strides), self.is_writable)
            if are_same(view, copy):
                self.unchanged = view
                return view
        return _with_flag(copy, self.is_writable)


def _never_changes(owner: object) -> bool:
    return type(owner) is bytes or (isinstance(owner, mmap.mmap) and memoryview(owner).readonly)


def _with_flag(array: Array, is_writable: bool) -> Array:
    if not is_writable:
        array.flags.writeable = False
    return array


def within_limit(reread_bytes: int) -> int:
    if reread_bytes > MOST_REREAD_BYTES:
        raise InputTooLarge(
            "the iterator yields the same large object in many items, and each time it has to be read for changes. "
            "Let fn capture that object, or pass the items as a list."
        )
    return reread_bytes


class MappedWhileDrawn:
    """The files of the items' large read-only maps, which are not read. So their times must not change."""

    def __init__(self) -> None:
        self._seen = weakref.WeakSet[mmap.mmap]()
        self._files: dict[tuple[bytes, int], tuple[str, Callable[[], bool]]] = {}

    def note(self, whole: mmap.mmap) -> None:
        if whole not in self._seen:
            self._seen.add(whole)
            # It may have no file, or no longer a name.
            with contextlib.suppress(OSError, ValueError), opened(path := place_in_its_file(whole)[0]) as descriptor:
                if (file := (path, os.fstat(descriptor).st_ino)) not in self._files:
                    is_written = watch_writes(descriptor, whole)
                    self._files[file] = times_at(path), is_written

    def check(self) -> None:
        for (path, inode), (times, is_written) in self._files.items():
            with contextlib.suppress(FileNotFoundError):  # A file that has been replaced is still mapped as it was.
                if os.stat(path).st_ino == inode and (times_at(path) != times or is_written()):
                    raise InputChanged(
                        f"{os.fsdecode(path)} changed while the items were drawn, and an earlier item is a memory map "
                        "of it. Yield a copy, as in `np.array(gather)`, or write each item to a file of its own."
                    )
