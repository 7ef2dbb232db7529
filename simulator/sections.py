"""A job's sections as its caller adds and receives them, and the checks of what goals promise."""

from collections.abc import Callable, Container, Iterable

from treefold._engine.core import ranges
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.goals import Agenda, Goals
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import NodeId, Orders, Status
from treefold._engine.core.tree import Span, tile

from .network import Host
from .scenario import JobSpec
from .values import Violation, reference, tree


class Sections:
    def __init__(self, spec: JobSpec, salt: int) -> None:
        self._spec, self._salt, self._plan = spec, salt, spec.sections
        self._to_add = [span for span in self._plan.spans if span not in self._plan.done]
        self._added: list[Span] = []
        self.earlier_bad_items = {item for span in self._plan.done for item in range(*span) if item in spec.bad_items}
        self.values = {span: reference(salt, *span, self.earlier_bad_items) for span in self._plan.done}
        self.delivered_at: dict[Span, float] = {}
        self.rounds: list[Span] = []
        """The goal of each."""
        self._delivered = ranges.union(self._plan.done)
        self._told: dict[tuple[NodeId, int], ranges.Ranges] = {}
        """What had been delivered when a node was sent the orders with each serial."""
        self.overdue: ranges.Ranges = []
        """The items that the driver has asked back, since they held a section up."""

    @property
    def _open(self) -> list[Span]:
        return [span for span in self._added if span not in self.values]

    def agenda(self) -> Agenda:
        sound = (item for span in self._plan.done for item in range(*span) if item not in self.earlier_bad_items)
        return Agenda([*self._due_goals(0)], self._plan.done, next(sound, None))

    def begin(self, coordinator: Coordinator, driver: Host, on_saved: Callable[[], None]) -> None:
        pass

    def watch(self, coordinator: Coordinator) -> None:
        find = coordinator.sections.overdue

        def overdue(now: float) -> list[tuple[Member, ranges.Ranges]]:
            if found := [*find(now)]:
                self.overdue = ranges.union(self.overdue, *(items for _, items in found))
            return found

        coordinator.sections.overdue = overdue

    @property
    def is_complete(self) -> bool:
        return self._delivered == [(0, self._spec.count)]

    def is_for_the_driver(self, span: Span) -> bool:
        """Whether a node may have its value although it has been delivered."""
        return False

    def add_to(self, goals: Goals) -> None:
        for goal in self._due_goals(goals.needs_more):
            goals.add(goal)

    def _due_goals(self, least: int) -> list[Span]:
        count = max(self._plan.most_open - len(self._open), least)
        spans, self._to_add = self._to_add[:count], self._to_add[count:]
        self._added += spans
        return spans

    def deliver(self, span: Span, bits: set[int], bad_items: Container[int], now: float) -> None:
        if ranges.intersect([span], self._delivered):
            raise Violation(f"delivered twice: {span}")
        if bits != {reference(self._salt, *span, bad_items)}:
            raise Violation(f"wrong bits: section {span}")
        self.values[span], self.delivered_at[span] = bits.pop(), now
        self._delivered = ranges.union(self._delivered, [span])

    def root(self) -> int:
        return tree(self.values, (0, self._spec.count))

    def check_within_a_goal(self, node: NodeId, span: Span) -> None:
        if not any(start <= span[0] and span[1] <= stop for start, stop in self._added):
            raise Violation(f"across an edge: {node} makes {span}")

    def check_map(self, node: NodeId, orders: Orders, span: Span) -> None:
        """A probe's value is dropped, and an item that is known to be sound may be all that is left for it.

        So is that of an item which is mapped again for its file's sake.
        """
        is_a_probe = orders.retry_plan.probe and orders.retry_plan.probe.item == span
        if not (is_a_probe or ranges.contains(orders.again.items, span)):
            self.check_within_a_goal(node, span)
            if ranges.intersect([span], self._told[node, orders.serial]):
                raise Violation(f"mapped again: {node} begins {span}, which has been delivered")

    def check_round(self, goal: Span, members: Iterable[Member]) -> None:
        """One that begins again keeps its turn, for the sake of the bytes that have come."""
        pieces = [span for m in members if m.holds and m.heard.status for span, _ in m.heard.status.pieces]
        for start, stop in self._open[: self._open.index(goal)] if self.rounds[-1:] != [goal] else ():
            if tile((span for span in pieces if span[1] <= stop), stop, start):
                raise Violation(f"out of turn: {goal} goes before {(start, stop)}")
        self.rounds.append(goal)

    def ordered(self, node: NodeId, orders: Orders) -> None:
        self._told[node, orders.serial] = self._delivered

    def check_released(self, node: NodeId, status: Status, stored: Iterable[Span]) -> None:
        stored = (span for span in stored if not self.is_for_the_driver(span))
        if kept := ranges.intersect(ranges.union(stored), self._told.get((node, status.serial), [])):
            raise Violation(f"not released: {node} keeps {kept}")

    def check_told(self, node: NodeId, serial: int, status: Status) -> None:
        """`serial` is that of its last orders, after a decision that followed the status."""
        untold = ranges.subtract(self._delivered, self._told.get((node, serial), []))
        if kept := ranges.intersect(status.done, untold):
            raise Violation(f"not released: {node} has not been told to drop {kept}")
