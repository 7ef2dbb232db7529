"""A begun item that writes files runs to its end, even if it is no longer wanted. It may be rewriting a whole one.

If it is cut short all the same, or its node is lost, it is mapped once more: before `imap` yields it, or else before
the job succeeds.
"""

from collections import Counter
from collections.abc import Callable
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.job.cuts import Cuts
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import TERMS, Cause
from treefold._engine.core.messages import DRIVER, Again, NodeId, Peer, RetryPlan
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import ABSENCE_S, BLOCKED_S, NO_NODES_S, OUTAGE_S, PATIENCE_S, RETRY_S, STOP_S
from treefold._engine.core.tree import Span
from treefold._errors import JobError


class Repeats:
    def __init__(self, roster: Roster, cuts: Cuts, retries: int, could_use: Callable[[NodeId], bool]) -> None:
        self._roster, self._cuts, self._retries, self._could_use = roster, cuts, retries, could_use
        self._awaited: list[Member] = []
        """Once the job needs no more items: the nodes that may still be at some."""
        self._mending: dict[Member, None] = {}
        """Those that have been ordered to map items again."""
        self._needs_items, self._is_called_off = True, False
        self._failures, self._delays = Counter[Member](), Counter[Member]()
        self._unable, self._hung = set[Member](), set[Member]()
        self._unstoppable: set[tuple[Member, int]] = set()
        self._retry_at, self._failing_since, self._why = 0.0, inf, ""
        self._fetched = -1, 0.0
        """While no node can map: the bytes of the inputs that nodes have received, and since when that is so."""
        self.is_put_off = False
        """A later job is to map the `unmended` items, since this one has lost its inputs."""
        self._outdated: list[Member] = []
        self.rebuilds_rewrite = False
        self.repairs = 0
        """Those that are writing the files of values that the job reads. It returns after them."""
        self.error: JobError | None = None

    @property
    def are_all_that_is_left(self) -> bool:
        return bool(self._mending) and not ranges.subtract(self._roster.goals.dealt, self._roster.done())

    def hold_up_the_end(self, now: float) -> bool:
        """For any thread."""
        return bool(self._may_run_on(now) or self.unmended() or self.repairs)

    def unmended(self) -> Ranges:
        """For any thread, and so it looks at the cuts twice: an item may be going either way."""
        return ranges.union(self._cuts.items(), *(each.to_map_again for each in [*self._mending]), self._cuts.items())

    def _may_run_on(self, now: float) -> list[Member]:
        members = [*self._roster.members.values()]
        return [each for each in members if (each.answers or now - each.heard.at < PATIENCE_S) and _may_map(each)]

    def mend_before_delivery(self, on_their_way: Ranges, allowances_s: tuple[float, float], now: float) -> Ranges:
        """Gives the undelivered items whose files are not to be read yet."""
        self._review(allowances_s, now)
        if cut := ranges.subtract(self._cuts.items(), ranges.union(self._roster.goals.delivered, on_their_way)):
            in_hand = ranges.union(*(each.may_be_mapping for each in self._roster.members.values() if each.answers))
            cut = ranges.intersect(cut, self._roster.done())
            self._map_again(ranges.subtract(cut, in_hand), now)
        return ranges.union(cut, self._under_way(), *(each.to_map_again for each in self._mending))

    def has_whole_files(self, run: Span) -> bool:
        """As its value reaches the caller of `imap`. Since that was sent, its node may have lost the items."""
        if not (written := self._cuts.written_among([run])):
            return True
        unsafe = ranges.union(self.unmended(), self._under_way(), ranges.subtract(written, self._roster.done()))
        return not ranges.intersect(written, unsafe)

    def _under_way(self) -> Ranges:
        """The finished, undelivered items that a node that answers may be mapping again, other than as a probe."""
        if not any(each.may_share_items for each in self._roster.members.values()):
            return []
        members = (each for each in self._roster.members.values() if each.answers)
        begun = ranges.union(
            *(ranges.subtract(each.may_have_begun, ranges.union(each.may_be_trying)) for each in members)
        )
        return begun and ranges.subtract(ranges.intersect(begun, self._roster.done()), self._roster.goals.delivered)

    def moved_from(self, member: Member) -> Ranges:
        """The items that it has to stop at once, since another node may be at them."""
        was_away = Cause.SILENT in member.past_causes or not self._needs_items
        begun = member.may_have_begun if was_away else member.heard.mapping
        if not (unwanted := ranges.subtract(begun, member.ordered.wanted)):
            return []
        if member in self._roster.unsettled:  # Even a finished file may be another attempt's, and it might add to that.
            return unwanted
        others = [each for each in self._roster.members.values() if each is not member]
        if self._needs_items:
            moved = ranges.subtract(unwanted, self._roster.done())
        else:
            moved = ranges.intersect(unwanted, ranges.union(*(each.ordered.again.items for each in others)))
        if was_away and self._needs_items:  # Two may both be repeating what a third has finished.
            repeated = ranges.union(*(each.repeating for each in others if each.answers))
            self._cuts.add(twice := ranges.subtract(ranges.intersect(member.repeating, repeated), moved))
            return ranges.union(moved, twice)
        return moved

    def settle_returns(self, awaits_an_offer: Callable[[Member], bool], now: float) -> None:
        """A node that was away gets a lease once it has been told which of its attempts still count."""
        roster = self._roster
        for member, serial in [*roster.unsettled.items()]:
            if self._is_lost(member, now) or (self._needs_items and awaits_an_offer(member)):
                continue
            told = ranges.union(*(orders.wanted for orders, _ in member.ordered.in_force))
            if member.ordered.serial < serial:
                roster.touched.add(member.id)
            elif member.heard.acknowledged >= serial and not ranges.intersect(member.repeating, told):
                del roster.unsettled[member]
                roster.touched.add(member.id)
                if going_on := ranges.intersect(member.heard.mapping, member.ordered.wanted):
                    others = (each.heard for each in roster.members.values() if each is not member)
                    begun = ranges.union(*(items for each in others for items in (each.mapping, each.done)))
                    self._cuts.add(ranges.intersect(going_on, begun))  # It goes on in a file that it did not begin.

    def void_reads_beside_a_repair(self, now: float) -> None:
        """A silent node reads its own values without asking, and may find their files half written. It drops all."""
        roster = self._roster
        for member in roster.members.values() if (self.repairs or self.rebuilds_rewrite) and roster.live else ():
            if Cause.SILENT in member.causes and Cause.OUTDATED not in member.causes:
                roster.mark(member, Cause.OUTDATED, now)
                roster.touched.add(member.id)
                self._outdated.append(member)
        for member in [*self._outdated] if not self.repairs else ():
            has_work = not (status := member.heard.status) or status.done or status.running
            if member.answers and roster.is_up_to_date(member) and not has_work:
                self._outdated.remove(member)
                roster.clear(member, Cause.OUTDATED, now)
                roster.touched.add(member.id)

    def wind_down(self, now: float, *, is_called_off: bool) -> None:
        """Nodes begin no more items."""
        self._awaited, self._needs_items, self._is_called_off = self._may_run_on(now), False, is_called_off
        self._cuts.close(is_called_off=is_called_off)
        for member in self._roster.members.values():
            member.take(member.ordered.wanted)
            member.ordered.retry_plan = RetryPlan(member.ordered.retry_plan.acknowledged)
            member.ordered.unattended, member.ordered.copies, member.ordered.round = [], [], None
            member.ordered.add = member.ordered.merge = None

    def have_ended(self, allowances_s: tuple[float, float], now: float) -> bool:
        for member in self._awaited:
            if self._is_lost(member, now):
                self._cuts.add(member.may_have_begun)
                self._roster.unsettle(member)
        self._note_unstoppable_workers()
        self._review(allowances_s, now)
        woken = (each for each in self._may_run_on(now) if each.heard.runs_a_map)
        awaited = dict.fromkeys((*self._awaited, *woken, *self._mending))
        self._awaited = [each for each in awaited if not self._is_lost(each, now) and self._is_at_work(each)]
        if self._awaited or self.error or self.is_put_off or not (items := self._cuts.items()):
            return not (self._awaited or (self.repairs and not self._is_called_off))
        self._map_again(items, now)
        return False

    def _note_unstoppable_workers(self) -> None:
        """Their nodes tell of a cut only once they have ended."""
        for member in self._roster.members.values():
            for task in member.heard.running:
                if task.is_map and task.stopping_s >= STOP_S and (member, task.task) not in self._unstoppable:
                    self._unstoppable.add((member, task.task))
                    if not any(ranges.touching([each], task.span) for each in member.may_be_trying):
                        self._cuts.add([task.span if task.item is None else (task.item, task.item + 1)])

    def _is_lost(self, member: Member, now: float) -> bool:
        if self._needs_items:
            return not member.answers
        patience_s = max(ABSENCE_S * self._cuts.are_possible, member.patience_s)
        return Cause.GONE in member.causes or now - member.quiet_since > patience_s

    def _is_at_work(self, member: Member) -> bool:
        """The node itself stops an item that hangs. A worker that it cannot stop is not waited for."""
        is_mapping = any(task.is_map and task.stopping_s < STOP_S for task in member.heard.running)
        return is_mapping or member in self._mending or not self._roster.is_up_to_date(member)

    def _review(self, allowances_s: tuple[float, float], now: float) -> None:
        """Takes each node's items back, once it has mapped them or will not."""
        for member in [*self._mending]:
            left = member.to_map_again
            if not left or self.is_put_off or self._is_lost(member, now) or self._gives_up(member, allowances_s, now):
                self._cuts.put_back(left)
                if self._is_lost(member, now):
                    self._roster.unsettle(member)
                self._order_again(member, [])

    def _gives_up(self, member: Member, allowances_s: tuple[float, float], now: float) -> bool:
        status, left, (idle_s, busy_s) = member.heard.status, member.to_map_again, allowances_s
        assert status
        outcome = status.work.again
        if outcome.serial != member.ordered.again.serial:
            return not _can_map(member)
        own = [it for it in status.running if it.is_map and not it.stopping_s and ranges.touching(left, it.span)]
        is_stuck = not status.running and status.quiet_s >= BLOCKED_S
        if any(it.idle_s >= idle_s or it.item_s >= busy_s for it in own) or (is_stuck and status.awaits_items):
            self._hung.add(member)  # It may be the node that is sick.
            if len(self._hung) > self._retries or self._is_called_off:
                self._fail(left)
        elif outcome.failure:
            self._failures[member] += 1
            self._unable.update([member] * outcome.is_final)
            self._retry_at, self._failing_since = now + RETRY_S, min(self._failing_since, now)
            self._why = f". Its last attempt {outcome.failure}"
        elif is_stuck and not self._delays[member]:  # Other jobs have its cores, and another node may be free.
            self._delays[member] += 1
        elif _can_map(member):
            return False
        return True

    def _map_again(self, items: Ranges, now: float) -> None:
        if not items or now < self._retry_at:
            return
        members = [each for each in self._roster.members.values() if each.heard.status]
        present = [each for each in members if not self._is_lost(each, now) and self._could_use(each.id)]
        may_be_an_outage = self._retries and not self._is_called_off and now < self._failing_since + OUTAGE_S
        untried = [it for it in present if may_be_an_outage or self._failures[it] <= self._retries]
        untried = [each for each in untried if each not in self._unable and each not in self._hung]
        if able := [*filter(_can_map, untried)]:
            self._fetched = -1, now
        elif not self._awaits_a_node(present, untried, now):
            self._fail(items)
        fewest = min(map(self._doubts, able), default=None)
        if not (able := [it for it in able if self._doubts(it) == fewest and it not in self._mending]):
            return
        most = -(-ranges.size(items) // len(able))
        shares = [(at, min(at + most, stop)) for start, stop in items for at in range(start, stop, most)]
        for at, member in enumerate(able[: len(shares)]):
            self._order_again(member, ranges.union(shares[at :: len(able)]))
        self._cuts.remove(items)
        self._roster.touched.update(each.id for each in members if each.may_have_begun)  # in case it wakes

    def _awaits_a_node(self, present: list[Member], untried: list[Member], now: float) -> bool:
        """One may answer again, be started again, or get the inputs. Nothing else sees to those in a finished job."""
        if self._is_called_off or (present and not untried):
            return False
        members = self._roster.members.values()
        if self._needs_items or (not present and any(each.causes.keys() <= {Cause.SILENT} for each in members)):
            return True
        received = sum(each.heard.status.traffic.model_received for each in members if each.heard.status)
        if received != self._fetched[0]:
            self._fetched = received, now
        lacking = [it for it in untried if it.heard.state == "admitted" and not it.heard.has_inputs]
        # One is enough, but its link may be broken. So while no byte arrives, ever more are asked.
        for member in lacking[: 1 << int((now - self._fetched[1]) / ABSENCE_S)]:
            if member.ordered.sources != (sources := (Peer(DRIVER), Peer(DRIVER))):
                member.ordered.sources = sources
                self._roster.touched.add(member.id)
        return now < self._fetched[1] + NO_NODES_S

    def _fail(self, items: Ranges) -> None:
        self.error = JobError(self._cuts.explain(items[0][0]) + self._why)

    def _doubts(self, member: Member) -> tuple[int, ...]:
        is_doubted = bool(member.causes) or member.is_doubted
        return self._failures[member], self._delays[member], is_doubted, self._cuts.has_any_on(member)

    def _order_again(self, member: Member, items: Ranges) -> None:
        member.ordered.again = Again(member.ordered.again.serial + 1, items)
        self._roster.touched.add(member.id)
        if items:
            self._mending[member] = None
        else:
            del self._mending[member]


def _may_map(member: Member) -> bool:
    heard, in_force = member.heard, [orders for orders, _ in member.ordered.in_force]
    if not (heard.status and (heard.may_map or heard.runs_a_map)) or Cause.GONE in member.causes:
        return False
    has_trials = any(orders.retry_plan.asked or orders.again.items for orders in in_force)
    known = in_force[0].wanted if in_force and in_force[0].serial <= heard.acknowledged else []
    has_new_items = any(ranges.subtract(orders.wanted, known) for orders in in_force)
    return heard.runs_a_map or bool(heard.status.unstarted) or has_trials or has_new_items


def _can_map(member: Member) -> bool:
    """Going by its status, since nothing judges a node once the job needs no more items."""
    status = member.heard.status
    if not (status and status.may_map) or status.is_leaving or any(it.stopping_s >= STOP_S for it in status.running):
        return False
    return all(cause is Cause.SILENT or TERMS[cause].recallable for cause in member.causes)
