"""The memory that a job's tasks need: what the caller declared, what the last such call showed, and what is seen."""

from dataclasses import dataclass

from treefold._engine.core.messages import Admit, DriverId
from treefold._engine.core.node.ledger import WORKER_BYTES
from treefold._engine.core.node.sizing import Precedent, Sizing

MOST_KINDS = 16  # of call, for each driver
STALE_SHARE = 0.5


@dataclass
class MemoryNeed:
    recalled_bytes: int = 0
    grown_bytes: int = 0
    """The most that a worker has grown in one task."""
    proved_bytes: int = 0
    """The same, of the tasks that have succeeded."""
    largest_bytes: int = 0
    """A worker that has kept an earlier job's heap does not grow, so only its size tells that the need remains."""
    is_frugal: bool = False
    """A task has not fitted, so workers give back what it frees. Kept for reuse, that may have been the cause."""

    def measured(self, private_bytes: int, bytes_before_task: int) -> None:
        self.grown_bytes = max(self.grown_bytes, private_bytes - bytes_before_task)
        self.largest_bytes = max(self.largest_bytes, private_bytes)

    def expected_bytes(self, admit: Admit) -> int:
        return max(WORKER_BYTES + admit.private_bytes + admit.item_bytes, self.recalled_bytes, self.grown_bytes)

    def drop_if_stale(self) -> bool:
        """Call it once several items are done. The same code may now be working on far smaller data."""
        if is_stale := 0 < self.largest_bytes < STALE_SHARE * self.recalled_bytes:
            self.recalled_bytes = 0
        return is_stale


class KnownNeeds:
    def __init__(self) -> None:
        self._known: dict[DriverId, dict[int, tuple[int, Precedent]]] = {}

    def recall(self, driver: DriverId, admit: Admit, sizing: Sizing) -> MemoryNeed:
        """`sizing` is told of the last such call."""
        nbytes, precedent = self._known.get(driver, {}).get(admit.kind, (0, None))
        if precedent:
            sizing.follow(precedent)
        return MemoryNeed(nbytes)

    def remember(self, driver: DriverId, admit: Admit, need: MemoryNeed, sizing: Sizing) -> None:
        known = self._known.setdefault(driver, {})
        known.pop(admit.kind, None)
        known[admit.kind] = max(need.grown_bytes, min(need.recalled_bytes, need.largest_bytes)), sizing.precedent()
        if len(known) > MOST_KINDS:
            del known[next(iter(known))]

    def forget(self, driver: DriverId) -> None:
        self._known.pop(driver, None)
