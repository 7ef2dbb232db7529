"""Keeps every node that lacks the inputs supplied with sources, as nodes come, go and prove slow."""

from operator import attrgetter

from ..messages import DRIVER, Admit, NodeId, Peer, Status
from .fanout import choose_sources
from .link_watch import LinkWatch
from .member import Member
from .roster import Roster


class Relays:
    def __init__(self, admit: Admit, roster: Roster) -> None:
        self._members, self._touched = roster.members, roster.touched
        self._watch = LinkWatch(admit.chunk_bytes)
        self.outdated = False
        self._ready: set[NodeId] = set()

    @property
    def link_rate(self) -> float:
        """As measured, or 0."""
        return self._watch.link_rate

    def observe(self, member: Member, status: Status) -> None:
        if member.sources and status.state == "fetching":
            self._watch.observe(member.id, status, (member.sources[0].id, member.sources[1].id))

    def plan(self, live: list[Member], *, changed: bool) -> None:
        if changed:
            self.outdated = True
            for member in self._members.values():
                if not member.live:
                    self._watch.forget(member.id)
        if any(member.state != "ready" for member in live):
            before, self._ready = self._ready, {member.id for member in live if member.state == "ready"}
            # The first to be ready relieves the driver of late nodes, and one that has forgotten the job cannot.
            self.outdated |= not before <= self._ready or bool(self._ready and not before)
            self._find_slow_links(live)
            if self.outdated:
                self._route(live)
        else:
            self._ready = set()
        self.outdated = False

    def _find_slow_links(self, live: list[Member]) -> None:
        for node in sorted(self._watch.culprits(lambda node: self._members[node].rack)):
            member = self._members[node]
            if member.status and 0 < member.status.cores < member.slots:  # other jobs use its link too
                continue
            if member.role != "slow" and sum(other.role == "slow" for other in live) < max(len(live) // 4, 1):
                member.role, member.crawl_rate, self.outdated = "slow", self._watch.crawl_rate(node), True

    def _route(self, live: list[Member]) -> None:
        in_order = sorted(live, key=attrgetter("order_key"))
        chosen = choose_sources(in_order, lambda node, source: source in self._members[node].cut_from)
        for member in live:
            first, second = chosen[member.id]
            sources = (self._peer(first), self._peer(second))
            if member.state != "ready" and sources != member.sources:
                member.sources = sources
                self._touched.add(member.id)

    def _peer(self, node: NodeId) -> Peer:
        return Peer(DRIVER) if node == DRIVER else Peer(node, self._members[node].address)
