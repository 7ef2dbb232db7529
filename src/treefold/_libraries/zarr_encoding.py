"""The stored form of one whole chunk or shard of a Zarr array. It writes no file."""

import importlib
import json
import operator
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._libraries.zarr_arrays import ALL_CHUNKS

_NO_CHUNK = 2**64 - 1  # in a shard's index


class Encoder:
    """For one thread. It lays shards out itself, since Zarr would make a third copy to join the chunks."""

    def __init__(self, description: bytes, unit: tuple[int, ...]) -> None:
        metadata, self.chunk = json.loads(description), unit
        self._index: _InMemory | None = None
        match metadata.get("codecs"):
            case [{"name": "sharding_indexed", "configuration": shard}]:
                self.chunk, self._is_index_first = tuple(shard["chunk_shape"]), shard.get("index_location") == "start"
                shape = self._index_shape = (*map(operator.floordiv, unit, self.chunk), 2)
                index = {"zarr_format": 3, "node_type": "array", "shape": shape, "data_type": "uint64", "fill_value": 0}
                self._index = _InMemory(index | _layout(shape, shard["index_codecs"]))
                metadata |= _layout(self.chunk, shard["codecs"])
        self._chunks = _InMemory(metadata)

    def pieces(self, slabs: Iterable[tuple[tuple[slice, ...], NDArray[Any]]]) -> list[memoryview]:
        """`slabs` make up the unit. Each is a place in the array and its numbers, in whole chunks."""
        chunks = {key: data for slab in slabs for key, data in sorted(self._chunks.encode(*slab).items())}
        if not self._index:
            return [*chunks.values()]
        index, end = np.full(self._index_shape, _NO_CHUNK, np.uint64), 0
        if self._is_index_first:  # The format demands that its size be fixed.
            end = sum(map(len, self._index.encode((), index).values()))
        for key, data in chunks.items():
            index[tuple(map(operator.mod, map(int, key.split("/")[1:]), index.shape))] = end, len(data)
            end += len(data)
        (encoded,) = self._index.encode((), index).values()
        return [encoded, *chunks.values()] if self._is_index_first else [*chunks.values(), encoded]


class _InMemory:
    def __init__(self, metadata: dict[str, Any]) -> None:
        zarr, storage = importlib.import_module("zarr"), importlib.import_module("zarr.storage")
        self._stored: dict[str, Any] = {}
        place = storage.StorePath(storage.MemoryStore(self._stored))
        self._array = zarr.Array(zarr.AsyncArray(metadata, place, ALL_CHUNKS))

    def encode(self, slices: tuple[slice, ...], numbers: NDArray[Any]) -> dict[str, memoryview]:
        """Whole chunks, by their keys."""
        self._array[slices] = numbers
        return {key: memoryview(self._stored.pop(key).as_numpy_array()).cast("B") for key in [*self._stored]}


def _layout(chunk: tuple[int, ...], codecs: list[Any]) -> dict[str, Any]:
    grid = {"name": "regular", "configuration": {"chunk_shape": chunk}}
    keys = {"name": "default", "configuration": {"separator": "/"}}
    return {"chunk_grid": grid, "chunk_key_encoding": keys, "codecs": codecs}
