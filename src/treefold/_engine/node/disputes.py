"""Fetches a block that came wrong again, from one job's driver alone. Wrong bytes then show whose they are."""

from collections import deque
from collections.abc import Callable

from treefold._engine.core.blocks import MOST_CHUNK_BYTES, TREES, Place, chunks
from treefold._engine.core.messages import DRIVER, JobId, Peer, Traffic
from treefold._engine.core.timings import DRIVER_PATIENCE_S
from treefold._engine.node.block_store import Block, BlockStore
from treefold._engine.wire.chunks import answered, read_chunks
from treefold._engine.wire.codec import decode
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.pool import Pool, Scope
from treefold._engine.wire.protocol import Chunk, PullChunks
from treefold._engine.wire.streams import new_buffer

MOST_MISMATCHES = 4


class Disputes:
    def __init__(
        self,
        job: JobId,
        store: BlockStore,
        pool: Pool,
        scope: Scope,
        traffic: Traffic,
        start: Callable[..., None],
        keep_trying: Callable[[Callable[[], None]], None],
        on_changed: Callable[[], None],
    ) -> None:
        self._job, self._store, self._pool, self._scope = job, store, pool, scope
        self._traffic, self._start, self._keep_trying, self._on_changed = traffic, start, keep_trying, on_changed
        self._open: deque[tuple[int, Block]] = deque()

    def add(self, number: int, block: Block) -> None:
        """Called with the store's lock held."""
        self._open.append((number, block))
        if len(self._open) == 1:
            self._start(self._settle_all)

    def _settle_all(self) -> None:
        while self._settle(*self._open[0]):
            with self._store.changed:
                self._open.popleft()
                if not self._open:
                    return
        self._on_changed()

    def _settle(self, number: int, block: Block) -> bool:
        data, places = new_buffer(block.key[1]), deque[Place]()

        def fetch() -> None:
            with self._pool.channel(Peer(DRIVER), DRIVER_PATIENCE_S, self._scope) as channel:
                channel.send(PullChunks(self._job, list(places)))
                while places:
                    if not isinstance(reply := channel.receive(), Chunk):
                        raise BadFrame(f"{type(reply).__name__} came in place of a chunk")
                    due = answered(channel, reply, places)
                    for (_, start, stop), chunk in zip(due, read_chunks(channel, reply), strict=True):
                        decode((chunk, data[start:stop]))
                        places.popleft()
                        self._traffic.trees[block.tree_of(start)].count(stop - start, len(chunk))

        for _ in range(MOST_MISMATCHES):
            if block.disputed:  # another job may have settled it
                places += (place for tree in TREES for place in chunks(number, len(data), tree, MOST_CHUNK_BYTES))
                self._keep_trying(fetch)
                if block.matches(data):
                    self._store.mend(block, data)
        return not block.disputed
