"""What one job's partials take of a node's memory, whether a further task fits its peak, and what may go to disk."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import chain, islice
from math import inf

from treefold._engine.core.messages import Work
from treefold._engine.core.node.apart import Apart
from treefold._engine.core.node.commands import ValueId
from treefold._engine.core.node.doubts import Doubts
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.pages import Pages
from treefold._engine.core.node.shelf import Shelf
from treefold._engine.core.node.sizing import SMALL_PARTIAL_BYTES, Sizing
from treefold._engine.core.node.steps import Partial, Step, WorkInProgress, side_bytes

DISK_RATE = 200e6  # bytes a second


@dataclass
class Peak:
    _count: int
    _slots: int
    _unfinished: WorkInProgress
    _shelf: Shelf
    _doubts: Doubts
    _pages: Pages
    _sizing: Sizing
    _work: Work
    _ledger: Ledger
    _apart: Apart

    def output_bytes(self, step: Step) -> int:
        if step.kind == "map":
            return 0 if step.opinion else self._sizing.mapped_bytes
        sizes = [operand.form.nbytes for operand in step.operands]
        if step.kind == "merge":
            return max(sizes)
        most = step.operands[0].form.dense_bytes + side_bytes(step.operands)
        if self._apart.concerns(step.operands[0].form) and 2 * sum(sizes) <= most:  # so it stays sparse
            return sum(sizes)
        return min(2 * sum(sizes), most) if not step.targets else 0

    def surplus_bytes(self, kind: str, spilling_bytes: int = 0) -> int:
        """What has to be merged, or go to disk, before a further task keeps the job within its peak.

        Maps leave room for a merge. As many partials may always wait as do in a serial fold.
        """
        each, merges = (
            self._sizing.partial_bytes,
            sum(step.kind == "merge" for step in self._unfinished.running.values()),
        )
        for_a_merge = 2 * each  # its result, and the copy of an operand that `op` writes to
        wanted = each + for_a_merge * (not (self._work.dense_bytes or merges)) if kind == "map" else for_a_merge
        room = self._sizing.most_stored_bytes() - wanted - merges * each - spilling_bytes
        if self._ledger.value_bytes + len(self._unfinished.running) * each <= room:
            return 0
        steps = self._unfinished.steps()
        operands = (step.operands for step in steps if not step.for_round)
        partials = chain(
            self._shelf.pieces.values(), self._doubts.partials, *self._unfinished.unpaired.values(), *operands
        )
        waiting = sum(min(self._ledger.in_memory(one.value), each) for one in partials)  # however one has grown
        surplus = waiting + sum(min(self.output_bytes(step), each) for step in self._unfinished.running.values()) - room
        return min(surplus, waiting + spilling_bytes - (self._count.bit_length() - (kind == "map")) * each)

    def most_pooled_bytes(self) -> float:
        """Memory is kept for reuse only as far as results in flight could fill it, and within the job's peak."""
        sizing = self._sizing
        if sizing.has_large_leaves():
            return sizing.most_in_flight_bytes() - self.addable_bytes()
        if sizing.mapped_bytes < SMALL_PARTIAL_BYTES:
            return inf
        copied_bytes = sizing.mapped_bytes * sum(step.kind == "merge" for step in self._unfinished.running.values())
        return max(sizing.most_stored_bytes() - self._ledger.value_bytes - copied_bytes, 0)

    def resting_values(self) -> list[ValueId]:
        """The partials and pages that no task or round is using."""
        waiting = [operand for step in self._unfinished.merges for operand in step.operands] + self._doubts.partials
        waiting += self._shelf.drivers_merge.operands
        in_use = {operand for step in self._unfinished.running.values() for operand in step.operands}
        pieces = self._movable_pieces()
        everything = (*pieces, *chain(*self._unfinished.unpaired.values()), *self._shelf.borrowed.values(), *waiting)
        pages = [] if self._unfinished.running else self._pages.arrived()
        return [partial.value for partial in everything if partial not in in_use] + pages

    def long_waiting_values(self, now: float) -> list[ValueId]:
        """The partials that lack a sibling or room to merge, and that have waited for as long as a disk would take."""
        groups = self._unfinished.unpaired.values()
        alone = chain.from_iterable(group for group in groups if len(group) == 1 or self._apart.keeps(group))
        waiting = sorted((*alone, *self._outside_the_round()), key=lambda each: each.made_at)
        waiting += self._unfinished.waiting_operands() + self._doubts.partials
        return [each.value for each in waiting if now - each.made_at > each.form.nbytes / DISK_RATE]

    @property
    def may_have_large_sums(self) -> bool:
        return self._apart.is_on(self._work.dense_bytes)

    def is_adding_sums(self) -> bool:
        steps = self._unfinished.running.values()
        return any(step.kind == "add" and self._apart.concerns(step.operands[0].form) for step in steps)

    def ahead_bytes(self) -> int:
        """What the maps and adds fill while a spill is under way."""
        return 2 * self._sizing.mapped_bytes * self._slots + self._apart.large_bytes

    def waiting_sums(self, *, also_growing: bool) -> list[ValueId]:
        """The large ones that no add is likely to need. The oldest come first."""
        unpaired = self._unfinished.unpaired.values()
        groups = (group for group in unpaired if self._apart.are_grown(group) or (also_growing and len(group) == 1))
        in_use = {operand.value for step in self._unfinished.running.values() for operand in step.operands}
        sums = sorted(chain(self._movable_pieces(), *groups), key=lambda each: each.made_at)
        return [each.value for each in sums if self._apart.is_worth_a_spill(each) and each.value not in in_use]

    def addable_bytes(self) -> int:
        """What adds could free now."""
        adds = (step.operands for step in self._unfinished.steps() if step.kind == "add")
        groups = (*(group for group in self._unfinished.unpaired.values() if not self._apart.keeps(group)), *adds)
        sizes = ([each.form.nbytes for each in group] for group in groups if len(group) > 1)
        return sum(sum(each) - max(each) for each in sizes)

    def must_wait_for_merges(self, nbytes: int) -> bool:
        room = self._sizing.most_in_flight_bytes() - nbytes
        return self._ledger.value_bytes > room and self._unfinished.is_merging() and self._in_flight_bytes() > room

    def _movable_pieces(self) -> Iterable[Partial]:
        """A striped round keeps its own in memory, even if they are copied to disk."""
        return self._outside_the_round() if self._shelf.is_in_striped_round else self._shelf.pieces.values()

    def _outside_the_round(self) -> list[Partial]:
        plan = self._shelf.round
        return [piece for span, piece in self._shelf.pieces.items() if not (plan and plan.concerns(span))]

    def _in_flight_bytes(self) -> int:
        """The running tasks' results, and what can be merged now, but no partial that waits for a slow item."""
        steps = self._unfinished.steps()
        sizes = [each.form.nbytes for step in steps if step.kind == "merge" for each in step.operands]
        sizes += map(self.output_bytes, self._unfinished.running.values())
        if not self._work.dense_bytes:  # Workers merge in pairs, so this many wait for a sibling even with even items.
            sizes += [each[0].form.nbytes for each in islice(self._unfinished.unpaired.values(), self._slots // 2)]
        # Values that grow as they are merged take their memory whether or not the maps wait.
        return self.addable_bytes() + sum(min(nbytes, self._sizing.mapped_bytes) for nbytes in sizes)
