"""Keeps a call's inputs pinned from one of its stages to the next, so that they cross the network once."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from math import inf

from ..blocks import BlockKey
from ..messages import DriverId
from .job import NodeJob
from .ledger import Ledger

BETWEEN_STAGES_S = 10.0  # the next may be queued in its driver, behind a job that waits here for this memory


@dataclass
class Hold:
    driver: DriverId
    keys: dict[BlockKey, None] = field(default_factory=dict)
    until: float = -inf
    """From then on its blocks may go to disk, unless the call has a stage admitted."""
    has_other_nodes: bool = True
    """As its driver has last said."""


class Holds:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.by_call: dict[str, Hold] = {}
        self.resting: set[str] = set()
        """The calls that have been between stages for long. Other jobs may have their memory."""

    def pin(self, job: NodeJob, keys: list[BlockKey]) -> None:
        if job.admit.stage:
            self.by_call.setdefault(job.call, Hold(job.driver)).keys.update(dict.fromkeys(keys))
            self._ledger.pin(job.call, keys)
            self.resting.discard(job.call)

    def stage_ended(self, job: NodeJob, now: float) -> None:
        if job.admitted and (hold := self.by_call.get(job.call)):
            hold.until = now + BETWEEN_STAGES_S

    def note_other_nodes(self, driver: DriverId, *, has_some: bool) -> None:
        for hold in self.by_call.values():
            if hold.driver == driver:
                hold.has_other_nodes = has_some

    def between_stages(self, jobs: Iterable[NodeJob]) -> set[str]:
        return self.by_call.keys() - {job.call for job in jobs if job.admitted} if self.by_call else set()

    def release(self, is_over: Callable[[str, Hold], bool]) -> None:
        for call in [call for call, hold in self.by_call.items() if is_over(call, hold)]:
            self._ledger.release(call, list(self.by_call.pop(call).keys))

    def note_resting(self, jobs: Iterable[NodeJob], now: float) -> None:
        self.resting = {call for call in self.between_stages(jobs) if self.by_call[call].until <= now}
