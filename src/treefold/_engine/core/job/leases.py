"""What a node has been asked to map, and has not begun, is a lease. When that expires, other nodes are asked first.

It runs on the driver's clock, since a node's own starts again whenever its queue empties.
"""

from dataclasses import dataclass

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.timings import BLOCKED_S, DRIVER_PAUSE_S


@dataclass
class Lease:
    expiries: int = 0
    """Since the node last began anything. Each doubles the next lease, or busy nodes might pass work on for ever."""
    has_expired: bool = False
    """In this decision."""
    _waited_s: float = 0.0
    _reviewed_at: float = 0.0
    _seen: tuple[float, int] = (0.0, 0)

    def review(self, member: Member, failures: int, now: float) -> None:
        earlier, self._seen = self._seen, (member.heard.work.busy_s, failures)
        if member.heard.runs_a_map or earlier != self._seen:
            self._waited_s, self.expiries = 0.0, 0
        elif member.live and _owes_a_start(member):
            self._waited_s += min(now - self._reviewed_at, DRIVER_PAUSE_S)
        self._reviewed_at, self.has_expired = now, self._waited_s > BLOCKED_S * 2**self.expiries
        if self.has_expired:
            self._waited_s, self.expiries = 0.0, self.expiries + 1


def _owes_a_start(member: Member) -> bool:
    """A retry that has raised stays in the plan while its stand-in is held back."""
    plan, status = member.ordered.retry_plan, member.heard.status
    held = ranges.union(doubt.items.span for doubt in status.doubts) if status and plan.retried else []
    has_a_retry = not all(ranges.contains(held, span) for span in plan.retried)
    return bool(plan.probe or plan.asked or has_a_retry or (member.unstarted and not plan.only_retried))
