"""What a job's files held when workers used them, for a later run that finds other times on them.

Nodes take the digests, while the job goes on. One counts only if the file still has the times that the worker found.
"""

import contextlib
import heapq
import secrets
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Protocol

from treefold._errors import NoNodesLeft
from treefold._guards.evidence.states import BYTES, CONTENT, DATE, PENDING, Use, size_in
from treefold._system.file_stamps import LATER_BYTES_PER_S
from treefold._system.waiting import Latch

_FIRST_BYTES, _LEAST_BYTES = 4 << 30, 64 << 10
"""How much a call may have read at once, and what it costs to open a file."""
_SAVE_WAITS_S = 3.0
_FILES_A_QUESTION, _FIRST_PAUSE_S, _LONGEST_PAUSE_S = 500, 0.002, 1.0
_PATIENCE_S, _SLOWEST_BYTES_PER_S = 60.0, 5e6


class StatesOnNodes(Protocol):
    def __call__(self, uses: Sequence[tuple[str, str]], most_nodes: int | None = None, /) -> list[set[str]]:
        """For each way and name, the states on the nodes that answer."""


class FileContents:
    """A *version* is a `Use` whose `how` is the kind of content, `BYTES`, `DATE` or `PARTS`."""

    def __init__(self, states_on_nodes: StatesOnNodes) -> None:
        self._states_on_nodes, self._token = states_on_nodes, secrets.token_hex(8)
        self._began, self._spent_bytes = time.monotonic(), 0
        self._wanted: list[tuple[bool, int, Use]] = []
        self._found: list[tuple[Use, str]] = []
        self._known: dict[Use, str] = {}
        self._idle = Latch()
        self._idle.set()
        self.is_stopped = False

    def want(self, version: Use, *, can_wait: bool) -> None:
        heapq.heappush(self._wanted, (can_wait, cost_of(version), version))

    def news(self) -> list[tuple[Use, str]]:
        """Of those wanted, the smallest first. Inputs may be terabytes, so a large one waits for the call to age."""
        if self._idle.is_set and (batch := self._affordable()):
            self._idle = Latch()
            try:
                threading.Thread(target=self._find, args=(batch,), daemon=True, name="treefold-contents").start()
            except RuntimeError:  # No thread is to be had.
                self._find(batch)
            self._idle.wait(_SAVE_WAITS_S)
        return [self._found.pop() for _ in range(len(self._found))]

    def now(self, versions: Iterable[Use]) -> dict[Use, str]:
        """Without those that no node can give."""
        versions = list(versions)
        self._known.update(self._ask([each for each in versions if each not in self._known]))
        return {each: self._known[each] for each in versions if each in self._known}

    def _affordable(self) -> list[Use]:
        batch, allowed = [], _FIRST_BYTES + LATER_BYTES_PER_S * (time.monotonic() - self._began)
        while self._wanted and self._spent_bytes + self._wanted[0][1] <= allowed:
            _, cost, version = heapq.heappop(self._wanted)
            self._spent_bytes += cost
            batch.append(version)
        return batch

    def _find(self, batch: list[Use]) -> None:
        try:
            with contextlib.suppress(NoNodesLeft, RuntimeError):  # The cluster may have been closed.
                for found in self._ask(batch):
                    self._found.append(found)
        finally:
            self._idle.set()

    def _ask(self, versions: list[Use]) -> Iterable[tuple[Use, str]]:
        """One node is asked first, or all would read a file that they share."""
        for start in range(0, len(versions), _FILES_A_QUESTION):
            left = versions[start : start + _FILES_A_QUESTION]
            for most_nodes in (1, None):
                waiting, left, pause_s = left, [], _FIRST_PAUSE_S
                deadline = time.monotonic() + _PATIENCE_S + sum(map(cost_of, waiting)) / _SLOWEST_BYTES_PER_S
                while waiting and not self.is_stopped and time.monotonic() < deadline:  # A file system may hang.
                    asked, waiting = waiting, []
                    questions = [
                        (f"{CONTENT}{self._token} {how} {_size_and_times(state)}", name) for how, name, state in asked
                    ]
                    for version, answers in zip(asked, self._states_on_nodes(questions, most_nodes), strict=True):
                        if len(contents := answers - {"", PENDING}) == 1:
                            yield version, contents.pop()
                        elif PENDING in answers and not contents:
                            waiting.append(version)
                        else:
                            left.append(version)
                    time.sleep(pause_s * bool(waiting))
                    pause_s = min(1.5 * pause_s, _LONGEST_PAUSE_S)
                left += waiting


def contents_among(uses: Iterable[Use]) -> dict[Use, set[str]]:
    """Those of a save, by version."""
    contents = defaultdict[Use, set[str]](set)
    for use in uses:
        if use.how in (BYTES, DATE):
            state, _, content = use.state.partition("\0")
            contents[use._replace(state=state)].add(content)
    return contents


def _size_and_times(state: str) -> str:
    return state.partition(" -> ")[0]


def cost_of(version: Use) -> int:
    return max(size_in(version.state) * (version.how != DATE), _LEAST_BYTES)
