"""How fast a job loses nodes: how long finished work may stay on one of them, and whether the job can still advance."""

from math import inf, sqrt

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import LEAST_AT_RISK_S, MOST_AT_RISK_S, NO_PROGRESS_S
from treefold._errors import NoProgress

LOOK_S = 1.0
LEAST_TRANSFERS = 5  # of the result; so no link spends over a fifth of its time on keeping work safe
MOST_GENERATIONS = 5
_LOSSES = {Cause.SILENT, Cause.GONE, Cause.LEAVING, Cause.LEFT}


class Losses:
    def __init__(self, roster: Roster, now: float) -> None:
        self._roster, self._look_at = roster, now
        self._lost_at: dict[Member, float] = {}
        """The nodes that had the job, and have gone or been given notice. One that comes back no longer counts."""
        self.life_s = inf
        """How long a node lasts, going by those."""
        self._most_items = self._most_delivered = self._most_bytes = 0
        self._advanced_at = now
        self.error: NoProgress | None = None

    def check(self, root_bytes: int, now: float) -> None:
        """`root_bytes` are those that the current round has brought to the driver."""
        if now < self._look_at:
            return
        self._look_at = now + LOOK_S
        members = [member for member in self._roster.members.values() if _has_had_the_job(member)]
        self._lost_at = {m: self._lost_at.get(m, now) for m in members if not _LOSSES.isdisjoint(m.causes)}
        if not self._lost_at:
            self.life_s, self._advanced_at = inf, now
            return
        self.life_s = sum(self._lost_at.get(m, now) - m.joined_at for m in members) / len(self._lost_at)
        items, delivered = ranges.size(self._roster.done()), ranges.size(self._roster.goals.delivered)
        if delivered != self._most_delivered:
            self._most_items = self._most_bytes = 0
        if items > self._most_items or root_bytes > self._most_bytes:
            self._advanced_at, self._most_delivered = now, delivered
            self._most_items, self._most_bytes = max(items, self._most_items), max(root_bytes, self._most_bytes)
        elif now - self._advanced_at >= NO_PROGRESS_S and self._is_outrun(members, now):
            lost = sum(at > self._advanced_at for at in self._lost_at.values())
            self.error = NoProgress(
                f"nodes are lost faster than the job advances: it has stayed at or below {self._most_items} of"
                f" {self._roster.goals.count} items for {now - self._advanced_at:.0f} s, while {lost} nodes came and"
                f" went. A node lasts about {self.life_s:.0f} s, in which it has to fetch the inputs, map an item and"
                " pass its result on. Add a node that lasts, or make the items shorter"
            )

    @property
    def recur(self) -> bool:
        """Nodes that go together, as a rack does, show nothing of how long the others will last."""
        times = [member.heard.at if Cause.SILENT in member.causes else at for member, at in self._lost_at.items()]
        return bool(times) and max(times) - min(times) > 2 * LOOK_S

    @property
    def have_all_had_notice(self) -> bool:
        return all(Cause.LEAVING in member.causes for member in self._lost_at)

    @property
    def lost_items(self) -> Ranges:
        """Those that went with their nodes, and have yet to be mapped again."""
        return ranges.subtract(ranges.union(*(member.heard.done for member in self._lost_at)), self._roster.done())

    def period_s(self, transfer_s: float) -> float:
        """How often work should be made safe. Within limits, that costs about as much as the losses then do."""
        return max(
            LEAST_TRANSFERS * transfer_s, min(sqrt(2 * transfer_s * self.life_s), MOST_AT_RISK_S), LEAST_AT_RISK_S
        )

    def _is_outrun(self, members: list[Member], now: float) -> bool:
        """Only at a further loss, and while no node has outlived those that came and went."""
        lives_s = (
            at - member.joined_at for member, at in self._lost_at.items() if member.joined_at > self._advanced_at
        )
        oldest_s = now - min((member.joined_at for member in self._roster.live), default=now)
        goes_on = now in self._lost_at.values() and oldest_s <= max(lives_s, default=0.0)
        return goes_on and self._generations(members) >= MOST_GENERATIONS

    def _generations(self, members: list[Member]) -> int:
        """How often all nodes have been replaced since the job advanced. A node that lasts stops the count."""
        generations, since, ended = 0, self._advanced_at, None
        for member in members:  # in the order of their joining
            if ended and member.joined_at > since:
                generations, since, ended = generations + 1, ended, None
            if (lost_at := self._lost_at.get(member, inf)) == inf and member.live:
                break
            has_had_its_turn = 2 * member.heard.work.for_other_jobs_s < member.slots * (lost_at - member.joined_at)
            if since < lost_at < inf and has_had_its_turn:
                since, ended = max(since, member.joined_at), max(ended or lost_at, lost_at)
        return generations


def _has_had_the_job(member: Member) -> bool:
    return member.heard.state == "admitted"
