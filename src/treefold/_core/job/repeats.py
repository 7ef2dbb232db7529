"""A begun item runs to its end, even if it is no longer wanted. It may be rewriting what its first attempt wrote.

If its node dies meanwhile, the item is mapped once more before the job succeeds.
"""

from .. import ranges
from ..messages import DRIVER, NodeId, RetryPlan
from ..ranges import Ranges
from ..timings import ABSENCE_S, NO_NODES_S, PATIENCE_S, STOP_S
from .member import Member
from .roster import Roster
from .standing import Cause


class Repeats:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.awaited: list[Member] = []
        """Once the job needs no more items: the nodes that may still be at some."""
        self._cuts: set[tuple[NodeId, int]] = set()
        self._unable: set[Member] = set()
        self.loss = ""
        """Why the job must fail, once all repeats have ended."""

    def hold_up_the_end(self, now: float) -> bool:
        """For any thread."""
        return bool(self._may_run_on(now) or self._cut_short())

    def _may_run_on(self, now: float) -> list[Member]:
        members = [*self._roster.members.values()]
        return [each for each in members if (each.answers or now - each.heard.at < PATIENCE_S) and _may_map(each)]

    def wind_down(self, now: float) -> None:
        """Nodes begin no more items."""
        self.awaited = self._may_run_on(now)
        for member in self._roster.members.values():
            member.take(member.ordered.wanted)
            member.ordered.retry_plan = RetryPlan(member.ordered.retry_plan.acknowledged)
            member.ordered.unattended, member.ordered.copies, member.ordered.round = [], [], None
            member.ordered.add = member.ordered.merge = None

    def have_ended(self, now: float) -> bool:
        self.awaited = [each for each in self.awaited if _is_still_at_work(each, now)]
        if not self.awaited and (items := self._cut_short()):
            self._map_again(items)
        return not self.awaited

    def _cut_short(self) -> Ranges:
        """The items whose last attempt may be one that died with its node."""
        members, cut = dict(self._roster.members), list[Ranges]()
        for lost in (each for each in members.values() if each.in_common and Cause.GONE in each.causes):
            for node, items in lost.in_common.items():
                if node == DRIVER or members[node].answers or members[node].heard.at > lost.heard.at:
                    cut.append(items)
        mended = (each.heard.work.mapped_again for each in members.values())
        return ranges.subtract(ranges.union(*cut), ranges.union(*mended)) if cut else []

    def _map_again(self, items: Ranges) -> None:
        for member in filter(_owes_items, self._roster.members.values()):
            self._unable.add(member)
            self._order_again(member, [])
        able = [each for each in self._roster.live if each.heard.may_map and each not in self._unable]
        able = [each for each in able if each.heard.has_inputs] or able
        if not able:
            self.loss = (
                f"a node was lost while it may have been repeating item {items[0][0]}, and no other could map that "
                "once more. A file that it writes may be incomplete, so run the call again"
            )
            return
        most = -(-ranges.size(items) // len(able))
        shares = [(at, min(at + most, stop)) for start, stop in items for at in range(start, stop, most)]
        self.awaited = able[: len(shares)]
        for at, member in enumerate(self.awaited):
            self._order_again(member, ranges.union(shares[at :: len(able)]))

    def _order_again(self, member: Member, items: Ranges) -> None:
        failed = [each.serial for each in member.heard.status.failed] if member.heard.status else []
        member.ordered.retry_plan = RetryPlan(max([member.ordered.retry_plan.acknowledged, *failed]), again=items)
        self._roster.touched.add(member.id)

    def loss_on(self, member: Member) -> str:
        """An item that does not count yet is mapped again only after the attempt that was cut, which mends its file."""
        for item, path in member.heard.status.cut_files if member.heard.status else ():
            is_news = (member.id, item) not in self._cuts
            self._cuts.add((member.id, item))
            if is_news and (self.awaited or ranges.contains(self._roster.done(), (item, item + 1))):
                return (
                    f"a repeat of item {item} hung on node {member.address} while it was writing {path}, and was "
                    "stopped. That file may be incomplete, so run the call again"
                )
        return ""


def _may_map(member: Member) -> bool:
    heard, in_force = member.heard, [orders for orders, _ in member.ordered.in_force]
    if not (heard.status and heard.may_map) or Cause.GONE in member.causes:
        return False
    has_trials = any(orders.retry_plan.probe or orders.retry_plan.asked for orders in in_force)
    known = in_force[0].wanted if in_force and in_force[0].serial <= heard.acknowledged else []
    has_new_items = any(ranges.subtract(orders.wanted, known) for orders in in_force)
    return heard.runs_a_map or bool(heard.status.unstarted) or has_trials or has_new_items


def _is_still_at_work(member: Member, now: float) -> bool:
    """The node itself stops an item that hangs. A worker that it cannot stop is not waited for."""
    if Cause.GONE in member.causes or now - member.quiet_since > max(ABSENCE_S, member.patience_s):
        return False
    is_mapping = any(task.is_map and task.stopping_s < STOP_S for task in member.heard.running)
    return is_mapping or member.heard.acknowledged < member.ordered.serial or _will_map_again(member)


def _owes_items(member: Member) -> bool:
    return bool(ranges.subtract(member.ordered.retry_plan.again, member.heard.work.mapped_again))


def _will_map_again(member: Member) -> bool:
    if not (_owes_items(member) and (status := member.heard.status)):
        return False
    idle_s, busy_s = member.ordered.in_force[-1][0].allowances_s
    is_stuck = any(
        task.stopping_s >= STOP_S or task.idle_s >= idle_s or task.item_s >= busy_s for task in status.running
    )
    is_stuck |= status.awaits_items and not status.running and status.quiet_s >= NO_NODES_S
    return status.may_map and not (status.failed or status.failure or status.is_leaving or is_stuck)
