"""Tells each node its place in the job, by which crowded nodes admit the job to only a share of the cluster."""

from math import ceil, inf
from operator import attrgetter
from statistics import fmean, harmonic_mean

from blake3 import blake3

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import Admit

NEWS_SHARE = 0.1
"""A smaller change goes with a node's next orders, or each loss would cost a message to every node."""
LOOK_S = 1.0
CROWDED = 1.2  # times the cluster's mean; below that, a further copy of the inputs gains too little
CHOICES = 4  # for each node that it adds; if all callers chose among all nodes, they would choose the same
GROWTH, MOST_GROWTH = 0.25, 3  # of its nodes: in one step, and in all
LEAST_TRANSFERS = 4  # of its inputs, for which the job has to go on


def first_place(caller: str, nodes: int) -> int:
    """A caller's places begin at the same node in every call, where the model and the workers are warm."""
    return int.from_bytes(blake3(caller.encode(errors="replace")).digest(4)) * nodes >> 32


class Places:
    def __init__(self, admit: Admit, roster: Roster) -> None:
        self._roster, self._model_bytes = roster, sum(admit.buffer_sizes)
        self._caller, self._first_cluster_nodes = admit.caller or admit.job, admit.cluster_nodes
        self._added: set[Member] = set()
        self._look_at = -inf

    def tell(self, link_rate: float, now: float) -> None:
        roster = self._roster
        needs_all = roster.needs_more_nodes or (bool(roster.live) and all(each.is_failing for each in roster.live))
        roster.needs_more_nodes = False
        self._added.update(added := self._quieter_nodes(link_rate, now) if now >= self._look_at else ())
        if not (roster.changed or needs_all or added):
            return
        usable = [member for member in roster.members.values() if member.cause in (None, Cause.WAITING)]
        first, nodes = first_place(self._caller, len(usable)), max(len(roster.live), 1)
        in_all = self._cluster_nodes()
        for at, member in enumerate(sorted(usable, key=attrgetter("order_key"))):
            # Work that fails on all its share has to be tried on the others before it can be blamed.
            place = 0.0 if needs_all or member in self._added else (at - first) % len(usable) / len(usable)
            has_moved = not member.live and abs(place - member.ordered.place) > NEWS_SHARE * member.ordered.place
            has_grown = member.live and abs(nodes - member.ordered.nodes) > NEWS_SHARE * nodes
            has_grown |= member.live and abs(in_all - member.ordered.cluster_nodes) > NEWS_SHARE * in_all
            if has_moved or has_grown or not member.ordered.serial:
                member.ordered.place, member.ordered.nodes, member.ordered.cluster_nodes = place, nodes, in_all
                roster.touched.add(member.id)

    def _cluster_nodes(self) -> int:
        """If lost ones counted, a caller would seem to lack its share even with all the cores that are left."""
        members = self._roster.members.values()
        present = sum(member.outcome not in ("lost", "left") for member in members)
        return present if present < len(members) else max(present, self._first_cluster_nodes)  # a small call has few

    def _quieter_nodes(self, link_rate: float, now: float) -> list[Member]:
        """Hashes are uneven. On nodes with three times the usual crowd, a job would get a third of its share."""
        live = self._roster.live
        if not live or any(member.heard.state == "asked" for member in live):
            return []
        self._look_at = now + LOOK_S
        others = [member for member in self._roster.members.values() if member.cause is Cause.WAITING]
        if not others or len(self._added) >= MOST_GROWTH * max(len(live) - len(self._added), 1):
            return []
        own = harmonic_mean([*map(_crowd, live)])
        if own <= CROWDED * fmean(map(_crowd, (*live, *others))):
            return []
        item_s = max(member.heard.status.item_s if member.heard.status else 0.0 for member in live) or LOOK_S
        left_s = item_s * sum(ranges.size(member.unstarted) for member in live) / sum(member.cores for member in live)
        if left_s < LOOK_S + LEAST_TRANSFERS * self._model_bytes / link_rate:
            return []
        count = ceil(GROWTH * len(live))
        quiet = sorted((each for each in others if CROWDED * _crowd(each) < own), key=attrgetter("ordered.place"))
        return sorted(quiet[: CHOICES * count], key=_crowd)[:count]


def _crowd(member: Member) -> float:
    return member.heard.status.crowd if member.heard.status else 0.0
