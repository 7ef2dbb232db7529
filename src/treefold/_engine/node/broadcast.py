"""One job's inputs on one node: pulls the chunks that it lacks, and serves those that it has.

A lane is a thread and a connection that pull from one source. Each tree has one, or two on a fast link. It hands the
decoding and hashing of large chunks to spare cores, since more lanes would queue for the GIL (journal/fast-links.md).
"""

import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from itertools import accumulate, takewhile
from math import inf
from typing import NamedTuple

from treefold._engine.core.blocks import (
    LEAST_SHIFTED_BYTES,
    MOST_CHUNK_BYTES,
    TREES,
    UNIT_BYTES,
    Place,
    all_block_sizes,
    block_sizes,
    chunks,
    lane_count,
)
from treefold._engine.core.messages import Admit, Peer, Sources, Traffic
from treefold._engine.core.timings import MOST_PATIENCE_S, PATIENCE_S
from treefold._engine.node.arena import Segment
from treefold._engine.node.block_store import Block, BlockStore, units
from treefold._engine.node.lacking import Lacking
from treefold._engine.node.relayed import ChunkKey
from treefold._engine.node.shifted import Source
from treefold._engine.node.spare_cores import HandedOver
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.chunks import Frame, answered, asked_for, frame_of, plain_bytes, read_chunks, send_frame
from treefold._engine.wire.codec import Encoder, decode
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.pool import Pool, Scope
from treefold._engine.wire.protocol import Chunk, Later, PullChunks
from treefold._engine.wire.window import SLACK_S, RequestWindow

LEAST_ASKED = 6  # frames, or two of the largest
MOST_ASKED = 2048
"""Their requests must fit in a socket's buffer. A lane reads nothing while it sends one, so both ends could block."""
STARVED_S = 0.1
"""A source says "later" after this long. The chunk is then free for another job, whose source may have it."""
DAMAGE_SHARE = 1 / 32  # of what a link brings, the most that its damaged frames should waste
MOST_MISSES = 2  # blocks that an earlier buffer fails to give, beyond those that it gives
RELAYING_S = 0.3  # after a request; by then the listener has found the connection idle, and dropped its buffers


class _Lane(NamedTuple):
    tree: int
    source: Peer
    number: int


class Broadcast:
    def __init__(
        self,
        admit: Admit,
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
        self._job, self._chunk_bytes, self._store, self._pool = admit.job, admit.chunk_bytes, store, pool
        self._sizes, self._samples = all_block_sizes(admit.buffer_sizes), admit.samples
        self._homes = [
            (number, nbytes, start)
            for number, nbytes in enumerate(admit.buffer_sizes)
            for start in accumulate(block_sizes(nbytes), initial=0)
            if start < nbytes
        ]
        """Each block's buffer, that buffer's size, and where in it the block starts."""
        self._scope, self._traffic, self._start = scope, traffic, start
        self._on_ready, self._on_disputed, self._on_unreachable = on_ready, on_disputed, on_unreachable
        self.blocks: list[Block] = []
        self._unverified: dict[Block, int] = {}
        self._lacking = [Lacking(self.blocks, each) for each in traffic.trees]
        self._sources: list[Peer | None] = [None, None]
        self._lanes: set[_Lane] = set()
        self._lane_count, self._pulling_since = 1, inf
        self._has_children = [False, False]
        self._damaged_frames = [0, 0]
        self._encoder = Encoder()
        self._serving: set[Channel] = set()
        self._served_at = -inf
        with store.changed:
            store.listeners.add(self)

    def add(self, blocks: list[Block]) -> None:
        with self._store.changed:
            self._claim_local(blocks)
            for block in blocks:
                self.blocks.append(block)
                self._remember_a_whole_buffer()
                if block.verified or block in self._unverified:
                    self._traffic.model_cached += block.key[1]
                else:
                    self._traffic.model_cached += block.key[1] - block.missing_bytes
                    self._unverified[block] = len(self.blocks) - 1
                    self._want(block)
            self._advance()

    def pull_from(self, sources: Sources, order: Sequence[int] = ()) -> None:
        """What has been asked of an earlier source is still read, so nothing is sent twice."""
        with self._store.changed:
            self._sources = list(sources)
            for lacking in self._lacking:
                lacking.follow(order)
            self._advance()

    def close(self) -> None:
        with self._store.changed:
            self._store.listeners.discard(self)
            if not self._store.listeners:
                self._store.relayed.clear()
            self._store.changed.notify_all()

    def block_checked(self, block: Block) -> None:
        if block not in self._unverified:
            return
        if block.verified:
            del self._unverified[block]
        else:
            self._want(block)
        self._advance()

    # Blocks that were set aside, and arrays that have only moved

    def _remember_a_whole_buffer(self) -> None:
        number, nbytes, start = self._homes[len(self.blocks) - 1]
        if nbytes >= LEAST_SHIFTED_BYTES and start + self.blocks[-1].key[1] == nbytes:
            keys = [block.key for block in self.blocks[-len(block_sizes(nbytes)) :]]
            self._store.recent.note(number, keys, self._samples.get(number, []))

    def _claim_local(self, blocks: list[Block]) -> None:
        claimed: list[tuple[Block, int, int, list[Source]]] = []
        for block, (number, nbytes, start) in zip(blocks, self._homes[len(self.blocks) :], strict=False):
            is_untouched = block.missing == units(0, block.key[1]) and not block.claimed
            sources = (
                self._store.recent.sources_for(number, nbytes, self._samples.get(number, [])) if is_untouched else []
            )
            if sources or (is_untouched and block.key in self._store.set_aside):
                block.claimed = block.missing
                claimed.append((block, number, start, sources))
        if claimed:
            self._start(self._make_local, deque(claimed))

    def _make_local(self, claimed: deque[tuple[Block, int, int, list[Source]]]) -> None:
        misses = Counter[tuple[int, int]]()
        try:
            while claimed and not self._scope.cancelled.is_set():
                block, number, start, sources = claimed[0]
                is_made = self._store.restore(block)
                for rank, source in enumerate(sources):
                    if not is_made and misses[number, rank] < MOST_MISSES:
                        is_made = self._store.make_from(source, block, start)
                        misses[number, rank] += -1 if is_made else 1
                self._traffic.model_cached += block.key[1] * is_made
                self._unclaim(claimed.popleft()[0])
        finally:
            for block, *_ in claimed:
                self._unclaim(block)

    def _unclaim(self, block: Block) -> None:
        with self._store.changed:
            block.claimed = 0
            self._store.changed.notify_all()

    # Serving

    def is_relaying(self) -> bool:
        return bool(self._serving) or time.monotonic() < self._served_at + RELAYING_S

    def serve(self, channel: Channel, request: PullChunks) -> None:
        self._serving.add(channel)
        try:
            self._send_all(channel, request)
        finally:
            self._served_at = time.monotonic()
            self._serving.discard(channel)

    def _send_all(self, channel: Channel, request: PullChunks) -> None:
        deadline, threads = 0.0, self._store.spare_cores.threads
        for places, begun in asked_for(channel, request, threads, self._frame, self._needs_encoding, self._note):
            while places:
                if waited := not self._has(places[0]):
                    deadline = deadline or time.monotonic() + STARVED_S
                    if not self._wait_for(places[0], deadline):
                        channel.send(Later())
                        places, begun = places[1:], None
                        continue
                here, deadline = places if begun else self._here(places), 0.0
                send_frame(channel, begun.result() if begun else self._frame(here), waited=waited)
                self._traffic.model_sent += plain_bytes(here)
                places = places[len(here) :]

    def _here(self, places: list[Place]) -> list[Place]:
        """The first is here. The lock keeps this from seeing a part of the frame that brought it."""
        if len(places) == 1:
            return places
        with self._store.changed:
            return [places[0], *takewhile(self._has, places[1:])]

    def _note(self, request: PullChunks) -> None:
        with self._store.changed:
            for place in request.chunks:
                self._note_request(place)

    def _note_request(self, place: Place) -> None:
        number, start, stop = place
        if not (
            0 <= number < len(self._sizes) and 0 <= start < stop <= min(self._sizes[number], start + MOST_CHUNK_BYTES)
        ):
            raise BadFrame("a request for a chunk that the job does not have")
        if number < len(self.blocks):
            tree = self.blocks[number].tree_of(start)
            self._has_children[tree] = True
            self._lacking[tree].hurry(place)

    def _has(self, place: Place) -> bool:
        return place[0] < len(self.blocks) and self.blocks[place[0]].has(units(*place[1:]))

    def _wait_for(self, place: Place, deadline: float) -> bool:
        number, start, stop = place
        with self._store.changed:
            if not self._store.changed.wait_for(lambda: number < len(self.blocks), deadline - time.monotonic()):
                return False
            self._has_children[self.blocks[number].tree_of(start)] = True
        return self._store.wait_for(self.blocks[number], units(start, stop), deadline - time.monotonic())

    def _frame(self, places: list[Place]) -> Frame:
        """A child that lags, or a relay that had the block already, does not make a chunk travel plain."""
        relayed, keys = self._store.relayed, [*map(self._key, places)]
        with self._store.changed:
            kept = {key: relayed.take(key) for key in keys if key in relayed}
        chunks = []
        for key, (number, start, stop) in zip(keys, places, strict=True):
            plain = self.blocks[number].segment.view[start:stop]
            chunks.append((kept[key] if key in kept else self._encoder.encode(plain)) or plain)
        return frame_of(chunks)

    def _needs_encoding(self, places: list[Place]) -> bool:
        is_possible = self._encoder.is_gaining and all(map(self._has, places))
        return is_possible and any(self._key(place) not in self._store.relayed for place in places)

    def _key(self, place: Place) -> ChunkKey:
        return self.blocks[place[0]].key, place[1], place[2]

    # Pulling

    def _want(self, block: Block) -> None:
        if block.disputed:
            self._on_disputed(self._unverified[block], block)
        for tree in TREES:
            for place in chunks(self._unverified[block], block.key[1], tree, self._chunk_bytes):
                self._lacking[tree].add(place)

    def _advance(self) -> None:
        if len(self.blocks) == len(self._sizes) and not self._unverified:
            self._on_ready()
        for tree in TREES:
            if (source := self._sources[tree]) and self._lacking[tree]:
                for lane in {_Lane(tree, source, number) for number in range(self._lane_count)} - self._lanes:
                    self._lanes.add(lane)
                    self._pulling_since = min(self._pulling_since, time.monotonic())
                    self._traffic.trees[tree].done = False
                    self._start(self._pull, lane)
        self._store.changed.notify_all()

    def _choose_lanes(self) -> None:
        store, trees = self._store, self._traffic.trees
        received, on_wire = sum(each.received for each in trees), sum(each.on_wire for each in trees)
        store.link_rate = max(store.link_rate, on_wire / (time.monotonic() - self._pulling_since + SLACK_S))
        count = lane_count(self._chunk_bytes, received, on_wire, store.link_rate, store.spare_cores.count)
        earlier, self._lane_count = self._lane_count, 1 if any(self._damaged_frames) else count
        if self._lane_count > earlier and not self._scope.cancelled.is_set():
            self._advance()

    def _pull(self, lane: _Lane) -> None:
        (tree, source, _), patience_s, fruitless = lane, PATIENCE_S, 0
        while self._keeps_pulling(lane):
            before = self._traffic.trees[tree].received
            asked: deque[Place] = deque()
            try:
                with (
                    HandedOver(self._store.spare_cores) as handed_over,
                    self._pool.channel(source, patience_s, self._scope) as channel,
                ):
                    self._exchange(channel, lane, asked, handed_over)
            except OSError as error:
                self._release(tree, asked)
                self._damaged_frames[tree] += isinstance(error, BadFrame)
                fruitless = 1 if self._traffic.trees[tree].received > before else fruitless + 1
                if isinstance(error, TimeoutError):
                    patience_s = min(2 * patience_s, MOST_PATIENCE_S / 4)
                if fruitless > 2 or isinstance(error, TimeoutError):
                    self._on_unreachable(source)
                self._scope.cancelled.wait(min(0.01 * 4 ** min(fruitless - 1, 4), 1))
            except BaseException:
                self._release(tree, asked)  # other jobs may need them
                raise

    def _keeps_pulling(self, lane: _Lane) -> bool:
        with self._store.changed:
            if self._is_wanted(lane):
                return True
            self._lanes.remove(lane)
            is_last = not any((other.tree, other.source) == (lane.tree, lane.source) for other in self._lanes)
            self._traffic.trees[lane.tree].done = is_last and not self._lacking[lane.tree]
            return False

    def _is_wanted(self, lane: _Lane) -> bool:
        is_chosen = self._sources[lane.tree] == lane.source and lane.number < self._lane_count
        return is_chosen and bool(self._lacking[lane.tree]) and not self._scope.cancelled.is_set()

    def _most_asked_bytes(self, tree: int, window: RequestWindow) -> int:
        """A damaged frame ends its connection, and all that was asked for on it has to cross again."""
        if not (damaged := self._damaged_frames[tree]):
            return window.nbytes
        return min(window.nbytes, max(int(DAMAGE_SHARE * self._traffic.trees[tree].received / damaged), UNIT_BYTES))

    def _exchange(self, channel: Channel, lane: _Lane, asked: deque[Place], handed_over: HandedOver) -> None:
        window = RequestWindow(min(LEAST_ASKED * self._chunk_bytes, 2 * MOST_CHUNK_BYTES), channel.round_trips())
        tree, asked_bytes, is_starved = lane.tree, 0, True
        while asked or self._is_wanted(lane):
            most_bytes = self._most_asked_bytes(tree, window)
            # A starved source gets one request at a time, since each holds its chunks for STARVED_S.
            has_room = 3 * asked_bytes <= 2 * most_bytes and 3 * len(asked) <= 2 * MOST_ASKED
            if not asked or (has_room and not is_starved):
                with self._store.changed:
                    room_bytes = (most_bytes - asked_bytes) * self._is_wanted(lane)
                    frame_bytes = min(self._chunk_bytes, most_bytes)
                    batch = self._lacking[tree].claim(room_bytes, MOST_ASKED - len(asked), frame_bytes, most_bytes)
                    asked += batch
                if batch:
                    asked_bytes += plain_bytes(batch)
                    channel.send(PullChunks(self._job, batch, self._chunk_bytes))
                    window.round_trips = channel.round_trips()
            began = time.monotonic()
            if not asked:  # the lane to an earlier source, or another job, is bringing the rest
                with self._store.changed:
                    if self._is_wanted(lane):
                        self._store.changed.wait(STARVED_S)
            elif isinstance(reply := channel.receive(), Chunk):
                nbytes = self._read(channel, reply, tree, asked, handed_over)
                asked_bytes, is_starved = asked_bytes - nbytes, False
                window.arrived(nbytes, channel.body_bytes, time.monotonic())
                if not reply.waited:
                    continue
            elif isinstance(reply, Later):
                place = asked.popleft()
                asked_bytes, is_starved = asked_bytes - (place[2] - place[1]), True
                self._release(tree, deque([place]))
                if not asked:
                    time.sleep(0.001)  # lets another job claim them
            else:
                raise BadFrame(f"{type(reply).__name__} came in place of a chunk")
            self._traffic.trees[tree].starved_s += (time.monotonic() - began) / self._lane_count

    def _read(self, channel: Channel, reply: Chunk, tree: int, asked: deque[Place], handed_over: HandedOver) -> int:
        """The lane only decrypts, and is soon back at its socket."""
        places = answered(channel, reply, asked)
        if reply.sizes == [nbytes := plain_bytes(places)]:  # one plain chunk, which needs no copy
            number, start, stop = places[0]
            chunk = channel.read_body((segment := self.blocks[number].writable()).view[start:stop])
            asked.popleft()
            for block in self._arrived(tree, places, [segment], [chunk]):
                handed_over.run(block.key[1], self._store.check, block)
        else:
            came = read_chunks(channel, reply)
            for _ in places:
                asked.popleft()
            handed_over.run(nbytes, self._decode, tree, places, came)
        return nbytes

    def _decode(self, tree: int, places: list[Place], came: list[memoryview]) -> None:
        try:
            segments = [self.blocks[number].writable() for number, _, _ in places]
            outs = (segment.view[start:stop] for segment, (_, start, stop) in zip(segments, places, strict=True))
            decode(*zip(came, outs, strict=True))
        except BaseException:
            self._release(tree, deque(places))
            raise
        if complete := self._arrived(tree, places, segments, came):
            self._store.check(*complete)

    def _arrived(self, tree: int, places: list[Place], segments: list[Segment], came: list[memoryview]) -> list[Block]:
        """The blocks that are now due a check."""
        on_wire = sum(map(len, came))
        with self._store.changed:
            self._traffic.trees[tree].count(plain_bytes(places), on_wire)
            self._choose_lanes()
            if self._has_children[tree]:
                keys = zip(map(self._key, places), came, strict=True)
                encoded = {key: chunk if len(chunk) < key[2] - key[1] else None for key, chunk in keys}
                self._store.relayed.add(encoded, on_wire, self._chunk_bytes)
            return [
                self.blocks[number]
                for (number, start, stop), segment in zip(places, segments, strict=True)
                if self._store.arrived(self.blocks[number], start, stop, segment)
            ]

    def _release(self, tree: int, asked: deque[Place]) -> None:
        with self._store.changed:
            for place in asked:
                self._lacking[tree].release(place)
            if not self._scope.cancelled.is_set():
                self._advance()
            self._store.changed.notify_all()
