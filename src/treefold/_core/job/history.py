"""What the jobs of one call know together. A call with a checkpoint has many, and each is too short to judge by."""

from collections import Counter
from dataclasses import dataclass, field

from ..messages import NodeId
from ..timings import NO_NODES_S
from .kinds import Kind
from .member import Member
from .records import WAVES

FIRST_PAUSE_S, MOST_DOUBLINGS = 60.0, 4
MOST_SPARE_TRIES, LEAST_SPARE_PATIENCE_S = 8, 10.0


@dataclass
class History:
    kind: Kind | None = None
    """That of the nodes whose values count."""
    lost_kind: tuple[Kind, float] | None = None
    """The one before it, and when the call gave up its nodes, if it had not failed there."""
    fit_addresses: set[str] = field(default_factory=set)
    """Those at which a node could run the call. They are waited for while they restart."""
    away_since: dict[str, float] = field(default_factory=dict)
    """When the node at an address last went, or began to leave. That may have been before the call."""
    set_aside: dict[NodeId, tuple[float, str]] = field(default_factory=dict)
    """Until when stages begin without a node, and why. They recall it if they must."""
    hung_stages: Counter[NodeId] = field(default_factory=Counter)
    """Those in a row in which a node has mapped nothing, and has hung where others succeeded."""
    have_failed: set[NodeId] = field(default_factory=set)
    """Those on which an attempt has."""
    faults: Counter[NodeId] = field(default_factory=Counter)
    """For each, how often the items failed, there or anywhere, that failed there and then succeeded elsewhere."""
    spare_tries: int = MOST_SPARE_TRIES
    """A stage ends too soon for other items to show that the nodes on which one has failed share a fault."""
    longest_item_s: float = 0.0
    longest_task_s: float = 0.0
    supplied: set[NodeId] = field(default_factory=set)
    """Those that have had all the inputs. In later stages the others get them from these, and not from the driver."""
    mapped: int = 0
    """The items of this run."""
    count: int = 0
    left: int = 0
    """Of the call's items, those that are not mapped and need not wait for a stage to end."""

    def note(self, member: Member) -> None:
        """What one of the stages knows of a node."""
        self.longest_item_s = max(self.longest_item_s, member.heard.work.longest_item_s)
        self.longest_task_s = max(self.longest_task_s, member.heard.work.longest_task_s)
        if member.heard.has_inputs or member.heard.work.items:
            self.supplied.add(member.id)

    def is_behind(self, node: NodeId) -> bool:
        return bool(self.supplied) and node not in self.supplied

    def note_end(self, member: Member, own_failure: str, now: float) -> None:
        """Each stage would wait for a node that hangs, so it gets its chances after longer and longer pauses."""
        if member.heard.work.returned:
            del self.hung_stages[member.id]
            self.set_aside.pop(member.id, None)
        elif (
            own_failure and member.heard.status and not member.heard.status.failed_at
        ):  # only the driver knows of a stall
            self.hung_stages[member.id] += 1
            if (again := self.hung_stages[member.id] - WAVES) >= 0 and not self.why_set_aside(member.id, now):
                self.set_aside[member.id] = now + FIRST_PAUSE_S * 2 ** min(again, MOST_DOUBLINGS), own_failure

    def was_at_fault(self, node: NodeId) -> bool:
        """One passing error says nothing of later stages. A fault that is repeated or shared does."""
        return self.faults[node] > 1

    @property
    def spare_patience_s(self) -> float:
        """How long a spare try waits for a core, which the call's other stages may have."""
        return max(LEAST_SPARE_PATIENCE_S, 2 * self.longest_task_s)

    def lately_away(self, now: float) -> set[str]:
        """The addresses whose nodes may be restarting, unless they are back."""
        return {address for address, at in self.away_since.items() if now < at + NO_NODES_S}

    def why_set_aside(self, node: NodeId, now: float) -> str:
        until, why = self.set_aside.get(node, (now, ""))
        return why if now < until else ""
