"""One job's inputs on one node: pulls the chunks that it lacks, and serves those that it has."""

import heapq
import time
from collections import deque
from collections.abc import Callable

from .._core.blocks import TREES
from .._core.job.member import MOST_PATIENCE_S, PATIENCE_S
from .._core.messages import Peer, Traffic
from .._wire.channel import Channel
from .._wire.frames import BadFrame
from .._wire.pool import Pool, Scope
from .._wire.protocol import Chunk, Later, PullChunks
from .block_store import Block, BlockStore

BATCH = 2
MOST_ASKED = 6  # chunks: enough to fill a link, and all that a broken connection can lose
STARVED_S = 0.1
"""A source says "later" after this long. The chunk is then free for another job, whose source may have it."""

Place = tuple[int, int]
"""A block's number in the job, and an offset in it."""


class Broadcast:
    def __init__(
        self,
        job: str,
        block_count: int,
        store: BlockStore,
        pool: Pool,
        scope: Scope,
        traffic: Traffic,
        *,
        start: Callable[..., None],
        on_ready: Callable[[], None],
        on_disputed: Callable[[int, Block], None],
        on_unreachable: Callable[[Peer], None],
    ) -> None:
        self._job, self._block_count, self._store, self._pool = job, block_count, store, pool
        self._scope, self._traffic, self._start = scope, traffic, start
        self._on_ready, self._on_disputed, self._on_unreachable = on_ready, on_disputed, on_unreachable
        self.blocks: list[Block] = []
        self._unverified: dict[Block, int] = {}
        self._lacking: tuple[list[Place], list[Place]] = ([], [])  # a heap for each tree
        self._asked_by_children: tuple[dict[Place, None], dict[Place, None]] = ({}, {})
        self._fetched_early: set[Place] = set()
        self._sources: list[Peer | None] = [None, None]
        self._pulling: set[tuple[int, Peer]] = set()
        with store.changed:
            store.listeners.add(self)

    def add(self, blocks: list[Block]) -> None:
        with self._store.changed:
            for block in blocks:
                if block.verified or block in self._unverified:
                    self._traffic.model_cached += block.key[1]
                else:
                    self._traffic.model_cached += block.key[1] - sum(len(block.chunk(at)) for at in block.missing)
                    self._unverified[block] = len(self.blocks)
                    self._want(block)
                self.blocks.append(block)
            self._advance()

    def pull_from(self, sources: tuple[Peer, Peer]) -> None:
        """What has been asked of an earlier source is still read, so nothing is sent twice."""
        with self._store.changed:
            self._sources = list(sources)
            self._advance()

    def close(self) -> None:
        with self._store.changed:
            self._store.listeners.discard(self)
            self._store.changed.notify_all()

    def block_checked(self, block: Block) -> None:
        if block not in self._unverified:
            return
        if block.verified:
            del self._unverified[block]
        else:
            self._want(block)
        self._advance()

    def serve(self, channel: Channel, request: PullChunks) -> None:
        self._hurry(request.chunks)
        deadline = 0.0
        for number, offset in request.chunks:
            with self._store.changed:
                if waited := not self._has(number, offset):
                    deadline = deadline or time.monotonic() + STARVED_S
                    while not self._has(number, offset) and self._store.changed.wait(deadline - time.monotonic()):
                        pass
                body = self.blocks[number].chunk(offset) if self._has(number, offset) else None
            if body is None:
                channel.send(Later())
            else:
                deadline = 0.0
                channel.send(Chunk(waited=waited), body)
                self._traffic.model_sent += len(body)

    def _hurry(self, places: list[Place]) -> None:
        """A child that lacks only an edit should not wait for a relay that lacks the whole model."""
        with self._store.changed:
            for number, offset in places:
                if number < len(self.blocks) and offset in self.blocks[number].missing - self.blocks[number].claimed:
                    self._asked_by_children[self.blocks[number].tree_of(offset)][number, offset] = None

    def _has(self, number: int, offset: int) -> bool:
        return number < len(self.blocks) and not (offset in self.blocks[number].missing or self.blocks[number].disputed)

    def _want(self, block: Block) -> None:
        if block.disputed:
            self._on_disputed(self._unverified[block], block)
        for offset in block.missing:
            heapq.heappush(self._lacking[block.tree_of(offset)], (self._unverified[block], offset))

    def _advance(self) -> None:
        if len(self.blocks) == self._block_count and not self._unverified:
            self._on_ready()
        for tree in TREES:
            source = self._sources[tree]
            if source and self._lacking[tree] and (tree, source) not in self._pulling:
                self._pulling.add((tree, source))
                self._traffic.trees[tree].done = False
                self._start(self._pull, tree, source)
        self._store.changed.notify_all()

    def _pull(self, tree: int, source: Peer) -> None:
        patience_s, fruitless = PATIENCE_S, 0
        while self._keeps_pulling(tree, source):
            before = self._traffic.trees[tree].received
            asked: deque[Place] = deque()
            try:
                with self._pool.channel(source, patience_s, self._scope) as channel:
                    self._exchange(channel, tree, source, asked)
            except OSError as error:
                self._release(tree, asked)
                fruitless = 1 if self._traffic.trees[tree].received > before else fruitless + 1
                if isinstance(error, TimeoutError):
                    patience_s = min(2 * patience_s, MOST_PATIENCE_S / 4)
                if fruitless > 2 or isinstance(error, TimeoutError):
                    self._on_unreachable(source)
                self._scope.cancelled.wait(min(0.01 * 4 ** min(fruitless - 1, 4), 1))
            except BaseException:
                self._release(tree, asked)  # other jobs may need them
                raise

    def _keeps_pulling(self, tree: int, source: Peer) -> bool:
        with self._store.changed:
            if self._is_wanted(tree, source):
                return True
            self._pulling.remove((tree, source))
            self._traffic.trees[tree].done = not self._lacking[tree]
            return False

    def _is_wanted(self, tree: int, source: Peer) -> bool:
        return bool(self._lacking[tree]) and self._sources[tree] == source and not self._scope.cancelled.is_set()

    def _exchange(self, channel: Channel, tree: int, source: Peer, asked: deque[Place]) -> None:
        traffic = self._traffic.trees[tree]
        while asked or self._is_wanted(tree, source):
            while len(asked) <= MOST_ASKED - BATCH and (batch := self._claim(tree, source)):
                asked.extend(batch)
                channel.send(PullChunks(self._job, batch))
            began = time.monotonic()
            if not asked:  # another job, or an earlier source, is bringing the rest
                with self._store.changed:
                    if self._is_wanted(tree, source):
                        self._store.changed.wait(STARVED_S)
            elif isinstance(reply := channel.receive(), Chunk):
                block, offset = self.blocks[asked[0][0]], asked[0][1]
                segment = block.segment
                traffic.received += len(channel.read_body(segment.view[offset : offset + block.offsets.step]))
                asked.popleft()
                self._store.arrived(block, offset, segment)
                if not reply.waited:
                    continue
            elif isinstance(reply, Later):
                self._release(tree, deque([asked.popleft()]))
                time.sleep(0.001)  # lets another job claim it
            else:
                raise BadFrame(f"{type(reply).__name__} came in place of a chunk")
            traffic.starved_s += time.monotonic() - began

    def _claim(self, tree: int, source: Peer) -> list[Place]:
        batch: list[Place] = []
        taken_by_others = []
        with self._store.changed:
            while len(batch) < BATCH and self._is_wanted(tree, source):
                hurried = self._asked_by_children[tree]
                place = next(iter(hurried)) if hurried else heapq.heappop(self._lacking[tree])
                block, offset = self.blocks[place[0]], place[1]
                if place in hurried:
                    del hurried[place]
                    if offset in block.missing - block.claimed:
                        block.claimed.add(offset)
                        batch.append(place)
                        self._fetched_early.add(place)
                elif offset in block.claimed:
                    taken_by_others.append(place)
                elif offset in block.missing:
                    block.claimed.add(offset)
                    batch.append(place)
                elif place not in self._fetched_early:
                    self._traffic.trees[tree].borrowed += block.offsets.step
            for place in taken_by_others:
                heapq.heappush(self._lacking[tree], place)
        return batch

    def _release(self, tree: int, asked: deque[Place]) -> None:
        with self._store.changed:
            for number, offset in asked:
                self.blocks[number].claimed.remove(offset)
                heapq.heappush(self._lacking[tree], (number, offset))
            if not self._scope.cancelled.is_set():
                self._advance()
