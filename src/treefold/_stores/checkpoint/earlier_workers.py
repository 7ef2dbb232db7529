"""A worker of an earlier run may only have been paused, and write on through a file that it has open."""

from collections import defaultdict
from collections.abc import Iterable

from treefold._guards.evidence.signatures import job_that_may_write, never_replace
from treefold._guards.evidence.states import EXPOSED, JOB, LEFT, REMOVED, TAKEN_OVER, Use, is_of_a_file, state_of
from treefold._stores.checkpoint.contents import StatesOnNodes
from treefold._system.descriptors import open_paths

_MOST_JOBS = 32
"""A worker gives their ids to its tracer as one path."""


class EarlierWorkers:
    def __init__(self, states_on_nodes: StatesOnNodes) -> None:
        self._states_on_nodes = states_on_nodes
        self._jobs: list[str] = []
        """The ids of their jobs, the latest first."""
        self._taken_over: dict[str, str] = {}
        """Outputs that they had begun, with their times after this run's task had written them."""
        self._tasks = defaultdict[str, set[object]](set)
        self.exposed: set[str] = set()
        """Outputs in which their writes could not be told from this run's."""

    def note_abandoned(self, jobs: Iterable[str]) -> None:
        self._jobs += jobs

    def adopt(self, uses: Iterable[Use]) -> None:
        self._jobs += reversed([use.name for use in uses if use.how == JOB and use.name not in self._jobs])

    def latest_jobs(self) -> tuple[str, ...]:
        return tuple(self._jobs[:_MOST_JOBS])

    def spare_open_files(self) -> None:
        """This process would keep the old one, if a task put another file in its place."""
        for path in open_paths().values() if self._jobs else ():
            if is_of_a_file(state_of(LEFT, path)) and job_that_may_write(path, self._jobs):
                never_replace(path)

    def note(self, uses: list[Use], task: object) -> None:
        for how, path, state in uses if self._jobs else ():
            if how == TAKEN_OVER and (both := state.split("\0"))[0] in self._jobs:
                self._taken_over[path] = both[1]
            elif state == EXPOSED:
                self.exposed.add(path)
            elif how == REMOVED or (how == LEFT and is_of_a_file(state)):
                self._tasks[path].add((task, state))

    def spoilt(self) -> list[str]:
        """The outputs that have changed since, though no other task of this run has written them."""
        files = [(path, times) for path, times in self._taken_over.copy().items() if len(self._tasks[path]) == 1]
        found = zip(files, self._states_on_nodes([(LEFT, path) for path, _ in files]) if files else (), strict=True)
        return sorted(
            path
            for (path, times), now in found
            if any(map(is_of_a_file, now)) and all(each.split()[:2] != times.split()[:2] for each in now)
        )
