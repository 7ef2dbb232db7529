"""Sets aside a node that keeps a job waiting for its inputs, long after other nodes have run out of work.

Inputs that are small show no link's rate, so `relays` may never find out whose link crawls.
"""

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.timings import CRAWL_S, NO_INPUTS_S


class Latecomers:
    def __init__(self, roster: Roster) -> None:
        self._roster, self._look_at = roster, 0.0
        self._awaited_since: dict[Member, float] = {}

    def check(self, now: float) -> None:
        if now < self._look_at:
            return
        self._look_at, roster = now + CRAWL_S, self._roster
        for member in roster.members.values():
            if member.heard.may_map:
                roster.clear(member, Cause.NO_INPUTS, now)
        idle = [m for m in roster.live if m.heard.may_map and m.is_idle and not m.is_doubted]
        awaited = [m for m in roster.live if idle and m.unstarted and not m.heard.may_map]
        self._awaited_since = {member: self._awaited_since.get(member, now) for member in awaited}
        # A few nodes that had a large model cached must not get work that takes them longer than the wait.
        patience_s = max(NO_INPUTS_S, self._takeover_s(awaited, idle) if len(awaited) > len(idle) else 0.0)
        for member, since in self._awaited_since.items():
            if now - since >= patience_s:
                roster.mark(member, Cause.NO_INPUTS, now, f"{now - since:.0f} s")

    def _takeover_s(self, awaited: list[Member], idle: list[Member]) -> float:
        works = [member.heard.work for member in self._roster.members.values()]
        item_s = sum(work.busy_s for work in works) / max(sum(work.items for work in works), 1)
        return item_s * sum(ranges.size(m.unstarted) for m in awaited) / sum(m.slots for m in idle)
