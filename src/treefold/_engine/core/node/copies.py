"""Fetches other nodes' pieces outside a round, one at a time."""

from treefold._engine.core.messages import Copy, JobId
from treefold._engine.core.node.commands import Command, FetchPiece, StopCopy, ValueId
from treefold._engine.core.node.ledger import Ledger


class Copies:
    def __init__(self, job: JobId, ledger: Ledger, commands: list[Command]) -> None:
        self._job, self._ledger, self._commands = job, ledger, commands
        self.awaited: list[Copy] = []
        """The first is on its way."""
        self.value: ValueId | None = None
        """Where it goes."""

    def want(self, copies: list[Copy]) -> None:
        """A transfer that has begun goes on if it is still among them. One that has failed waits to be dropped."""
        if self.value is not None and (current := self.awaited[0]) in copies:
            self.awaited = [current, *(copy for copy in copies if copy != current)]
            return
        if self.value is not None:
            self._ledger.discard(self.value)
            self._commands.append(StopCopy(self._job))
        self.awaited = copies
        self._fetch_next()

    def arrived(self) -> Copy:
        copy, *self.awaited = self.awaited
        self._fetch_next()
        return copy

    def _fetch_next(self) -> None:
        self.value = None
        if self.awaited:
            self.value, copy = self._ledger.reserve(self._job, 0), self.awaited[0]
            self._commands.append(FetchPiece(self._job, 0, copy.span, copy.source, self.value, copy.patience_s))
