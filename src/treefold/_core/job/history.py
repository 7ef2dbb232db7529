"""What the jobs of one call know together. A call with a checkpoint has many, and each is too short to judge by."""

from collections import Counter
from dataclasses import dataclass, field

from ..messages import NodeId
from .kinds import Kind
from .member import Member
from .records import WAVES
from .standing import Cause

_LASTING = (Cause.SICK, Cause.STALLED)
"""Each stage would wait for hung work to find these out again."""


@dataclass
class History:
    kind: Kind | None = None
    """That of the nodes whose values count."""
    fit_addresses: set[str] = field(default_factory=set)
    """Those at which a node could run the call. They are waited for while they restart."""
    set_aside: dict[NodeId, tuple[Cause, str]] = field(default_factory=dict)
    """Later stages begin without these nodes, and recall them if they must."""
    failed_stages: Counter[NodeId] = field(default_factory=Counter)
    """Those in a row in which a node has mapped nothing, and has failed where others succeeded."""
    longest_item_s: float = 0.0
    longest_task_s: float = 0.0
    mapped: int = 0
    """The items of this run."""
    count: int = 0
    left: int = 0
    """Of the call's items, those that are not mapped and need not wait for a stage to end."""

    def note(self, member: Member) -> None:
        """What one of the stages knows of a node."""
        self.longest_item_s = max(self.longest_item_s, member.work.longest_item_s)
        self.longest_task_s = max(self.longest_task_s, member.work.longest_task_s)
        if cause := next((each for each in _LASTING if each in member.causes), None):
            self.set_aside[member.id] = cause, member.causes[cause]
        elif member.recalls:
            self.set_aside.pop(member.id, None)

    def note_end(self, member: Member, own_failure: str) -> None:
        """A stage has succeeded. It is often over before it has proved a node sick by itself."""
        if member.work.returned:
            del self.failed_stages[member.id]
        elif own_failure:
            self.failed_stages[member.id] += 1
            if self.failed_stages[member.id] >= WAVES:
                self.set_aside[member.id] = Cause.SICK, own_failure
