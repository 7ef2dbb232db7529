"""While streams travel, items are dealt a wave at a time, so that all nodes need the same part of them first.

Each wave leaves every node a further piece. So waves are only for items that read a part, and whose values are small.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import ceil, inf

from treefold._engine.core import ranges
from treefold._engine.core.blocks import all_block_sizes
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import Admit, Traffic
from treefold._engine.core.tree import Span, ceil_power_of_two, floor_power_of_two, length

LEAST_TRAVEL_S = 0.05  # a shorter broadcast would not pay for the pieces
MOST_WAVES = 16  # in the time that the streams take, or in the whole job if that is shorter
MANY_NODES = 400  # a wave on more costs the driver and the round about as long as it takes to map
LAST_WAVES = 4  # so few are dealt as waves to the end, since a node that got one too many would end that much later
SMALL_VALUE_SHARE = 1 / 64  # of the streams; even dense values are then cheap to send for each wave


@dataclass
class StreamUse:
    """What the items of a call have shown. The next call of the same code begins with it."""

    reads_most: bool | None = None
    is_dense: bool | None = None
    block_order: list[int] = field(default_factory=list)
    """That in which they asked for the blocks."""

    @property
    def is_known(self) -> bool:
        return self.reads_most is not None and self.is_dense is not None


class Waves:
    """Until it is known what the items read and return, only one node has any. All would be waiting for blocks."""

    def __init__(self, admit: Admit, use: StreamUse, *, is_allowed: bool) -> None:
        self._count, self._use, self._seen = admit.count, use, StreamUse()
        self._nbytes = sum(admit.buffer_sizes[number] for number in admit.streamed)
        self._sizes = all_block_sizes(admit.buffer_sizes) if admit.streamed else []
        self.are_over = not (is_allowed and admit.streamed)
        self._is_probing, self._is_a_sweep, self._stores = True, False, admit.stores
        self._asked: ranges.Ranges = []
        self._dealt_to: set[Member] = set()
        self._travel_s, self._cores = 0.0, 1.0

    @property
    def have_begun(self) -> bool:
        return len(self._dealt_to) > 1

    def heard(self, member: Member) -> None:
        if not (self._nbytes and (status := member.heard.status)):
            return
        if self._seen.reads_most is None and status.asked_blocks:
            self._use.reads_most = self._seen.reads_most = self._are_most(status.asked_blocks)
        if self._seen.is_dense is not None:
            return
        self._asked = ranges.union(self._asked, status.asked_blocks)
        if status.work.items:
            large = max(status.work.dense_bytes / 2, SMALL_VALUE_SHARE * self._nbytes)
            self._use.is_dense = self._seen.is_dense = status.work.partial_bytes > large
            self._is_a_sweep = 2 * status.work.partial_bytes < status.work.dense_bytes and not self._are_most(
                self._asked
            )

    def take_news_of_a_sweep(self) -> bool:
        """True once, if the first wave has read a part of the streams and written a part of the result."""
        is_news, self._is_a_sweep = self._is_a_sweep and not self.are_over, False
        return is_news and not self._stores  # or sections would bring the result to the caller

    def advance(self, live: list[Member], link_rate: float, undealt: Iterable[Span]) -> bool:
        """True if more may be dealt than before."""
        if self.are_over:
            return False
        self._travel_s, self._cores = self._nbytes / link_rate, sum(member.cores for member in live)
        was_probing, self._is_probing = self._is_probing, self._seen.is_dense is None and not self._use.is_known
        have_come = 2 * sum(member.cores for member in live if member.heard.has_inputs) > self._cores
        have_come &= not (self.have_begun and 0 < sum(map(length, undealt)) <= LAST_WAVES * self._cores)
        are_useless = self._use.reads_most or self._use.is_dense or self._travel_s < LEAST_TRAVEL_S or len(live) == 1
        self.are_over = have_come or are_useless or (self._is_probing and any(map(self._has_half, live)))
        return self.are_over or was_probing != self._is_probing

    def next_wave(self, takers: list[Member], dealt: int) -> list[tuple[Member, int]]:
        """Those of them that get items now, and the most for each."""
        if self._is_probing:
            takers = [] if self._dealt_to else takers[:1]
        self._dealt_to.update(takers)
        times_s = (member.heard.status.item_s for member in takers if member.heard.status and member.heard.work.items)
        item_s, in_all = max(times_s, default=0), self._count / self._cores
        each = min(self._travel_s / (item_s or inf), in_all) / MOST_WAVES
        if len(self._dealt_to) > MANY_NODES:
            each = max(each, min(dealt, self._count - dealt) / self._cores / 2)
        elif in_all * item_s > 2 * self._travel_s:  # the streams outrun the items, so the waves may double
            each = max(each, dealt / self._cores / 2)
        return [(member, ceil_power_of_two(ceil(member.cores)) * floor_power_of_two(2 * each)) for member in takers]

    def _are_most(self, blocks: ranges.Ranges) -> bool:
        return 3 * sum(sum(self._sizes[start:stop]) for start, stop in blocks) > 2 * self._nbytes

    def _has_half(self, member: Member) -> bool:
        traffic = member.heard.status.traffic if member.heard.status else Traffic()
        return 2 * (sum(self._sizes) - traffic.model_received - traffic.model_cached) < self._nbytes
