"""One job as its driver runs it. Tell it what happened, then call `decide` and carry out the commands."""

from dataclasses import dataclass

from ... import _errors as errors
from ..._sizes import format_size
from .. import ranges
from ..messages import Admit, Broken, Failure, Names, NodeId, Orders, Status, ToNode
from ..node.ledger import least_bytes, usable_bytes
from .assignment import Assignment
from .member import MOST_PATIENCE_S, PATIENCE_S, Member
from .policy import Policy
from .reduction import Collect, Reduction
from .relays import Relays

TICK_S = 0.05
"""`decide` is due at least this often. A much longer gap means that the driver itself was paused."""
PAUSE_S = 0.5
REFUSED_S = 60.0
ASSUMED_LINK_RATE = 125e6


@dataclass(frozen=True)
class Send:
    node: NodeId
    message: ToNode


@dataclass(frozen=True)
class Fail:
    error: errors.JobError


@dataclass(frozen=True)
class Reraise:
    exception: bytes
    address: str


Command = Send | Collect | Fail | Reraise


def beat_s(nodes: int) -> float:
    """How often each node reports."""
    return min(0.15 + nodes / 2000, 0.5)


def refusal(admit: Admit, memories: list[int]) -> errors.InputTooLarge | None:
    """The error for a job whose inputs fit in none of these nodes' memories."""
    if least_bytes(admit) <= usable_bytes(max(memories)):
        return None
    return errors.InputTooLarge(
        f"the job needs {format_size(least_bytes(admit))} on a node ({format_size(sum(admit.buffer_sizes))} of shared"
        f" inputs, {format_size(admit.private_bytes)} in each worker and {format_size(admit.page_bytes)} of items at a"
        f" time), but the largest node has {format_size(usable_bytes(max(memories)))} for jobs, out of"
        f" {format_size(max(memories))}"
    )


class Coordinator:
    def __init__(
        self,
        admit: Admit,
        now: float,
        policy: Policy,
        *,
        deadline: float | None = None,
        link_rate: float = ASSUMED_LINK_RATE,
    ) -> None:
        self.admit = admit
        self.members: dict[NodeId, Member] = {}
        self.link_rate = link_rate
        self._deadline = deadline
        self._decided_at = self._somebody_at = now
        self._commands: list[Command] = []
        self._names: list[Names] = []
        self._touched: set[NodeId] = set()
        self._assignment = Assignment(admit, self.members, self._touched, policy.rebalance)
        self._relays = Relays(admit, self.members, self._touched)
        self.reduction = Reduction(admit, self.members, self._touched)
        self._started = self._over = False
        self._membership_changed = self._pieces_changed = False
        self._live: list[Member] = []
        self._crash: errors.WorkerCrashed | None = None

    # Events

    def node_connected(
        self,
        node: NodeId,
        address: str,
        workers: int,
        memory: int,
        now: float,
        *,
        silent: bool = False,
        unfit: str = "",
    ) -> None:
        """A first or a renewed connection. `silent`: the last job gave up on hearing from it."""
        if node not in self.members:
            slots = max(workers // self.admit.threads, 1)
            patience_s = max(PATIENCE_S, 5 * self.admit.beat_s)
            self.members[node] = member = Member(node, address, slots, now, now, patience_s, suspected=silent)
            member.sits_out = unfit or str(refusal(self.admit, [memory]) or "")
            member.role = "late" if self._started or silent else "relay"
            self._membership_changed = True
        member = self.members[node]
        if member.gone:
            member.gone, member.suspected = False, True
        if not member.sits_out:
            self._commands += [Send(node, self.admit), *(Send(node, names) for names in self._names)]
            self._touched.add(node)

    def node_disconnected(self, node: NodeId, now: float, *, gone: bool) -> None:
        """Its connection broke. `gone`: its address refuses connections, or another node answers there."""
        if member := self.members.get(node):
            member.gone |= gone
            self._suspect(member, now)

    def named(self, names: Names) -> None:
        self._names.append(names)
        self._commands += [Send(member.id, names) for member in self.members.values() if not member.sits_out]

    def heard(self, node: NodeId, status: Status, now: float) -> None:
        member = self.members[node]
        was_live, was_suspected = member.live, member.suspected
        member.update(status, now)
        if self._over:
            return
        if (pieces := dict(status.pieces)).keys() != member.pieces.keys():
            self._membership_changed |= not member.pieces.keys() <= pieces.keys()
            self.reduction.held_items += ranges.size(pieces) - ranges.size(member.pieces)
            member.pieces, self._pieces_changed = pieces, True
        if status.failure and not member.sits_out:
            self._node_failed(member, status.failure)
        if was_suspected:
            self._welcome_back(member)
        else:
            self._relays.observe(member, status)
        for broken in status.broken:
            if broken.serial > member.broken_serial:
                member.broken_serial = broken.serial
                self._transfer_broke(member, broken, now, excused=was_suspected)
        for item in status.crashing:
            self._assignment.move_crashing_item(member, item, now)
        if member.live != was_live:
            self._membership_changed = True
            if not member.live:
                self._relays.demote(member)
                self._assignment.take(member, member.wanted)
        member.note_activity(now)

    def end(self, now: float) -> None:
        """The job is over, however that came about."""
        self._over = True
        for member in self.members.values():
            member.timeline.append((now, None))

    # Decisions

    def decide(self, now: float) -> list[Command]:
        if not self._over:
            self._suspect_the_silent(now)
            if self._membership_changed:
                self._live = [member for member in self.members.values() if member.live]
            if error := self._hopeless(now):
                self._fail(Fail(error))
            elif self._live:
                self._started = True
                self._plan(self._live, now)
        for node in sorted(self._touched):
            member = self.members[node]
            if not (self._over or member.gone or member.sits_out):
                member.serial += 1
                last_try = list(self._assignment.last_try)
                orders = Orders(self.admit.job, member.serial, member.wanted, member.sources, last_try, member.round)
                self._commands.append(Send(node, orders))
                member.note_activity(now)
        self._touched.clear()
        commands, self._commands = self._commands, []
        return commands

    def waiting_for(self) -> str:
        """Why nothing is happening, or "" if something is."""
        members = self.members.values()
        if any(member.live for member in members):
            return ""
        if any(member.state == "waiting" and not member.suspected for member in members):
            return "memory that other jobs are using"
        return "a node to answer"

    def _plan(self, live: list[Member], now: float) -> None:
        self._relays.outdated |= self._membership_changed
        self._relays.plan(live)
        self.link_rate = self._relays.link_rate or self.link_rate
        self._assignment.finish_steals(now)
        if self._membership_changed:
            self._assignment.cover_orphans(live, now)
        changed = self._membership_changed or self._pieces_changed
        if collect := self.reduction.plan(live, now, changed=changed):
            self._commands.append(collect)
        if changed:
            self._assignment.drop_finished_elsewhere(live, now)
        if not self.reduction.is_tiled:
            self._assignment.help_the_late(live, self.link_rate, now)
        self._membership_changed = self._pieces_changed = False

    def _hopeless(self, now: float) -> errors.JobError | None:
        if self._deadline is not None and now >= self._deadline:
            done = sum(member.status.work.items for member in self.members.values() if member.status)
            waiting = f", waiting for {self.waiting_for()}" if self.waiting_for() else ""
            return errors.JobTimeout(f"the job timed out with {done} of {self.admit.count} items mapped{waiting}")
        if self._live:
            self._somebody_at = now
            return None
        if self._crash:
            return self._crash
        left = [member for member in self.members.values() if not member.gone]
        if left:
            self._somebody_at = now
        elif now - self._somebody_at >= REFUSED_S:
            lost = ", ".join(sorted({member.address for member in self.members.values()})[:10])
            return errors.NoNodesLeft(f"every node has refused connections for {REFUSED_S:.0f} s: {lost}")
        if left and all(member.sits_out for member in left):
            reasons = "; ".join(f"{member.address}: {member.sits_out}" for member in left[:3])
            kinds = {member.status.failure.kind for member in left if member.status and member.status.failure}
            kind = errors.JobError if "broken" in kinds else errors.OutOfMemory if kinds else errors.InputTooLarge
            return kind(f"no node can run the job. {reasons}")
        return None

    def _fail(self, command: Fail | Reraise) -> None:
        self._over = True
        self._commands.append(command)

    def _node_failed(self, member: Member, failure: Failure) -> None:
        if failure.kind in ("memory", "broken"):
            member.sits_out = failure.text
        elif failure.kind == "raised":
            self._fail(Reraise(failure.exception, member.address))
        elif failure.kind == "changed":
            self._fail(Fail(errors.InputChanged(f"on node {member.address}, {failure.text}")))
        else:
            # The node may be at fault. An item has had its last try on another by now, but a merge has not.
            is_final = self._crash or self._assignment.last_try
            self._crash = errors.WorkerCrashed(f"on node {member.address}, {failure.text}")
            if is_final:
                self._fail(Fail(self._crash))
            else:
                member.sits_out = failure.text

    # Suspicion

    def _suspect_the_silent(self, now: float) -> None:
        gap_s, self._decided_at = now - self._decided_at, now
        if gap_s > PAUSE_S:
            self._somebody_at += gap_s
        for member in self.members.values():
            if gap_s > PAUSE_S:
                member.heard_at = min(member.heard_at + gap_s, now)
            if now - member.heard_at > member.patience_s and not (member.suspected or member.sits_out):
                member.patience_s = min(2 * member.patience_s, MOST_PATIENCE_S)
                self._suspect(member, now)

    def _suspect(self, member: Member, now: float) -> None:
        member.suspected = self._membership_changed = True
        self._relays.demote(member)
        member.note_activity(now)

    def _welcome_back(self, member: Member) -> None:
        for other in member.cut_from:  # its silence explains why they could not reach it
            self.members[other].cut_from.discard(member.id)
        member.cut_from.clear()
        if member.live:
            self._assignment.withdraw_spares(member)

    def _transfer_broke(self, member: Member, broken: Broken, now: float, *, excused: bool) -> None:
        if broken.round:
            self.reduction.collection_broke(broken.round, now)
        other = self.members.get(broken.peer)
        if other and broken.unreachable and not excused and not other.suspected:
            member.cut_from.add(other.id)
            other.cut_from.add(member.id)
            self._relays.outdated = True
