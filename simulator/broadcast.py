"""One job's inputs on one node, after `_engine/node/broadcast.py`. A block's chunks in one tree move as one."""

from collections import deque
from collections.abc import Callable

from treefold._engine.core import ranges
from treefold._engine.core.blocks import TREES, BlockKey, all_block_sizes, blocks_of, half, turns_in
from treefold._engine.core.messages import DRIVER, Peer, Sources
from treefold._engine.core.timings import MOST_PATIENCE_S, PATIENCE_S

from .clock import Steps
from .network import Route
from .node_state import NodeJob
from .values import Violation

STARVED_S = 0.1


def tree_bytes(block_bytes: int, tree: int) -> int:
    return len(half(block_bytes, tree))


class Block:
    def __init__(self, key: BlockKey) -> None:
        self.key = key
        self.missing = {tree for tree in TREES if tree_bytes(key[1], tree)}
        self.claimed: set[int] = set()


class Broadcast:
    def __init__(self, job: NodeJob, on_ready: Callable[[], None]) -> None:
        self._job, self._node, self._on_ready = job, job.node, on_ready
        self._block_count = len(all_block_sizes(job.admit.buffer_sizes))
        self.blocks: list[Block] = []
        self._lacking: tuple[deque[int], deque[int]] = (deque(), deque())
        self._sources: Sources = (None, None)
        self._pulling: set[tuple[int, Peer]] = set()
        self._turns: dict[int, int] = {}
        self._streamed = {n for blocks in blocks_of(job.admit.buffer_sizes, job.admit.streamed) for n in blocks}
        self.asked: set[int] = set()
        self._told: set[int] | None = None

    def add(self, blocks: list[Block]) -> None:
        for block in blocks:
            self._job.traffic.model_cached += block.key[1] - sum(tree_bytes(block.key[1], t) for t in block.missing)
            for tree in block.missing:
                self._lacking[tree].append(len(self.blocks))
            self.blocks.append(block)
        self._node.blocks_changed.notify()
        self._follow(self._turns)
        self.advance()

    def pull_from(self, sources: Sources, order: list[int]) -> None:
        self._sources = sources
        self._follow(turns_in(order))
        self.advance()

    def _follow(self, turns: dict[int, int]) -> None:
        if turns:
            self._turns = turns
            self._lacking = tuple(deque(sorted(each, key=lambda n: turns.get(n, 0))) for each in self._lacking)

    def _tell_of_streams(self) -> None:
        if self._told != self.asked and all(self._streamed.issuperset(each) for each in self._lacking):
            self._told = {*self.asked}
            self._node.post(self._streaming, ranges.union((n, n + 1) for n in self.asked))

    def _streaming(self, asked: ranges.Ranges) -> None:
        if self._node.jobs.get(self._job.id) is self._job:
            self._node.scheduler.streaming(self._job.id, asked, self._node.clock.now)

    def advance(self) -> None:
        for tree, (lacking, source) in enumerate(zip(self._lacking, self._sources, strict=True)):
            while lacking and tree not in self.blocks[lacking[0]].missing:
                lacking.popleft()
            self._job.traffic.trees[tree].done = not lacking
            if lacking and source and (tree, source) not in self._pulling:
                self._pulling.add((tree, source))
                self._job.scope.start(self._pull(tree, source))
        if len(self.blocks) == self._block_count and not any(self._lacking):
            self._on_ready()
        elif len(self.blocks) == self._block_count and self._streamed:
            self._tell_of_streams()

    def _pull(self, tree: int, source: Peer) -> Steps:
        traffic, patience_s, fruitless = self._job.traffic.trees[tree], PATIENCE_S, 0
        while self._is_wanted(tree, source):
            before = traffic.received
            try:
                route = yield from self._job.connect(source, patience_s)
                while self._is_wanted(tree, source):
                    yield from self._pull_next(route, tree, source)
            except OSError as error:
                fruitless = 1 if traffic.received > before else fruitless + 1
                if isinstance(error, TimeoutError):
                    patience_s = min(2 * patience_s, MOST_PATIENCE_S / 4)
                if fruitless > 2 or isinstance(error, TimeoutError):
                    self._job.broke(source, 0, unreachable=True)
                yield min(0.01 * 4 ** min(fruitless - 1, 4), 1)
        self._pulling.remove((tree, source))

    def _is_wanted(self, tree: int, source: Peer) -> bool:
        return bool(self._lacking[tree]) and self._sources[tree] == source

    def _pull_next(self, route: Route, tree: int, source: Peer) -> Steps:
        node, traffic, began = self._node, self._job.traffic.trees[tree], self._node.clock.now
        number = next((n for n in self._lacking[tree] if tree in self.blocks[n].missing - self.blocks[n].claimed), None)
        if number is None:  # another job, or an earlier source, is bringing the rest
            yield node.blocks_changed, STARVED_S
            traffic.starved_s += node.clock.now - began
            return
        block = self.blocks[number]
        block.claimed.add(tree)
        try:
            while not (has_it := self._has(route, source, number, tree)) and node.clock.now < began + STARVED_S:
                yield from route.wait(route.source.blocks_changed, STARVED_S)
            traffic.starved_s += node.clock.now - began
            if has_it:
                yield from route.carry(tree_bytes(block.key[1], tree))
        finally:
            block.claimed.remove(tree)
        if has_it and source.id == DRIVER:
            route.source.submissions.count_model(self._job.id, tree_bytes(block.key[1], tree))
        if has_it:
            self._arrived(block, tree)
        else:
            node.blocks_changed.notify()
            yield 0.001  # lets another job claim it

    def _has(self, route: Route, source: Peer, number: int, tree: int) -> bool:
        if source.id == DRIVER:
            route.source.serve(self._job.id)
            return True
        theirs = route.source.jobs.get(self._job.id)
        blocks = theirs.broadcast.blocks if theirs else []
        return number < len(blocks) and tree not in blocks[number].missing

    def _arrived(self, block: Block, tree: int) -> None:
        node, job, nbytes = self._node, self._job, tree_bytes(block.key[1], tree)
        block.missing.remove(tree)
        job.traffic.trees[tree].count(nbytes, nbytes)
        received = node.model_received[job.driver]
        received[job.id] += nbytes
        if received[job.id] > sum(job.admit.buffer_sizes):
            raise Violation(f"resend: {node.id} got {received[job.id]} bytes of {job.id}'s {job.admit.buffer_sizes}")
        node.blocks_changed.notify()
        for other in node.jobs.values():
            other.broadcast.advance()
        node.blocks_arrived()
