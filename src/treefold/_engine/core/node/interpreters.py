"""The zygotes of callers' own Pythons. Each takes memory from its first worker's start until it is ended."""

from collections import Counter
from collections.abc import Callable, Iterable

from treefold._engine.core.node.commands import Command, EndInterpreter

IDLE_S = 60.0  # long enough for the next script of a series
MOST_IDLE = 4


class Interpreters:
    def __init__(self, commands: list[Command]) -> None:
        self._commands = commands
        self.size_of: Callable[[str], int] = lambda python: 0
        """It is 0 if the node's own zygote serves that Python's callers."""
        self.used_bytes = 0
        self._sizes: dict[str, int] = {}
        self._workers = Counter[str]()
        self._idle_since: dict[str, float] = {}
        """Those that have no workers, oldest first."""

    def serving(self, python: str) -> str:
        """It is empty for the node's own."""
        return python if python and self.size_of(python) else ""

    def bytes_to_start(self, python: str) -> int:
        return 0 if python in self._sizes else self.size_of(python)

    def idle_bytes(self) -> int:
        return sum(self._sizes[python] for python in self._idle_since)

    def leaving_bytes(self, staying: Iterable[str]) -> int:
        """What can be had once only workers of these are left."""
        return sum(self._sizes[python] for python in self._sizes.keys() - staying) if self._sizes else 0

    def worker_added(self, python: str) -> None:
        if python:
            self.used_bytes += (nbytes := self.bytes_to_start(python))
            self._sizes.setdefault(python, nbytes)
            self._workers[python] += 1
            self._idle_since.pop(python, None)

    def worker_exited(self, python: str, now: float) -> None:
        if python:
            self._workers[python] -= 1
            if not self._workers[python]:
                self._idle_since[python] = now

    def end_unused(self, now: float) -> None:
        for python, since in [*self._idle_since.items()]:
            if now - since >= IDLE_S or len(self._idle_since) > MOST_IDLE:
                self._end(python)

    def reclaim(self, nbytes: float, spared: str = "") -> int:
        """Ends idle ones until that much is free. Gives what they took."""
        freed = 0
        for python in [*self._idle_since]:
            if freed < nbytes and python != spared:
                freed += self._end(python)
        return freed

    def _end(self, python: str) -> int:
        del self._idle_since[python], self._workers[python]
        self._commands.append(EndInterpreter(python))
        self.used_bytes -= (nbytes := self._sizes.pop(python))
        return nbytes
