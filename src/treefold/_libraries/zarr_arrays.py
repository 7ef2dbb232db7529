"""Zarr arrays as the targets of `out=`."""

import json
import os
import sys
from math import prod
from typing import Any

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


def reopened(array: Any, folder: str = "") -> Any:
    """With the metadata that is stored now. It drops no chunk."""
    zarr = sys.modules["zarr"]
    fresh = zarr.open_array(folder or array.store_path, mode="r+", zarr_format=array.metadata.zarr_format)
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


def read_key(store: Any, key: str) -> bytes | None:
    prototype = sys.modules["zarr.core.buffer"].default_buffer_prototype()
    found = sys.modules["zarr.core.sync"].sync(store.get(key, prototype))
    return None if found is None else bytes(found.to_bytes())


def write_key(store: Any, key: str, data: bytes) -> None:
    buffer = sys.modules["zarr.core.buffer"].default_buffer_prototype().buffer.from_bytes(data)
    sys.modules["zarr.core.sync"].sync(store.set(key, buffer))


def root_behind(store: Any) -> str:
    """The folder that it keeps its keys in, if it has one."""
    if isinstance(store := _unwrapped(store), sys.modules["zarr.storage"].LocalStore):
        return os.path.realpath(str(store.root))
    protocols = getattr(getattr(store, "fs", None), "protocol", ())
    return os.path.realpath(store.path) if "file" in ([protocols] if isinstance(protocols, str) else protocols) else ""


def is_zipped(store: Any) -> bool:
    return isinstance(_unwrapped(store), sys.modules["zarr.storage"].ZipStore)


def sync_if_zipped(store: Any) -> None:
    """A zip cannot be read without its directory, which `zipfile` writes only as it closes."""
    if is_zipped(store := _unwrapped(store)):
        with store._lock:
            store._zf.fp.seek(store._zf.start_dir)
            store._zf._write_end_record()
            os.fsync(store._zf.fp.fileno())


def _unwrapped(store: Any) -> Any:
    return _unwrapped(store._store) if isinstance(store, sys.modules["zarr.storage"].WrapperStore) else store
