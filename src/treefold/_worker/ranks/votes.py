"""Has a group's ranks all take a cached value that they have kept from an earlier call, or all make it again.

Making it may be collective, so they must not differ. But they cannot wait for each other, since only some may call
the function. So the first to miss decides. A later one that lacks the value is never answered, and the group retires.
"""

import os
import socket
import threading
from collections import Counter

from treefold._engine.core.messages import JobId

MOST_VOTES = 1000
"""For one function in one job. Then nothing more is taken, since a memo's entry costs less than a vote."""
_LONGEST_BYTES = 1024


class Voter:
    """A rank's side."""

    def __init__(self, leader: socket.socket) -> None:
        self._leader, self._pid, self._lock = leader, os.getpid(), threading.Lock()

    def may_take(self, job: JobId, misses: Counter[str], cache: str, has_it: bool) -> bool:
        """`misses` counts the job's."""
        if os.getpid() != self._pid:
            return False
        with self._lock:
            misses[cache] += 1
            if misses[cache] > MOST_VOTES:
                return False
            self._leader.send(f"{int(has_it)} {job} {misses[cache]} {cache}".encode())
            return self._leader.recv(1) == b"1"


class Teller:
    """The leader's side."""

    def __init__(self) -> None:
        self._verdicts: dict[JobId, dict[str, str]] = {}

    def answer(self, rank: socket.socket) -> bool:
        """False if the rank cannot do as another has done."""
        has_it, job, miss = rank.recv(_LONGEST_BYTES).decode().split(" ", 2)
        verdict = self._verdicts.setdefault(job, {}).setdefault(miss, has_it)
        if can_follow := verdict == "0" or has_it == "1":
            rank.send(verdict.encode())
        return can_follow

    def forget(self, job: JobId) -> None:
        self._verdicts.pop(job, None)
