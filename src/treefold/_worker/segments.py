"""Maps the parts of the node's shared memory that a task reads and writes."""

import functools
import resource
import sys
from collections.abc import Callable

from treefold._engine.supervision.protocol import Extent, Store
from treefold._system.libc import map_file, populate, prefault
from treefold._system.machine import limit

KEPT_MAPPINGS = 64  # The node reuses segments, and a mapping that is kept needs no page faults.


class Segments:
    def __init__(self, files: list[int]) -> None:
        self._files = files
        kept = KEPT_MAPPINGS if limit(resource.RLIMIT_AS) == sys.maxsize else 0  # fn may need the address space.
        self._writable = functools.lru_cache(kept)(self._map_for_writing)

    def view_of(self, store: Store, nbytes: int) -> memoryview:
        return self._writable(store.extent, store.serial)(nbytes, store.is_fresh)

    def share(self, extent: Extent) -> memoryview:
        return self._map(extent, shared=True)

    def read(self, operand: bytearray | Extent) -> memoryview:
        """Copy-on-write, so that nothing `op` does, dying included, can harm a stored partial."""
        return memoryview(operand[:]) if isinstance(operand, bytearray) else self._map(operand, shared=False)

    def read_parts(self, parts: list[bytearray | Extent]) -> list[memoryview]:
        """With one mapping a file, since a process may have only 65,530."""
        starts: dict[int, int] = {}
        stops: dict[int, int] = {}
        for file, offset, nbytes in (part for part in parts if not isinstance(part, bytearray)):
            starts[file], stops[file] = min(offset, starts.get(file, offset)), max(offset + nbytes, stops.get(file, 0))
        views = {file: self.read((file, start, stops[file] - start)) for file, start in starts.items()}
        return [
            self.read(part) if isinstance(part, bytearray) else views[part[0]][part[1] - starts[part[0]] :][: part[2]]
            for part in parts
        ]

    def _map_for_writing(self, extent: Extent, serial: int) -> Callable[[int, bool], memoryview]:
        """With a new `serial` the pages are new, and a kept mapping would fault on each."""
        view, ready_bytes = self._map(extent, shared=True), 0

        def ready(nbytes: int, is_fresh: bool) -> memoryview:
            nonlocal ready_bytes
            if is_fresh and not ready_bytes:
                prefault(view)
            elif nbytes > ready_bytes:
                populate(view[:nbytes])
            ready_bytes = max(ready_bytes, nbytes)
            return view[:nbytes]

        return ready

    def _map(self, extent: Extent, *, shared: bool) -> memoryview:
        file, offset, nbytes = extent
        return map_file(self._files[file], offset, nbytes, shared=shared)
