"""A begun item runs to its end, even if it is no longer wanted. It may be rewriting what its first attempt wrote."""

from .. import ranges
from ..messages import NodeId, RetryPlan
from ..timings import ABSENCE_S, PATIENCE_S, STOP_S
from .member import Member
from .roster import Roster
from .standing import Cause


class Repeats:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.awaited: list[Member] = []
        """Once the job needs no more items: the nodes that may still be at some."""
        self._cuts: set[tuple[NodeId, int]] = set()

    def may_run_on(self, now: float) -> list[Member]:
        """For any thread."""
        members = [*self._roster.members.values()]
        return [each for each in members if (each.answers or now - each.heard.at < PATIENCE_S) and _may_map(each)]

    def wind_down(self, now: float) -> None:
        """Nodes begin no more items."""
        self.awaited = self.may_run_on(now)
        for member in self._roster.members.values():
            member.take(member.ordered.wanted)
            member.ordered.retry_plan = RetryPlan(member.ordered.retry_plan.acknowledged)
            member.ordered.unattended, member.ordered.copies, member.ordered.round = [], [], None
            member.ordered.add = member.ordered.merge = None

    def have_ended(self, now: float) -> bool:
        self.awaited = [each for each in self.awaited if _is_still_at_work(each, now)]
        return not self.awaited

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
    return is_mapping or member.heard.acknowledged < member.ordered.serial
