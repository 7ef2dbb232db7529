"""When a round starts, and when it has to be planned again.

A job has one round at a time, since each fills the driver's link. It is for the oldest goal whose pieces are all there.
A striped round keeps the chunks that earlier ones have brought. While lost items are mapped again, a round goes on with
the chunks that they have no part in.
"""

import functools
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from statistics import median_low

from treefold._engine.core import ranges
from treefold._engine.core.form import Form, remade
from treefold._engine.core.job.assignment import OVERDUE_TIMES
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.peak_rate import PeakRate
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.rounds import (
    LEAST_CHUNKS,
    buffer_bytes,
    plan_gathering,
    plan_round,
    scale,
    stripe_bytes,
    stripe_period,
    why_whole,
    with_zeros_for,
)
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.job.storing import PART_BYTES, StoringPlan, is_too_small, lane_bytes, lanes_of
from treefold._engine.core.joining import join_pieces
from treefold._engine.core.messages import DRIVER, Admit, Arrivals, Flow, NodeId, Peer, Round
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.stand_ins import Makers, in_a_row
from treefold._engine.core.timings import (
    BLIND_OVERDUE_S,
    LAPSE_S,
    MOST_PATIENCE_S,
    PATIENCE_S,
    PROOF_OF_CUTS_S,
    STILL_S,
)
from treefold._engine.core.tree import Span, tile

GATHER_S = 0.1  # for other ends of a broken round to speak, before it is planned again
MOST_RELAYED_ON_TRUST = 96  # flows
START_S, START_S_PER_NODE = 0.25, 2e-3  # about what a round takes to bring its first chunks


@dataclass(frozen=True)
class CollectRoot:
    """Stop any earlier collection, and pull a goal's value as `part.inbound` says."""

    goal: Span
    part: Round
    form: Form
    sizes: dict[Span, int]
    """Those of the pieces, if the driver is to join them. Otherwise empty."""
    sides: list[tuple[Flow, int]]
    """In a striped round, the pieces whose sides it pulls as well, in order, and their sizes."""
    makers: Makers = ()
    """Those of the pieces. A root that nodes merge whole may hold other makings, so it comes with its own."""
    arrivals: Arrivals = field(default_factory=dict)
    """To be kept up to date."""
    storing: StoringPlan | None = None
    """If the value goes to storage, and is not pulled."""


class Reduction:
    def __init__(self, admit: Admit, roster: Roster, pieces: Pieces) -> None:
        self._goals, self._roster, self._members = roster.goals, roster, roster.members
        self._pieces, self._is_in_order = pieces, admit.in_order
        self._reads_persisted, self._is_local = bool(admit.reads), bool(admit.addresses)
        self.stores, self._box_bytes = admit.stores, admit.box_bytes
        self.goal: Span | None = None
        """That of the last round, until it is delivered."""
        self.rounds = 0
        self.is_repeated = False
        """The current goal has had a further round."""
        self.setbacks = self._most_kept = 0
        """How often a loss has left the driver with no more of it than before."""
        self.current: int | None = None
        """The last round's number, unless that has been called off."""
        self.reducing_since: float | None = None
        """When the last goal's first round began."""
        self.holders: dict[Span, NodeId] = {}
        """The pieces of the current round."""
        self.forms: dict[Span, Form] = {}
        """Also of the lost pieces that it does without."""
        self.arrivals: Arrivals = {}
        """At the driver."""
        self.why_whole = ""
        self.is_gathering = False
        self.is_tiled = False
        self._lacks_a_measure = self._have_nodes_changed = False
        self._passed_over: set[NodeId] = set()
        self._merge_patience_s = BLIND_OVERDUE_S
        self._round_broken_at: float | None = None
        # On a large cluster a round opens thousands of connections at once. Heartbeats find a dead node sooner.
        self._flow_patience_s = max(PATIENCE_S, 15 * admit.beat_s - 1)
        self._collected: list[Span] = []
        """The bytes of each chunk that the last round has brought."""
        self.progress_at = self._moved_at = 0.0
        """When more of the root, or a new piece, last came of it."""
        self.fruitless_rounds = 0
        self._collection: tuple[Round, float] | None = None
        self.link_rate: float | None = None
        """As a broadcast has measured it."""
        self.known_rate = 0.0
        """What earlier calls have shown that the driver's link carries at least."""
        self.root_rate = 0.0
        """The most bytes a second at which a round has brought the root, or 0. A link carries at least that."""
        self.peak_rate = 0.0
        """The same for a round's best stretch, which is nearer to what a link can carry."""
        self._peak: PeakRate | None = None

    @property
    def is_final(self) -> bool:
        """All that is left of the job is the current round."""
        return self.is_tiled and self._goals.are_all_known and len(self._goals.open) == 1

    @property
    def root_bytes(self) -> int:
        """About how much of the current goal's value has come."""
        part = self._collection[0] if self._collection and self.goal else None
        each = part and (self._box_bytes if part.stores else part.chunk_bytes)
        return ranges.size(part.kept) + len(self._collected) * each if part and each else 0

    def has_news(self, *, have_nodes_changed: bool) -> bool:
        """Other goals' pieces are none while a round runs."""
        self._have_nodes_changed = have_nodes_changed
        goals = self._pieces.retile(have_nodes_changed=have_nodes_changed)
        return have_nodes_changed or (self.goal in goals if self.is_tiled else bool(goals) or not self.goal)

    def close(self, goal: Span) -> None:
        """Its value has come."""
        if goal == self.goal:
            self.goal, self.current, self.is_tiled, self._round_broken_at = None, None, False, None
            self._hand_out({})

    def collected(self, round_id: int, chunks: Sequence[Span], now: float) -> None:
        """The bytes of each chunk that a round has brought to the driver so far."""
        if self._collection and self._peak and round_id == self.rounds and (new := chunks[len(self._collected) :]):
            part, began = self._collection
            self._collected += new
            self.peak_rate = max(self.peak_rate, self._peak.note(len(self._collected), now))
            if not part.kept or any(start for start, _ in new):  # the header comes again in every round
                self.advanced(now)
            if now > began and len(self._collected) >= LEAST_CHUNKS:  # fewer show only how long it took to start
                self.root_rate = max(self.root_rate, len(self._collected) * part.chunk_bytes / (now - began))

    def advanced(self, now: float) -> None:
        self.progress_at, self._moved_at, self.fruitless_rounds = now, now, 0

    def moved(self, now: float) -> None:
        """A node has moved bytes of the round, or is at a merge."""
        self._moved_at = now

    def stands_still(self, now: float) -> bool:
        return self.is_tiled and self._round_broken_at is None and self._is_still(now)

    def _is_still(self, now: float) -> bool:
        return now - self._moved_at > STILL_S + self._flow_patience_s

    def collection_broke(self, round_id: int, now: float) -> None:
        if self.goal and round_id == self.rounds and self._round_broken_at is None:
            self._round_broken_at = now

    def plan(self, live: list[Member], now: float, *, changed: bool) -> CollectRoot | None:
        """`live` includes leaving nodes. `changed` is what `has_news` has said."""
        broken = self._round_broken_at is not None and now >= self._round_broken_at + GATHER_S
        merges_move = self.is_tiled and bool(self.why_whole) and self._pass_over_the_stuck(live, now)
        collect = None
        if changed or broken or merges_move:
            collect = self._reduce_if_tiled(live, now, broken=broken, merges_move=merges_move)
        if self.current and not (self.is_tiled or collect) and self._is_in_the_way(now, broken=broken):
            self._call_off(now)
        return collect

    def _is_in_the_way(self, now: float, *, broken: bool) -> bool:
        """Of a round that has lost a piece. A striped one pins memory, which nodes may need to map the lost items.

        A whole one goes on with its other merges. But it keeps the job's place on its nodes, and persisted items that
        were lost too are made again by another job.
        """
        if self.why_whole:
            return self._reads_persisted and self._is_still(now)
        return broken or self._is_still(now)

    def _turn_to(self, goal: Span) -> None:
        """Nothing is kept of another goal's round."""
        self.goal, self.holders, self.forms = goal, {}, {}
        self.fruitless_rounds = self.setbacks = self._most_kept = 0
        self._collection, self._passed_over = None, set()

    def _call_off(self, now: float) -> None:
        self.collection_broke(self.rounds, now)
        self.current = None
        self._hand_out({})

    def _hand_out(self, parts: dict[NodeId, Round]) -> None:
        for member in self._members.values():
            if member.ordered.round or member.id in parts:
                member.ordered.round = parts.get(member.id)
                self._roster.touched.add(member.id)

    def _pass_over_the_stuck(self, live: list[Member], now: float) -> bool:
        """Keep merges away from nodes with a task that may never end. True if the round should be planned again."""
        sick = [m for m in self._roster.set_aside() if m.cause is Cause.SICK and not m.recalls]
        # The last node's own times do not show whether it is slow.
        self._lacks_a_measure |= bool(sick) and len(live) == 1
        usual_s = 0.0 if self._lacks_a_measure else max(member.heard.longest_task_s for member in live)
        overdue_s = max(self._merge_patience_s, OVERDUE_TIMES * usual_s)
        stuck = {
            member.id
            for member in live
            if member.heard.longest_running_s >= overdue_s
            and member.ordered.round
            and self._roster.is_up_to_date(member)
            and not member.heard.pieces.keys() >= set(member.ordered.round.merges)
        }
        others = {member.id for member in live if member.live and member.heard.may_map} - stuck
        if stuck and not others:  # a sick node may have recovered, and to find out costs only a failed merge
            self._roster.recall(sick, now)
        if not (stuck and others):
            return False
        self._lacks_a_measure = False
        # Once all have been passed over, those that were so earlier get another turn.
        self._passed_over = self._passed_over | stuck if others - self._passed_over else stuck
        self._merge_patience_s = min(2 * self._merge_patience_s, MOST_PATIENCE_S)  # the op may be merely slow
        return True

    def _reduce_if_tiled(
        self, live: list[Member], now: float, *, broken: bool, merges_move: bool
    ) -> CollectRoot | None:
        goal = self.goal if self.goal and self._pieces.tiling(self.goal) else self._pieces.oldest_tiled()
        if goal and goal != self.goal:
            self._turn_to(goal)
            broken = False
        self.is_tiled = goal is not None
        if not goal:
            is_struck = self._have_nodes_changed and not self._is_intact()
            return self._go_on_without_the_lost(self.goal, live, now) if self.goal and is_struck else None
        intact = len(self.holders) == len(self.forms) and self._is_intact()
        if broken and intact:
            self.fruitless_rounds += 1
            self._flow_patience_s = min(2 * self._flow_patience_s, MOST_PATIENCE_S)
        if intact and self.holders and not (broken or merges_move):
            return None
        quiet, tiling = _quiet(live), self._pieces.tiling(goal)
        is_sound = intact and {member.id for member in quiet}.isdisjoint(self.holders.values())
        if broken and is_sound and self.holders and not self.why_whole:  # other pieces might void the chunks so far
            return self._start_round(goal, self.holders, live, now)
        tiling = (tile(self._pieces.held(goal, quiet), goal[1], goal[0]) if quiet else None) or tiling
        collect = self._start_round(goal, self._holders_of(tiling, quiet), live, now)
        self.setbacks += not intact and ranges.size(collect.part.kept) <= self._most_kept
        self._most_kept = max(self._most_kept, ranges.size(collect.part.kept))
        return collect

    def _is_intact(self) -> bool:
        """Whether the last round's nodes still count, and have its pieces."""
        needed = set() if self.current else set(self.holders.values())
        return all(
            member.holds for member in self._members.values() if member.ordered.round or member.id in needed
        ) and all(span in self._members[node].heard.pieces for span, node in self.holders.items())

    def _go_on_without_the_lost(self, goal: Span, live: list[Member], now: float) -> CollectRoot | None:
        """If that gains more than a further start costs. `_still_right` later drops what the new pieces touch."""
        if not (self._collection and self._collection[0].chunk_bytes):
            return None
        missing = ranges.subtract([goal], ranges.union(held := self._pieces.held(goal, quiet := _quiet(live))))
        lost = {span: form for span, form in self.forms.items() if ranges.touching(missing, span)}
        tiling = tile([*held, *lost], goal[1], goal[0]) or []
        holders = self._holders_of([span for span in tiling if span not in lost], quiet)
        present = [form for form in self._forms_of(holders, {}).values() if not form.is_absent]
        forms = [*present, *lost.values()]
        if not (lost and present) or why_whole(forms) or any(form.side_bytes for form in forms):
            return None
        to_come = ranges.subtract(_blank_in_all(lost.values()), ranges.union(self._collection[0].kept, self._collected))
        had_them = (m for m in self._members.values() if not m.holds and ranges.intersect(m.heard.done, missing))
        start_s = START_S + START_S_PER_NODE * len(live)
        if ranges.size(to_come) <= start_s * self._rate or all(self._roster.redo_s(m) <= start_s for m in had_them):
            return None
        return self._start_round(goal, holders, live, now, lost)

    @property
    def _rate(self) -> float:
        return max(self.link_rate or self.root_rate, self.known_rate)

    def _holders_of(self, spans: list[Span], quiet: set[Member]) -> dict[Span, NodeId]:
        return {span: member.id for span, member in self._pieces.best_holders(spans, quiet).items()}

    def _forms_of(self, holders: dict[Span, NodeId], lost: dict[Span, Form]) -> dict[Span, Form]:
        held = {span: self._members[node].heard.pieces[span] for span, node in holders.items()}
        return dict(sorted((held | lost).items())) if lost else held

    def _start_round(
        self,
        goal: Span,
        holders: dict[Span, NodeId],
        live: list[Member],
        now: float,
        lost: dict[Span, Form] | None = None,
    ) -> CollectRoot:
        self.is_repeated, lost = bool(self.holders), lost or {}
        self.holders, self._round_broken_at, self._moved_at = holders, None, now
        self.reducing_since = now if self.reducing_since is None and self.is_final else self.reducing_since
        pieces = made_of = self._forms_of(holders, lost)
        present = {span: form for span, form in pieces.items() if not form.is_absent}
        pieces = present if present and not why_whole(present.values()) else pieces
        joined = join_pieces(pieces, goal, however_small=self._is_in_order) if why_whole(pieces.values()) else None
        forms = [joined] if joined else list(pieces.values())
        form, self.why_whole, self.is_gathering = forms[0], why_whole(forms), bool(joined)
        stores = self.stores and not (self.why_whole or self._goals.has_sections)
        chunk_bytes, period, kept = 0, 1, [] if stores else self._still_right(made_of)
        is_one_piece = len(made_of) == 1 and self._goals.is_plain and not (form.sparse or form.side_bytes)
        if not (self.why_whole or stores or (self._is_local and is_one_piece)):  # The driver reads that for itself.
            least_memory = min(self._members[node].memory for node in set(holders.values()))
            chunk_bytes = stripe_bytes(int(form.dense_bytes * scale(forms)), len(holders), least_memory, self._rate)
            period = stripe_period(len(holders), (form.dense_bytes - ranges.size(kept)) // chunk_bytes + 1)
        isolated = {
            member.id for member in self._members.values() if sum(self._members[n].live for n in member.cut_from) > 2
        }

        def reach(node: NodeId, source: NodeId) -> Peer:
            cut = node != DRIVER and (node in self._members[source].cut_from or node in isolated or source in isolated)
            return Peer(source, self._members[source].address, cut)

        able = (
            member.id for member in self._roster.live if member.heard.may_map and member.id not in self._passed_over
        )
        stand_in = next(able, None) if self.why_whole else None
        new_part = functools.partial(Round, self.rounds + 1, chunk_bytes, period, kept, self._flow_patience_s)
        if joined or stores:
            parts = plan_gathering({span: holders[span] for span in pieces} if stores else holders, new_part, reach)
        else:
            stand_ins = dict.fromkeys(self._passed_over, stand_in) if stand_in else {}
            places, operands = with_zeros_for(lost, holders, pieces) if lost else (holders, pieces)
            parts = plan_round(goal, places, new_part, reach, stand_ins, operands)
            for span in lost:
                parts[places[span]].pieces.remove(span)
                parts[places[span]].zeros.append(span)
        relayed = sum(flow.peer.via_driver for part in parts.values() for flow in part.inbound)
        if relayed > MOST_RELAYED_ON_TRUST and self._flow_patience_s < PROOF_OF_CUTS_S:
            # So many time-outs at once are likelier a stall than cut links, and relaying them would swamp the driver.
            for member in self._members.values():
                member.cut_from.clear()
            self._flow_patience_s *= 2
            return self._start_round(goal, holders, live, now, lost)
        self.current = self.rounds = self.rounds + 1
        small = (node for node in holders.values() if is_too_small(self._members[node].memory, self._box_bytes))
        storing = StoringPlan(holders, made_of, {}, reach, frozenset(small)) if stores else None
        awaited = ranges.subtract([(0, form.dense_bytes)], _blank_in_all(lost.values())) if lost else []
        for node, part in parts.items():
            part.awaited = awaited
            part.participant, part.goal, part.stores = node, None if self._goals.is_plain else goal, stores
            if storing and node != DRIVER:
                storing.lanes[node] = lanes_of(self._members[node].memory, self._box_bytes, len(parts))
                in_hand = PART_BYTES if node in storing.small else self._box_bytes
                part.buffer_bytes = storing.lanes[node] * lane_bytes(in_hand)
            if chunk_bytes and node != DRIVER:
                part.buffer_bytes = buffer_bytes(part, form.dense_bytes, self._members[node].memory)
        self._hand_out(parts)
        self._collection, self.forms, self._collected, self.arrivals = (parts[DRIVER], now), made_of, [], {}
        self._peak = PeakRate(parts[DRIVER], now)
        with_sides = [span for span, each in pieces.items() if not self.why_whole and each.side_bytes]
        sides = [(Flow(span, 1, reach(DRIVER, holders[span])), pieces[span].side_bytes) for span in with_sides]
        sizes = {span: each.nbytes for span, each in pieces.items() if joined}
        makers = in_a_row(each.makers for each in made_of.values())
        return CollectRoot(goal, parts[DRIVER], form, sizes, sides, makers, self.arrivals, storing)

    def _still_right(self, made_of: dict[Span, Form]) -> Ranges:
        """What the driver has of the root that these pieces would make too.

        An fn that draws unseeded numbers gives other bits each time, and no cell may have another attempt's. So where
        items have been mapped again, both the old and the new pieces have to be blank. A copy is as good as its source.
        """
        if not self._collection or self._collection[0].stores or _root_layout(made_of) != _root_layout(self.forms):
            return []
        kept = ranges.union(self._collection[0].kept, self._collected)
        old, new = remade(self.forms, made_of)
        replaced = [*map(self.forms.__getitem__, old), *map(made_of.__getitem__, new)]
        return ranges.intersect(kept, _blank_in_all(replaced)) if replaced else kept


def _quiet(live: list[Member]) -> set[Member]:
    """A machine's nodes are counted lost a moment apart, and each would have the round planned again."""
    usual_at = median_low(member.heard.at for member in live) if live else 0.0
    return {member for member in live if member.heard.at < usual_at - LAPSE_S}


def _blank_in_all(forms: Iterable[Form]) -> Ranges:
    return functools.reduce(ranges.intersect, (ranges.union(form.blank) for form in forms))


def _root_layout(made_of: dict[Span, Form]) -> tuple[set[bytes], int]:
    forms = [form for form in made_of.values() if not form.is_absent]
    return {form.signature for form in forms}, sum(form.side_bytes for form in forms)
