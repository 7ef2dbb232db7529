"""A node that meets a bug of ours stops, and is often started again. A job that keeps striking it has to end."""

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.timings import RETRY_S
from treefold._errors import JobError

MOST_TIMES = 3


class Bugs:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._most_items = 0
        self._times: list[float] = []
        """When nodes have stopped since the job last advanced. Those that go together count once."""
        self._addresses: set[str] = set()
        self.last = ""

    def stopped(self, member: Member, bug: str, now: float) -> None:
        self._note_headway()
        self._times += [now] * (not self._times or now >= self._times[-1] + RETRY_S)
        self._addresses.add(member.address)
        self.last = f"node {member.address} stopped at a bug in treefold: {bug}"

    def error(self) -> JobError | None:
        """Not while a node that has been spared is at work."""
        if len(self._times) >= MOST_TIMES:
            self._note_headway()
        if len(self._times) < MOST_TIMES:
            return None
        if any(each.heard.running and each.address not in self._addresses for each in self._roster.live):
            return None
        return JobError(
            f"nodes have stopped {len(self._times)} times while the job made no progress. Last, {self.last}"
        )

    def _note_headway(self) -> None:
        if (items := ranges.size(self._roster.done()) + ranges.size(self._roster.goals.delivered)) > self._most_items:
            self._most_items, self._times, self._addresses = items, [], set()
