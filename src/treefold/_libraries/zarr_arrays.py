"""Zarr arrays as the targets of `out=`."""

import contextlib
import copy
import json
import os
import sys
from math import prod
from typing import Any

from treefold._libraries import zip_directory
from treefold._libraries.object_stores import as_os_errors, folder_of_obstore

ALL_CHUNKS = {"write_empty_chunks": True}
"""Or Zarr drops a chunk that only compares equal to the fill value, as one of complex -0.0 does."""


def is_zarr(value: Any) -> bool:
    """An array of zarr-python 3."""
    zarr = sys.modules.get("zarr")
    return zarr is not None and hasattr(zarr, "AsyncArray") and isinstance(value, zarr.Array)


def folder_of(array: Any) -> str:
    """Empty unless its chunks are plain files, on an even grid."""
    is_local = type(array.store) is sys.modules["zarr.storage"].LocalStore
    return os.path.realpath(array.store.root / array.path) if is_local and unit_of(array) else ""


def identity_of(array: Any) -> object:
    if root := root_behind(array.store):
        return os.path.realpath(os.path.join(root, array.path))
    if system := getattr(array.store, "fs", None):  # fsspec's, whose path may be divided anywhere
        return type(system), repr(system.storage_options), os.path.normpath(f"{array.store.path}/{array.path}")
    return str(array.store_path)


def unit_of(array: Any) -> tuple[int, ...]:
    """What is stored as one object. Empty if that varies."""
    try:
        return tuple(array.shards or array.chunks)
    except NotImplementedError:
        return ()


def working_bytes(array: Any) -> int:
    """A chunk may be copied to put it in order, to fill it up at the array's edge, and by each filter."""
    is_ragged = any(size % edge for size, edge in zip(array.shape, array.chunks, strict=True) if edge)
    return int(prod(array.chunks) * array.dtype.itemsize) * (1 + is_ragged + len(array.filters))


def within_its_groups(array: Any) -> Any:
    """An array that was opened by its own URL has a store that ends there. This one's store holds its groups too."""
    storage, store, path = sys.modules["zarr.storage"], array.store, array.path
    of_a_group = "zarr.json" if array.metadata.zarr_format == 3 else ".zgroup"
    with contextlib.suppress(PermissionError):  # The user's rights end there.
        while type(store) is storage.FsspecStore:
            wider = copy.copy(store)
            wider.path, _, name = store.path.rstrip("/").rpartition("/")
            if name in ("", ".", "..") or not (wider.path and read_key(wider, of_a_group)):
                break
            store, path = wider, f"{name}/{path}"
    return array if store is array.store else reopened(array, storage.StorePath(store, path))


@as_os_errors()
def reopened(array: Any, place: Any = None) -> Any:
    """With the metadata that is stored now. It drops no chunk."""
    zarr = sys.modules["zarr"]
    fresh = zarr.open_array(place or array.store_path, mode="r+", zarr_format=array.metadata.zarr_format)
    return zarr.Array(zarr.AsyncArray(fresh.metadata, fresh.store_path, ALL_CHUNKS))


def metadata_files(array: Any) -> dict[str, bytes]:
    prototype = sys.modules["zarr.core.buffer"].default_buffer_prototype()
    return {name: buffer.to_bytes() for name, buffer in array.metadata.to_buffer_dict(prototype).items()}


def description_of(array: Any) -> bytes:
    """All that decides how its chunks are stored."""
    files = metadata_files(array)
    metadata = json.loads(files.get("zarr.json") or files[".zarray"])
    return json.dumps(metadata | {"attributes": {}}, sort_keys=True).encode()


def key_of(array: Any, start: tuple[int, ...]) -> str:
    """Of the unit that starts there."""
    place = tuple(at // edge for at, edge in zip(start, unit_of(array), strict=True))
    return str((array.store_path / array.metadata.encode_chunk_key(place)).path)


@as_os_errors()
def read_key(store: Any, key: str) -> bytes | None:
    prototype = sys.modules["zarr.core.buffer"].default_buffer_prototype()
    found = sys.modules["zarr.core.sync"].sync(store.get(key, prototype))
    return None if found is None else bytes(found.to_bytes())


@as_os_errors()
def write_key(store: Any, key: str, data: bytes) -> None:
    buffer = sys.modules["zarr.core.buffer"].default_buffer_prototype().buffer.from_bytes(data)
    sys.modules["zarr.core.sync"].sync(store.set(key, buffer))


def root_behind(store: Any) -> str:
    """The folder that it keeps its keys in, if it has one."""
    if isinstance(store := _unwrapped(store), sys.modules["zarr.storage"].LocalStore):
        return os.path.realpath(str(store.root))
    if root := folder_of_obstore(getattr(store, "store", None)):
        return root
    protocols = getattr(getattr(store, "fs", None), "protocol", ())
    return os.path.realpath(store.path) if "file" in ([protocols] if isinstance(protocols, str) else protocols) else ""


def zip_behind(store: Any) -> str:
    return os.path.realpath(str(_unwrapped(store).path)) if is_zipped(store) else ""


def is_zipped(store: Any) -> bool:
    return isinstance(_unwrapped(store), sys.modules["zarr.storage"].ZipStore)


def kept_readable(store: Any, room: int) -> contextlib.AbstractContextManager[None]:
    """For a zip, while up to `room` bytes are added. It is synced afterwards."""
    is_a_zip = is_zipped(store := _unwrapped(store))
    return zip_directory.kept_readable(store._zf, store._lock, room) if is_a_zip else contextlib.nullcontext()


def _unwrapped(store: Any) -> Any:
    return _unwrapped(store._store) if isinstance(store, sys.modules["zarr.storage"].WrapperStore) else store
