"""Keeps every node that lacks the inputs supplied with sources, as nodes come, go and prove slow."""

from math import inf
from operator import attrgetter

from treefold._engine.core.job.direct_feed import DirectFeed
from treefold._engine.core.job.fanout import Node, choose_sources
from treefold._engine.core.job.link_watch import LinkWatch
from treefold._engine.core.job.member import Member, Role
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.stragglers import Stragglers
from treefold._engine.core.messages import DRIVER, Admit, NodeId, Peer, Status
from treefold._engine.core.timings import MOST_PATIENCE_S

FEW_NODES, LOOK_S_PER_NODE = 100, 600e-6  # a look costs time for each node, and one newcomer is reason for it


class Relays:
    def __init__(self, admit: Admit, roster: Roster) -> None:
        self._members, self._touched = roster.members, roster.touched
        self._watch = LinkWatch(admit.chunk_bytes)
        self._feed = DirectFeed(sum(admit.buffer_sizes))
        self._stragglers = Stragglers(sum(admit.buffer_sizes), self._watch.rate_of)
        self.outdated, self._look_at = False, -inf
        self._supplied: set[NodeId] = set()
        self._lone_source: NodeId | None = None
        self._accused: dict[Member, Role] = {}
        """Those that have been judged slow for the first time, with the roles that they had."""
        self._acquitted: set[Member] = set()
        self._half_fed: set[NodeId] = set()
        """Beside a lone source, the nodes that have all of the driver's tree."""
        self._untried: set[tuple[NodeId, NodeId]] = set()
        """Each node with a source that it was moved to part-way, until a transfer between them has timed out."""

    @property
    def link_rate(self) -> float:
        """As measured, or 0."""
        return self._watch.link_rate

    def observe(self, member: Member, status: Status) -> None:
        first, second = member.ordered.sources or (None, None)
        if first and second and status.state == "admitted" and not status.has_inputs:
            self._watch.observe(member.id, status, (first.id, second.id))

    def excuses_a_time_out(self, member: Member, source: Member) -> bool:
        """Once, since a new connection starts slowly on a full link. A cut gives some relay a third child for good."""
        is_excused = (member.id, source.id) in self._untried and not member.heard.has_inputs
        self._untried.discard((member.id, source.id))
        return is_excused

    def plan(self, live: list[Member], now: float, *, changed: bool) -> None:
        if not (changed or self.outdated or now >= self._look_at):
            return
        self._look_at = now + LOOK_S_PER_NODE * max(len(live) - FEW_NODES, 0)
        if changed:
            self.outdated = True
            for member in self._members.values():
                if not member.live:
                    self._watch.forget(member.id)
        fetching = [member for member in live if not member.heard.has_inputs]
        self.outdated |= self._feed.plan(fetching)
        if fetching:
            before, self._supplied = self._supplied, {member.id for member in live if member.heard.has_inputs}
            # The first to have them relieves the driver of late nodes, and one that has forgotten the job cannot.
            self.outdated |= not before <= self._supplied or bool(self._supplied and not before)
            self._find_slow_links(live)
            self._find_a_lone_source(live)
            self.outdated |= self._stragglers.plan(live, fetching)
            if self.outdated:
                self._route(live)
        else:
            self._supplied = set()
        self.outdated = False

    def _find_slow_links(self, live: list[Member]) -> None:
        culprits = self._watch.culprits(lambda node: self._members[node].rack)
        # All rates first, since to measure one node again forgets the flows that tell of its sources.
        for node, rate in [(node, self._watch.crawl_rate(node)) for node in sorted(culprits)]:
            member = self._members[node]
            if member.heard.status and 0 < member.heard.status.cores < member.slots:  # other jobs use its link too
                continue
            if member.role != "slow" and sum(other.role == "slow" for other in live) < max(len(live) // 4, 1):
                if member not in self._acquitted:
                    self._accused[member] = member.role
                member.role, member.crawl_rate, self.outdated = "slow", rate, True
                self._watch.measure_again(node)
        # A sound node that only hangs on is a third or fourth child, and slows all that lie below its source.
        for member in [each for each in self._accused if each.live and self._watch.keeps_up(each.id)]:
            role = self._accused.pop(member)
            member.role, member.crawl_rate, self.outdated = "late" if member.past_causes else role, 0.0, True
            self._acquitted.add(member)

    def _find_a_lone_source(self, live: list[Member]) -> None:
        """If all have long waited for one node, no flow shows whether its link is slow. So the driver feeds a tree.

        If that tree ends first, the node is the slower source, and the driver feeds the other too.
        """
        ahead = [member.id for member in live if member.role != "late" or member.heard.has_inputs]
        waited_s = max((member.heard.at - member.joined_at for member in live if member.id not in ahead[:1]), default=0)
        lone = ahead[0] if len(ahead) == 1 and waited_s > MOST_PATIENCE_S else None
        half_fed = {m.id for m in live if lone and m.heard.status and _has_the_first_tree(m.heard.status)}
        self.outdated |= (lone, half_fed) != (self._lone_source, self._half_fed)
        self._lone_source, self._half_fed = lone, half_fed

    def _route(self, live: list[Member]) -> None:
        if not self._supplied and all(member.role != "relay" for member in live):
            for member in (member for member in live if member.role == "late"):  # nobody is ahead of it
                member.role = "relay"
        in_order = [Node(m.id, m.rack, m.role, m.heard.has_inputs) for m in sorted(live, key=attrgetter("order_key"))]
        chosen = choose_sources(in_order, lambda node, source: source in self._members[node].cut_from)
        for member in live:
            # The driver feeds only the relays. A late node with no earlier source waits until one of them has all.
            must_wait = member.role == "late" and not (self._supplied or member.cut_from)
            ids = (self._stragglers.sources.get((member.id, tree), each) for tree, each in enumerate(chosen[member.id]))
            first, second = (None if must_wait and each == DRIVER else self._peer(each) for each in ids)
            if self._lone_source not in (None, member.id) and chosen[member.id][0] in (self._lone_source, DRIVER):
                first = Peer(DRIVER)
            if member.id in self._half_fed and chosen[member.id][1] == self._lone_source:
                second = Peer(DRIVER)
            sources = (Peer(DRIVER), Peer(DRIVER)) if member is self._feed.member else (first, second)
            if not member.heard.has_inputs and sources != member.ordered.sources:
                moves = zip(sources, member.ordered.sources or sources, strict=True)
                self._untried.update((member.id, new.id) for new, old in moves if new and old and new != old)
                member.ordered.sources = sources
                self._touched.add(member.id)

    def _peer(self, node: NodeId) -> Peer:
        return Peer(DRIVER) if node == DRIVER else Peer(node, self._members[node].address)


def _has_the_first_tree(status: Status) -> bool:
    return status.state == "admitted" and status.traffic.trees[0].done
