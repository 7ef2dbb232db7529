"""The chunks that one job still needs from one tree, in the order in which to ask for them.

Jobs that need the same block claim its units, so each is fetched once. The store's lock must be held throughout.
"""

import heapq
from collections.abc import Sequence

from treefold._engine.core.blocks import MOST_CHUNK_BYTES, UNIT_BYTES, Place, turns_in
from treefold._engine.core.messages import TreeTraffic
from treefold._engine.node.block_store import Block, units

_HURRIED, _IN_TURN = 0, 1


class Lacking:
    def __init__(self, blocks: list[Block], traffic: TreeTraffic) -> None:
        self._blocks, self._traffic = blocks, traffic
        self._heap: list[tuple[tuple[int, int], Place]] = []
        self._turns: dict[int, int] = {}
        self._hurried: set[Place] = set()

    def __len__(self) -> int:
        return len(self._heap)

    def follow(self, order: Sequence[int]) -> None:
        """Of the streams' blocks."""
        if (turns := turns_in(order)) != self._turns:
            self._turns = turns
            self._heap = sorted(self._entry(urgency, place) for (urgency, _), place in self._heap)

    def add(self, place: Place) -> None:
        if self._blocks[place[0]].missing & units(*place[1:]):
            heapq.heappush(self._heap, self._entry(_IN_TURN, place))

    def hurry(self, place: Place) -> None:
        """A child that lacks only an edit should not wait for a relay that lacks the whole model."""
        block = self._blocks[place[0]]
        if self._heap and block.missing & ~block.claimed & units(*place[1:]) and place not in self._hurried:
            self._hurried.add(place)
            heapq.heappush(self._heap, self._entry(_HURRIED, place))

    def claim(self, nbytes: int, most: int, frame_bytes: int = 0, longest: int = MOST_CHUNK_BYTES) -> list[Place]:
        """The next chunks that nobody has asked for, until they make up `nbytes` in full frames or number `most`."""
        batch: list[Place] = []
        taken_by_others, room = [], 0
        while self._heap and len(batch) < most:
            rank, place = entry = self._heap[0]
            number, start, stop = place
            if stop - start > room and nbytes <= 0:
                break
            heapq.heappop(self._heap)
            block, wanted = self._blocks[number], units(start, stop)
            if (free := block.missing & ~block.claimed & wanted) == wanted and stop - start <= longest:
                block.claimed |= wanted
                batch.append(place)
                nbytes -= stop - start
                room = (room if stop - start <= room else frame_bytes) - (stop - start)
            elif free:  # a job with smaller chunks has fetched a part, or it is too long
                middle = start + wanted.bit_count() // 2 * UNIT_BYTES
                heapq.heappush(self._heap, (rank, (number, start, middle)))
                heapq.heappush(self._heap, (rank, (number, middle, stop)))
            elif block.missing & wanted:
                taken_by_others.append(entry)
            elif place not in self._hurried:
                self._traffic.borrowed += stop - start
        for entry in taken_by_others:
            heapq.heappush(self._heap, entry)
        return batch

    def release(self, place: Place) -> None:
        self._blocks[place[0]].claimed &= ~units(*place[1:])
        heapq.heappush(self._heap, self._entry(_HURRIED if place in self._hurried else _IN_TURN, place))

    def _entry(self, urgency: int, place: Place) -> tuple[tuple[int, int], Place]:
        return (urgency, self._turns.get(place[0], 0)), place
