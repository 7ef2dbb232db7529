"""When each node is likely to finish, going by what it has reported."""

from collections.abc import Iterator
from math import inf
from statistics import median

from treefold._engine.core import ranges
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.layout import Load, count_pieces
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import Admit, Status
from treefold._engine.core.summary import weights
from treefold._engine.core.tree import length

PIECE_S = 0.004  # what a further piece adds to a round beside its bytes
ALIKE = 0.05  # a smaller difference in two nodes' paces is likelier an error of the hint
LEAST_UNIT_S = 1e-9


class Outlook:
    def __init__(self, admit: Admit, costs: Costs, trusted_s: float = inf) -> None:
        """No running task is thought to go on for longer than `trusted_s`, or than it has run if that is longer."""
        self._trusted_s, self._sampled = trusted_s, admit.sampled_tasks
        self._status_s = max(admit.status_s, admit.beat_s)
        self._costs, self._model_bytes, self._beat_s = costs, sum(admit.buffer_sizes), admit.beat_s

    def loads(self, members: list[Member], now: float) -> Iterator[Load]:
        """They are final only once all have been drawn."""
        usual_unit_s, loads = self.usual_unit_s(members), []
        # A hint's mean may be that of a few items that were wrongly said to be long.
        longest_s = max((m.heard.work.longest_item_s for m in members), default=0.0) if self._costs.is_known else 0.0
        for member in members:
            loads.append(self._load(member, usual_unit_s, longest_s or inf, now))
            yield loads[-1]
        # Relays finish together, whatever their depths in the trees make of their first chunks.
        relays = [load for m, load in zip(members, loads, strict=True) if m.role == "relay" and not m.heard.may_map]
        free_in_s = median(load.free_in_s for load in relays) if relays else 0.0
        for load in relays:
            load.free_in_s = free_in_s
        # Items that have waited for a core on one shared node would wait as long on another.
        queued = [
            load
            for m, load in zip(members, loads, strict=True)
            if load.doubt_s and m.heard.may_map and not m.heard.running
        ]
        wait_s = max((load.free_in_s for load in queued), default=0.0)
        for load in queued:
            load.free_in_s = wait_s

    def usual_unit_s(self, members: list[Member]) -> float:
        """Before any item has finished, this says only how long ago the first began."""
        if self._costs.are_seconds:
            return 1.0
        if known := [member.pace.unit_s for member in members if member.pace.mapped_s]:
            return median(known)
        return (
            max([1e-3, *(member.heard.status.item_s for member in members if member.heard.status)]) / self._costs.mean
        )

    def _load(self, member: Member, usual_unit_s: float, longest_item_s: float, now: float) -> Load:
        status, costs = member.heard.status, self._costs
        unit_s = max(member.pace.unit_s or usual_unit_s, LEAST_UNIT_S)
        if costs.is_known and abs(unit_s - usual_unit_s) < ALIKE * usual_unit_s:
            unit_s = usual_unit_s
        if costs.is_known:  # the hint may be far too low for the items that it has come to
            unit_s = max(unit_s, member.latest_pace.unit_s / 2)
        if status and not costs.is_known:  # the mean over many items is slow to show that they have grown costly
            unit_s = max(unit_s, status.item_s / 2 if member.pace.unit_s else status.item_s)
        if costs.are_seconds:
            unit_s = 1.0
        load = Load(member.id, member.cores, unit_s, member.unstarted, reliefs=member.reliefs, rack=member.rack)
        load.items, load.cost = ranges.size(member.unstarted), costs.total(member.unstarted)
        load.unsent = (
            ranges.subtract(member.ordered.wanted, member.ordered.offered)
            if member.ordered.offered
            else member.ordered.wanted
        )
        load.pieces = count_pieces(load.unsent, costs.count)
        if load.slots < member.slots:  # when its turns come depends on other jobs' tasks
            load.doubt_s = min(unit_s * costs.mean, longest_item_s) / min(load.slots, 1)
        load.can_take = member.heard.may_map and now >= member.steals_from and not member.is_doubted
        # Until it has finished a task, there is no telling when a node whose workers are all busy will be free.
        load.can_take &= member.has_free_slot or member.heard.longest_task_s > 0
        if status is None or not status.may_map:
            load.free_in_s = self._fetching_s(status, now - member.joined_at)
        elif status.running:
            self._note_running(load, status, min(now - member.heard.status_at, self._status_s))
        else:
            load.free_in_s = max(status.quiet_s - self._beat_s, 0.0)  # a worker takes a moment to start
        return load

    def _note_running(self, load: Load, status: Status, since_s: float) -> None:
        """`since_s` is the age of the report."""
        costs, trusted_s, tasks = self._costs, self._trusted_s, len(status.running) + status.unlisted_tasks
        sums, is_hinted, left = costs.sums, costs.is_known and not costs.are_seconds, [0.0] * (int(load.slots) - tasks)
        for task, weight in zip(status.running, weights(status, self._sampled), strict=True):
            (start, stop), age_s = task.span, task.age_s
            expected_s = (sums[stop] - sums[start]) * load.unit_s - age_s if task.is_map else 0.0
            if expected_s > trusted_s:
                expected_s = min(expected_s, max(age_s, trusted_s))
            if is_hinted and start + 1 == stop:
                load.longest_s = max(load.longest_s, expected_s - since_s)
            # A task that has outrun its estimate is likely to go on for a while yet.
            left_s = (expected_s if expected_s > age_s / 4 else age_s / 4) - since_s
            left += [left_s if left_s > 0 or load.unstarted else 0.0] * weight
        load.free_in_s = sum(left) / max(load.slots, tasks)
        load.slots_free_in_s = sorted(left) if len(left) == load.slots else []

    def _fetching_s(self, status: Status | None, waited_s: float) -> float:
        if not (status and (received := status.traffic.model_received)):
            return waited_s
        return waited_s * (self._model_bytes - received - status.traffic.model_cached) / received


def piece_s(members: list[Member], link_rate: float) -> float:
    """What it takes to send one more piece. It will be a short one, and a short span's Windows cover less."""
    shortest = [
        member.heard.pieces[min(member.heard.pieces, key=length)].nbytes for member in members if member.heard.pieces
    ]
    nbytes = median(shortest) if shortest else max(member.heard.work.partial_bytes for member in members)
    return PIECE_S + nbytes / link_rate
