"""Which of its items a node maps next, and what it leaves alone because an attempt has failed."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from math import inf
from operator import itemgetter

from treefold._engine.core import ranges
from treefold._engine.core.messages import FailedAttempt, Orders, RetryPlan
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, children, first_span, length, parent

MOST_UNACKNOWLEDGED = 8  # failures, beyond which a node that fails quickly waits for its driver


class Backlog:
    def __init__(self, count: int) -> None:
        self._count = count
        self.wanted: Ranges = []
        self.goals: list[Span] = [(0, count)]
        self.delivered: Ranges = []
        self.piece_items = 0
        self.retry_plan = RetryPlan()
        self.unstarted: Ranges = []
        self.queue: Ranges = []
        """What may start now, in order."""
        self.failed: list[FailedAttempt] = []
        self.failed_merges: set[Span] = set()
        self.changes = 0
        """How often something has happened that the driver may be waiting to hear."""
        self.is_closed = False
        """The node is leaving, so nothing more starts."""
        self.unattended: Ranges = []
        """The wanted items that no orders have asked for."""
        self._attended_at = -inf
        """When the driver came back, or inf while it is away."""
        self._ordered: Ranges = []
        self._share: Ranges = []
        self._offered: Ranges = []
        self._order: list[Span] = []
        self._interrupted: set[Span] = set()

    def obey(self, orders: Orders) -> None:
        self.changes += bool(ranges.subtract(self.wanted, orders.wanted) or orders.offered or orders.retry_plan.held)
        self.changes += bool(self._share and not orders.unattended)
        self._ordered, self._offered, self.retry_plan = orders.wanted, orders.offered, orders.retry_plan
        self._share = orders.unattended
        self._also_want(
            ranges.subtract(self.unattended, orders.delivered) if orders.heard_clock < self._attended_at else []
        )
        self._order, self.delivered = orders.order, orders.delivered
        self.piece_items = orders.piece_items
        self.goals = [(0, self._count)] if orders.goals is None else orders.goals
        self.failed = [attempt for attempt in self.failed if attempt.serial > self.retry_plan.acknowledged]

    def note_absence(self) -> bool:
        """The driver is silent. True if that changes what is wanted."""
        if is_news := bool(self._share) and self._attended_at < inf:
            self._attended_at, self._order = inf, [*self._order, *self._ordered]
            self._also_want(ranges.union(self.unattended, self._share))
        return is_news

    @property
    def is_unattended(self) -> bool:
        return self._attended_at == inf

    def note_return(self, begun: Ranges, now: float) -> None:
        self._attended_at, self.changes = now, self.changes + 1
        self._also_want(ranges.intersect(self.unattended, begun))

    def _also_want(self, items: Ranges) -> None:
        self.unattended, self.wanted = items, ranges.union(self._ordered, items) if items else self._ordered

    def interrupted(self, span: Span | None, failure: FailedAttempt | None) -> None:
        """A map of `span` is never done in one go again, which narrows the cause to one item or one merge."""
        self.changes += 1
        if span and length(span) > 1:
            self._interrupted.add(span)
        if failure:
            self.failed.append(failure)
            self.failed_merges.update([failure.span] * (failure.work == "merge"))

    def refill(self, begun: Ranges, probe: Span | None, asked: Iterable[Span] = (), *, is_held: bool = False) -> None:
        """`asked` are other nodes' maps that await its opinion. While it `is_held`, it begins none of its own."""
        if self.is_closed:
            self.unstarted, self.queue = [], []
            return
        parked = (attempt.span for attempt in self.failed if attempt.work != "merge")
        self.unstarted = ranges.subtract(self.wanted, ranges.union(begun, parked))
        free = ranges.subtract(self.unstarted, self._offered)
        retried = ranges.intersect(ranges.union(self.retry_plan.retried), free)
        self.queue = retried + ([] if self.retry_plan.only_retried else self._in_order(ranges.subtract(free, retried)))
        if is_held or len(self.failed) >= MOST_UNACKNOWLEDGED:
            self.queue = []
        if probe and not (self.failed or self.queue):
            self.queue.append(probe)
        self.queue[:0] = asked

    def put_first(self, items: Ranges) -> None:
        if not self.is_closed:
            self.queue = items + ranges.subtract(self.queue, items)

    def promote(self, items: Span) -> None:
        """They lie within one range of the queue."""
        at = next(at for at, (start, stop) in enumerate(self.queue) if start <= items[0] < stop)
        self.queue = [
            items,
            *self.queue[:at],
            *ranges.subtract(self.queue[at : at + 1], [items]),
            *self.queue[at + 1 :],
        ]

    def next_span(self, most_items: int) -> Span:
        start, stop = self.queue[0]
        for _, edge in ranges.touching(self.goals, (start, start + 1)):
            stop = min(stop, edge)
        span = first_span(start, stop, self._count, 1 if (start, start + 1) in self.retry_plan.retried else most_items)
        while any(span[0] <= start and stop <= span[1] for start, stop in self._interrupted):
            span = children(span)[0]
        return span

    def begin(self, span: Span) -> None:
        self._interrupted = {other for other in self._interrupted if not other[0] <= span[0] < other[1]}
        self.unstarted = ranges.subtract(self.unstarted, [span])
        self.queue = ranges.subtract(self.queue[:1], [span]) + self.queue[1:]

    def parent(self, span: Span) -> Span | None:
        """Nothing is merged above a goal."""
        above = parent(span, self._count)
        return None if above is None or self.is_cut(above) else above

    def is_cut(self, span: Span) -> bool:
        """Whether it reaches across the edge of a goal."""
        return any(span[0] < start or stop < span[1] for start, stop in ranges.touching(self.goals, span))

    def holds_back(self, merge: Span) -> bool:
        return merge in self.retry_plan.held or any(attempt.span == merge for attempt in self.failed)

    def _in_order(self, items: Ranges) -> Ranges:
        """A span that the order names twice goes at its first place."""
        ordered: Ranges = []
        for span in self._order:
            first = bisect_right(items, span[0], key=itemgetter(1))
            near = slice(first, bisect_left(items, span[1], first, key=itemgetter(0)))
            ordered += ranges.intersect(items[near], [span])
            items[near] = ranges.subtract(items[near], [span])
        return ordered + items
