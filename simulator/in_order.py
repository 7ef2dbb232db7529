"""The loop over an `imap`, after `_driver/yielder.py`, and the checks of what that promises."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Container, Iterable

from treefold._engine.core import ranges
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.in_order import CALLERS_BYTES
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import NodeId
from treefold._engine.core.tree import Span

from .network import Host
from .scenario import JobSpec
from .sections import Sections
from .values import Violation


class Loop(Sections):
    def __init__(self, spec: JobSpec, salt: int) -> None:
        super().__init__(spec, salt)
        self.taken, self._is_busy = 0, False
        self._held: dict[int, Span] = {}
        self.most_ahead = 0
        self._made: set[Span] = set()

    def begin(self, coordinator: Coordinator, driver: Host, on_saved: Callable[[], None]) -> None:
        self._coordinator, self._driver, self._on_taken = coordinator, driver, on_saved

    def deliver(self, span: Span, bits: set[int], bad_items: Container[int], now: float) -> None:
        super().deliver(span, bits, bad_items, now)
        self._held[span[0]] = span
        # Beyond the limit: the run that crossed it, the one that the loop needs and the next.
        if (len(self._held) - 3) * self._spec.stored_bytes > CALLERS_BYTES:
            raise Violation(f"unbounded: the caller holds {sorted(self._held.values())}")
        self._take_next()

    def _take_next(self) -> None:
        if not self._is_busy and (run := self._held.get(self.taken)):
            self._is_busy = True
            self._driver.after(sum(self._plan.body_s[slice(*run)]), self._took)

    def _took(self) -> None:
        self.most_ahead = max(self.most_ahead, self._coordinator.items_done() - self.taken)
        self._coordinator.in_order.taken = self.taken = self._held.pop(self.taken)[1]
        self._is_busy = False
        self._take_next()
        self._on_taken()

    def check_error(self) -> None:
        fatal = self._coordinator.attempts.fatal
        if fatal.failure.span[1] - 1 != self.taken:
            raise Violation(f"out of place: the error of {fatal.failure.span} comes after {self.taken} values")

    def check_within_a_goal(self, node: NodeId, span: Span) -> None:
        """A node that has not heard of a cut may cross an edge."""
        if not ranges.contains(self._coordinator.goals.scope, span):
            raise Violation(f"too far ahead: {node} makes {span}")
        self._made.add(span)

    def items_across_cuts(self) -> int:
        """Those of partials that no run holds whole. They had to be mapped again."""
        starts = sorted(start for start, _ in self.values)
        across = (span for span in self._made if bisect_right(starts, span[0]) < bisect_left(starts, span[1]))
        return ranges.size(ranges.union(across))

    def check_round(self, goal: Span, members: Iterable[Member]) -> None:
        self._added = [*self._coordinator.goals.open]
        super().check_round(goal, members)
