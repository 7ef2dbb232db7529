"""A submitted script's `progress=` function may write rows or fill a list. A replay gives it what it had been given."""

import contextlib
import time

import msgspec

from treefold._engine.core.timings import PING_S
from treefold._report.model import Progress
from treefold._report.progress import Sink
from treefold._stores.places.store import Store

_SHARE_AT_RISK = 0.01
"""Of a long call's updates. It bounds the number of pieces that a replay reads."""


class KeptProgress:
    def __init__(self, sink: Sink) -> None:
        self._sink = sink
        self._store: Store | None = None
        self._earlier: list[Progress] = []
        self._new: list[Progress] = []
        self._pieces, self._due_at, self._was_done = 0, 0.0, False

    def keep_in(self, store: Store) -> None:
        names = sorted(store.list().files)
        self._earlier = [it for name in names for it in msgspec.msgpack.decode(store.get(name), type=list[Progress])]
        self._store, self._pieces = store, len(names)
        self._was_done = any(each.phase == "done" for each in self._earlier)

    def __call__(self, update: Progress) -> None:
        earlier, self._earlier = self._earlier, []
        for each in earlier:
            self._sink(each)
        if self._was_done:
            return
        if self._store:
            self._new.append(update)
            if update.phase == "done" or time.monotonic() >= self._due_at:
                self._due_at = time.monotonic() + max(PING_S, _SHARE_AT_RISK * update.elapsed_s)
                with contextlib.suppress(OSError):  # The next piece has these too.
                    self._store.put(f"{self._pieces:06}", msgspec.msgpack.encode(self._new))
                    self._new, self._pieces = [], self._pieces + 1
        self._sink(update)
