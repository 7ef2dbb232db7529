"""Sets aside a node that keeps a job waiting for its inputs, long after other nodes have run out of work.

Inputs that are small show no link's rate, so `relays` may never find out whose link crawls.
"""

from ..timings import CRAWL_S, NO_INPUTS_S
from .member import Member
from .roster import Roster
from .standing import Cause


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
        idle = sum(m.heard.may_map and m.is_idle and not m.is_doubted for m in roster.live)
        awaited = [m for m in roster.live if m.unstarted and not m.heard.may_map]
        if len(awaited) > idle:  # a few nodes that had a large model cached must not get all the work
            awaited = []
        self._awaited_since = {member: self._awaited_since.get(member, now) for member in awaited}
        for member, since in self._awaited_since.items():
            if now - since >= NO_INPUTS_S:
                roster.mark(member, Cause.NO_INPUTS, now, f"{now - since:.0f} s")
