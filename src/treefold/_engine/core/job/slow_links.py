"""Finds the node whose link holds up a round, and sets it aside if its items are quicker to map again.

All flows of a round move at the pace of the slowest, so their rates do not tell. But only on the slow link does a
frame take long to arrive once it has begun to.
"""

from collections import Counter
from collections.abc import Callable
from operator import attrgetter, itemgetter
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.reduction import Reduction
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import DRIVER, Flow, NodeId, Traffic
from treefold._engine.core.timings import CRAWL_S, MOST_PATIENCE_S, SLOW_LINK_S
from treefold._sizes import format_size

BUSY_SHARE = 1 / 3  # of the time
SLOW_SHARE = 1 / 8  # of the other links' rate
SURE_TIMES = 2  # what the repair is thought to take
GUESS_TIMES = 3  # what a wrong guess would cost
FURTHER_TIMES, FURTHER_TIMES_AT_THE_DRIVER = 2, 12  # what each guess adds to that
GUESS_RATE = SLOW_SHARE * 125e6  # a link that carries more is not set aside on a guess
MOST_SUSPECTS = 8


class _Ends(NamedTuple):
    source: NodeId
    target: NodeId


class _Moved(NamedTuple):
    nbytes: int = 0
    seconds: float = 0.0


class SlowLinks:
    def __init__(self, roster: Roster, pieces: Pieces, reduction: Reduction) -> None:
        self._roster, self._pieces, self._reduction = roster, pieces, reduction
        self._round: int | None = None
        self._looked_at = 0.0
        self._moved: dict[_Ends, _Moved] = {}
        """In this round, until the last look."""
        self._arrivals = reduction.arrivals
        self._earlier: dict[_Ends, _Moved] = {}
        """Each node's last flow to the driver. A section's round often has no second flow to compare with."""
        self._traffic: dict[NodeId, Traffic] = {}
        self._suspects: list[NodeId] = []
        self._busy_rounds: dict[NodeId, set[int | None]] = {}
        self._set_aside_at: dict[Member, float] = {}
        self._held_up: dict[NodeId, _Moved] = {}
        """For how long each node has seemed to hold up this round, and what it has moved meanwhile."""
        self._slow_to_the_driver: set[NodeId] = set()
        """In this round."""
        self._guessed: dict[Member, bool] = {}
        """Those that sit out on a guess, and whether the driver's own flows crawled then."""
        self._guess_times = GUESS_TIMES
        self._delivered = roster.goals.delivered
        """Before this round."""

    def check(self, link_rate: float | None, now: float) -> None:
        reduction = self._reduction
        if self._set_aside_at and not reduction.is_final:
            self._take_back([member for member, at in self._set_aside_at.items() if now > at + SLOW_LINK_S], now)
        if self._arrivals is not reduction.arrivals:
            flows, self._arrivals = self._arrivals.copy(), reduction.arrivals
            self._earlier |= {_Ends(node, DRIVER): _Moved(it.nbytes, it.seconds) for node, it in flows.items()}
        if reduction.current != self._round:
            self._round, self._looked_at, self._moved, self._suspects = reduction.current, now, {}, []
            self._confirm_guesses()
            self._held_up, self._slow_to_the_driver, self._delivered = {}, set(), self._roster.goals.delivered
        if not (self._round and reduction.is_tiled) or (window_s := now - self._looked_at) < CRAWL_S:
            return
        before, self._moved, self._looked_at = self._moved, self._all_moved(), now
        lately = {}
        for ends, (nbytes, seconds) in self._moved.items():
            earlier = before.get(ends, _Moved())
            lately[ends] = _Moved(nbytes - earlier.nbytes, seconds - earlier.seconds)
        busy = [ends for ends, moved in lately.items() if moved.seconds >= BUSY_SHARE * window_s]
        carried = _carried(lately)
        suspected, self._suspects = self._suspects, self._explain(busy)
        for node in (node for node in self._suspects if node in suspected):
            peers = {peer for ends in busy if node in ends for peer in ends} - {node}
            nbytes = max(carried[node], *map(self._other_bytes, {node, *peers} if len(peers) == 1 else {node}))
            self._judge(self._roster.members[node], nbytes / window_s, self._usual_rate(peers, link_rate), now)
        for node in (slower := self._slower_ends(busy, carried, window_s)):
            nbytes, seconds = self._held_up.get(node, _Moved())
            self._held_up[node] = _Moved(nbytes + carried[node], seconds + window_s)
        self._slow_to_the_driver.update(source for source, target in busy if target == DRIVER)
        if any(self._held_up[node].seconds > MOST_PATIENCE_S for node in slower) and self._has_another_way():
            self._guess(slower, now, is_driver_waiting=any(DRIVER in ends for ends in busy))
        self._traffic = {m.id: m.heard.status.traffic for m in self._roster.holding if m.heard.status}

    def _other_bytes(self, node: NodeId) -> int:
        """At most what its link has carried since the last look, where copies or inputs compete with the round."""

        def news(node: NodeId, count: Callable[[Traffic], int]) -> int:
            status = self._roster.members[node].heard.status if node in self._traffic else None
            return count(status.traffic) - count(self._traffic[node]) if status else 0

        sources = {each.source.id for each in self._pieces.transfers() if node in (each.source.id, each.target.id)}
        copied = sum(news(source, attrgetter("partials_sent")) for source in sources)
        return copied + news(node, lambda traffic: traffic.model_sent + traffic.model_received)

    def _all_moved(self) -> dict[_Ends, _Moved]:
        arrivals = {DRIVER: self._reduction.arrivals.copy()}
        for member in self._roster.holding:
            if (part := member.ordered.round) and (status := member.heard.status) and status.joined_round == part.id:
                relayed = {flow.peer.id for flow in part.inbound if flow.peer.via_driver}
                arrivals[member.id] = {peer: it for peer, it in status.traffic.arrivals.items() if peer not in relayed}
        return {
            _Ends(source, target): _Moved(arrived.nbytes, arrived.seconds)
            for target, by_source in arrivals.items()
            for source, arrived in by_source.items()
        }

    def _explain(self, busy: list[_Ends]) -> list[NodeId]:
        """The few nodes that have an end of each of these flows, or none if it takes many, or the driver."""
        suspects: list[NodeId] = []
        for node in {node for ends in busy for node in ends}:
            self._busy_rounds.setdefault(node, set()).add(self._round)
        while busy and len(suspects) < min(max(len(self._roster.holding) // 4, 1), MOST_SUSPECTS):
            suspects.append(self._likeliest(busy))
            busy = [ends for ends in busy if suspects[-1] not in ends]
        return [] if busy or DRIVER in suspects else suspects

    def _likeliest(self, busy: list[_Ends]) -> NodeId:
        """Of a lone flow's ends, the one that has shown less speed, or has been in such a flow more often."""
        counts = Counter(node for ends in busy for node in ends)

        def doubt(node: NodeId) -> tuple[int, bool, float, int]:
            others = [moved for ends, moved in self._moved.items() if node in ends and ends != busy[0]]
            return counts[node], node != DRIVER, -_rate(others), len(self._busy_rounds[node])

        return max((node for node, _ in counts.most_common(2)), key=doubt)

    def _usual_rate(self, peers: set[NodeId], link_rate: float | None) -> float:
        """Or 0. If only the driver waits, it has to have shown that its own link is not the slow one."""
        flows = self._earlier | self._moved
        others = {ends: moved for ends, moved in flows.items() if {*ends}.isdisjoint(self._suspects)}
        telling = [moved for ends, moved in others.items() if DRIVER in ends or peers != {DRIVER}]
        nbytes = max(form.nbytes for form in self._reduction.forms.values())
        copy_s = self._pieces.copy_s(without=self._suspects)
        if link_rate and self._reduction.why_whole:  # a whole value is no burst, and the broadcast may have crawled too
            link_rate = max(link_rate, _rate([moved for moved in telling if moved.nbytes >= nbytes]))
        rate = min(filter(None, (_rate(telling), link_rate)), default=0.0)
        return min(rate, nbytes / copy_s) if copy_s else rate

    def _judge(self, member: Member, rate: float, usual_rate: float, now: float) -> None:
        roster = self._roster
        if not (member.holds and 0 < rate < SLOW_SHARE * usual_rate):
            return
        if len(self._set_aside_at) > len(roster.live) // 4 + 1:  # a link that lets bursts through only seems quick
            return
        member.role, member.crawl_rate = "slow", rate
        nbytes, left = self._bytes_of(member)
        if left / rate > SURE_TIMES * (self._redo_s(member) + nbytes / usual_rate):
            self._set_aside(member, rate, now)

    def _slower_ends(self, busy: list[_Ends], carried: Counter[NodeId], window_s: float) -> list[NodeId]:
        """Of each flow, the end that has not shown far more speed, or else has been in more such flows."""
        counts = Counter(node for ends in busy for node in ends)
        flows = (self._earlier | self._moved).items()
        quick = {n for ends, moved in flows for n in ends if SLOW_SHARE * _rate([moved]) * window_s > carried[n]}

        def doubt(node: NodeId) -> tuple[bool, int, bool, int]:
            return node not in quick, counts[node], node != DRIVER, len(self._busy_rounds[node])

        return sorted({max(ends, key=doubt) for ends in busy})

    def _has_another_way(self) -> bool:
        """Not if every node crawls to the driver, since one of them has to send the result."""
        return any(m.id not in self._slow_to_the_driver for m in (*self._roster.live, *self._roster.set_aside()))

    def _guess(self, nodes: list[NodeId], now: float, *, is_driver_waiting: bool) -> None:
        """Whatever the evidence, no round waits several times as long as one without these nodes would take to begin.

        The slow link may be the driver's, which no guess can mend. So each raises the bar for the next, and all
        together cost only a share of the wait.
        """
        if is_driver_waiting:  # those that crawled only to other nodes may be sound
            self._take_back([member for member, was_direct in self._guessed.items() if not was_direct], now)
        if guessed := self._set_aside_if_worth_it(nodes, now):
            self._guessed |= dict.fromkeys(guessed, is_driver_waiting)
            self._guess_times += FURTHER_TIMES_AT_THE_DRIVER if is_driver_waiting else FURTHER_TIMES
        elif is_driver_waiting:
            self._take_back([*self._guessed], now)

    def _set_aside_if_worth_it(self, nodes: list[NodeId], now: float) -> list[Member]:
        if DRIVER in nodes or len(nodes) > MOST_SUSPECTS:
            return []
        rates = {self._roster.members[node]: _rate([self._held_up[node]]) for node in nodes}
        price_s, guessed = max(self._held_up[node].seconds for node in nodes), []
        for member, rate in sorted(rates.items(), key=itemgetter(1)):
            if member.holds and 0 < rate < GUESS_RATE:
                wait_s, redo_s = self._bytes_of(member)[1] / rate, self._redo_s(member)
                if wait_s > self._guess_times * (price_s + redo_s) and self._set_aside(member, rate, now):
                    price_s += redo_s
                    guessed.append(member)
        return guessed

    def _confirm_guesses(self) -> None:
        """They were right if the round that has just ended was quick without those nodes."""
        was_quick = all(moved.seconds < MOST_PATIENCE_S for moved in self._held_up.values())
        if self._guessed and was_quick and self._roster.goals.delivered != self._delivered:
            self._guessed, self._guess_times = {}, GUESS_TIMES

    def _take_back(self, members: list[Member], now: float) -> None:
        for member in members:
            del self._set_aside_at[member]
            self._guessed.pop(member, None)
            self._roster.clear(member, Cause.SLOW_LINK, now)

    def _redo_s(self, member: Member) -> float:
        elsewhere = ranges.union(*(other.heard.done for other in self._roster.live if other is not member))
        share = ranges.size(ranges.subtract(member.heard.done, elsewhere)) / max(ranges.size(member.heard.done), 1)
        return CRAWL_S + share * self._roster.redo_s(member)

    def _set_aside(self, member: Member, rate: float, now: float) -> bool:
        """If no other could take over, those that sit out for a trouble that may have passed get another chance."""
        roster = self._roster
        if not roster.can_spare(member):
            roster.recall([m for m in roster.set_aside() if not (m.recalls or m in self._set_aside_at)], now)
        if can_spare := roster.can_spare(member):
            roster.mark(member, Cause.SLOW_LINK, now, f"{format_size(round(rate))}/s")
            self._set_aside_at[member] = now
        return can_spare

    def _bytes_of(self, member: Member) -> tuple[float, float]:
        """About what the round has its link carry in the busier direction, and what is left of that.

        Its pieces of later goals have to take that link too, and count as left.
        """
        if not (part := member.ordered.round):
            return 0.0, 0.0
        forms = self._reduction.forms
        most = max(form.dense_bytes or form.nbytes for form in forms.values())

        def size(flow: Flow) -> float:
            below = sum(form.nbytes for span, form in forms.items() if flow.span[0] <= span[0] < flow.span[1])
            return min(below, most - ranges.size(part.kept)) * flow.phases.bit_count() / part.period

        totals = [sum(map(size, flows)) for flows in (part.outbound, part.inbound)]
        moved = [sum(it.nbytes for ends, it in self._moved.items() if ends[end] == member.id) for end in (0, 1)]
        later = sum(form.nbytes for span, form in member.heard.pieces.items() if not part.concerns(span))
        return max(totals), later + max(total - so_far for total, so_far in zip(totals, moved, strict=True))


def _carried(flows: dict[_Ends, _Moved]) -> Counter[NodeId]:
    """By each link, in its busier direction."""
    sent: Counter[NodeId] = Counter()
    received: Counter[NodeId] = Counter()
    for (source, target), moved in flows.items():
        sent[source] += moved.nbytes
        received[target] += moved.nbytes
    return sent | received


def _rate(flows: list[_Moved]) -> float:
    seconds = sum(moved.seconds for moved in flows)
    return sum(moved.nbytes for moved in flows) / seconds if seconds else 0.0
