"""The items whose maps have written a file or started a program, by what the kernel has shown their workers.

Only those can have a file cut short that is worth mending: if the attempt that counts wrote nothing, so would another.
"""

from treefold._engine.core import ranges
from treefold._engine.core.messages import NodeId, Status
from treefold._engine.core.ranges import Ranges


class Writers:
    def __init__(self, known: Ranges) -> None:
        """`known` have written in an earlier job."""
        self.known = known
        self._told: dict[tuple[NodeId, float], Ranges] = {}
        """By each node, and by when it was given the job, since it may forget that."""
        self.exist: bool | None = True if known else None
        """None until a map has returned."""

    def heard(self, node: NodeId, status: Status) -> bool:
        """True if it tells of the job's first."""
        is_first = bool(status.work.written) and not self.exist
        if status.work.written:
            self._told[node, status.since], self.exist = status.work.written, True
        elif status.work.returned and self.exist is None:
            self.exist = False
        return is_first

    def items(self) -> Ranges:
        """For any thread."""
        return ranges.union(self.known, *self._told.copy().values())
