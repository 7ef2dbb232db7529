"""The files of jobs whose items write. Each is as the last attempt to begin at its item leaves it: whole, or cut short.

An attempt on a node that its driver does not hear has no lease, and so spoils nothing.
"""

import sys
from collections import defaultdict
from collections.abc import Container, Hashable, Mapping
from dataclasses import dataclass, replace
from random import Random

from treefold._engine.core.messages import JobId, NodeId
from treefold._engine.core.node.commands import Task
from treefold._engine.core.tree import Span

from .overlaps import Contacts
from .scenario import JobSpec, Scenario
from .values import Violation


@dataclass
class _Attempt:
    span: Span
    has_a_lease: bool
    is_whole: bool = False


def with_writers(scenario: Scenario, seed: int) -> Scenario:
    random = Random(f"{seed} writes")
    return replace(scenario, jobs=[replace(job, writes=random.random() < 0.5) for job in scenario.jobs])


class Files:
    def __init__(self, contacts: Contacts, specs: Mapping[JobId, JobSpec]) -> None:
        self._contacts, self._specs = contacts, specs
        self._attempts: dict[JobId, list[_Attempt]] = defaultdict(list)
        """In the order of their beginning."""
        self._latest: dict[Hashable, _Attempt] = {}

    def began(self, node: NodeId, worker: Hashable, task: Task) -> None:
        self._latest.pop(worker, None)
        if self._specs[task.job].writes and task.kind == "map" and not (task.is_dry or task.doubted):
            self._latest[worker] = attempt = _Attempt(task.span, self._contacts.answers(node, task.job))
            self._attempts[task.job].append(attempt)

    def finished(self, worker: Hashable, span: Span) -> None:
        """`span` is less than its task's if it was stopped."""
        if attempt := self._latest.pop(worker, None):
            attempt.span, attempt.is_whole = span, True

    def spare(self, worker: Hashable) -> None:
        """Its node has seen that it has no file open."""
        if attempt := self._latest.pop(worker, None):
            attempt.has_a_lease = False

    def check(self, job: JobId, but: Container[int], within: Span = (0, sys.maxsize)) -> None:
        """A task is cut short at its first item. One that is still running counts as cut."""
        later: list[Span] = []
        for attempt in reversed(self._attempts[job]):
            item = attempt.span[0]
            if attempt.is_whole:
                later.append(attempt.span)
            elif not within[0] <= item < within[1]:
                continue
            elif attempt.has_a_lease and item not in but and not any(start <= item < stop for start, stop in later):
                raise Violation(f"cut short: the file of item {item} of {job}")
