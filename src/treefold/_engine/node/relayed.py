"""The latest chunks in the form that they came in, so that a relay can pass them on without encoding them again."""

from collections import OrderedDict

from treefold._engine.core.blocks import BlockKey

MOST_BYTES = 16 << 20  # part of the ledger's DAEMON_BYTES
ROOM_FRAMES = 8  # it has room for so many plain ones, if that is more; see the ledger's BUFFERED_CHUNKS
ENTRY_BYTES = 1 << 10
CHILDREN = 2

ChunkKey = tuple[BlockKey, int, int]


class Relayed:
    """A chunk keeps its whole frame in memory, so it goes by how much has come since, and not by how much is left."""

    def __init__(self) -> None:
        self._entries: OrderedDict[ChunkKey, tuple[memoryview | None, int, int]] = OrderedDict()
        """The encoded bytes or None if it came plain, how many children may yet ask, and `_added` before its frame."""
        self._added = 0

    def __contains__(self, key: ChunkKey) -> bool:
        return key in self._entries

    def add(self, chunks: dict[ChunkKey, memoryview | None], on_wire: int, frame_bytes: int) -> None:
        """They came in one frame."""
        for key, encoded in chunks.items():
            self._entries.setdefault(key, (encoded, CHILDREN, self._added))
        self._added += ENTRY_BYTES * len(chunks) + on_wire * any(chunks.values())
        oldest = self._added - max(MOST_BYTES, ROOM_FRAMES * frame_bytes)
        while self._entries and next(iter(self._entries.values()))[2] < oldest:
            self._entries.popitem(last=False)

    def take(self, key: ChunkKey) -> memoryview | None:
        encoded, children, added = self._entries[key]
        self._entries[key] = encoded, children - 1, added
        if children == 1:
            del self._entries[key]
        return encoded

    def clear(self) -> None:
        self._entries.clear()
