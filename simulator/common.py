"""What all the hosts of one scenario share. It knows nothing of nodes or drivers."""

from abc import ABC, abstractmethod
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from random import Random
from typing import Any

from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.messages import JobId
from treefold._engine.core.tree import Span

from .clock import Clock
from .files import Files
from .in_order import Loop
from .network import Host, Network
from .overlaps import Contacts, Overlaps
from .saves import Saves
from .scenario import DEPARTURES, DRIVER_FAULTS, Phase, Scenario
from .sections import Sections


@dataclass(frozen=True)
class Mishap:
    """A fault made a sound task fail."""

    node: Host
    span: Span
    at: float
    sickness: int | None
    """Which of its machine's sicknesses it was part of, if any."""

    @property
    def has_passed(self) -> bool:
        return not self.node.machine.sickness or self.sickness != self.node.machine.times_fallen_sick


class Common(ABC):
    def __init__(
        self, scenario: Scenario, *, tracing: bool = False, coordinator_type: type[Coordinator] = Coordinator
    ) -> None:
        self.scenario, self._tracing, self.coordinator_type = scenario, tracing, coordinator_type
        self.random, self.clock = Random(scenario.seed), Clock()
        self.network = Network(self.clock, scenario.latency_s)
        self.specs = {f"job{number}": spec for number, spec in enumerate(scenario.jobs)}
        self.sections = {job: self._sections_of(job) for job, spec in self.specs.items() if spec.sections}
        self.hosts: dict[str, Host] = {}
        """Every node and driver that there has been."""
        self.mishaps: dict[JobId, list[Mishap]] = defaultdict(list)
        self.garbled: dict[tuple[JobId, int], list[Host]] = defaultdict(list)
        """Where sound items have raised an exception of the kind that ends no task."""
        self.unwitnessed: dict[JobId, set[int]] = defaultdict(set)
        """Items whose stand-ins were upheld while no other sound node was at hand."""
        self.hangs: Counter[tuple[JobId, int]] = Counter()
        """By the first item of the task."""
        self.hung_on: dict[tuple[JobId, int], set[Host]] = defaultdict(set)
        """The nodes of those hangs that had finished one of the job's items. A bad item has to try the others too."""
        self.mapped_on: dict[JobId, set[Host]] = defaultdict(set)
        self.bad_tries_s: dict[tuple[JobId, int], dict[Host, float]] = defaultdict(dict)
        """What one try at a bad item takes, for each node that has begun one."""
        self.longest_item_s: dict[JobId, float] = {}
        """Of those that have finished, each as the mean of its task."""
        self.ended: dict[JobId, Any] = {}
        """The run of each job that is over, or None if its driver died."""
        self.contacts = Contacts(self.clock)
        self.files = Files(self.contacts, self.specs)
        self.overlaps = Overlaps(self.clock, self.contacts, self.specs, self.ended)

    @abstractmethod
    def reached(self, phase: Phase) -> None:
        """Some job has come to this phase."""

    @abstractmethod
    def item_failed(self, run: Any) -> None:
        """An `imap` has a new end."""

    @abstractmethod
    def job_ended(self, run: Any, outcome: set[int] | Exception) -> None:
        """A driver's run of a job is over."""

    def salt(self, job: JobId) -> int:
        sections = self.specs[job].sections
        return sections.resumes if sections and sections.resumes is not None else int(job.removeprefix("job"))

    def _sections_of(self, job: JobId) -> Sections:
        """Saves keep their promise while nodes and drivers are lost, but not while a node holds up every round."""
        spec, scenario = self.specs[job], self.scenario
        if spec.sections.body_s:
            return Loop(spec, self.salt(job))
        if not spec.sections.cadence:
            return Sections(spec, self.salt(job))
        has_only_losses = all(
            each.kind in ("kill", "power_off", *DEPARTURES, *DRIVER_FAULTS) for each in scenario.faults
        )
        has_short_items = max(b - a for a, b in pairwise(spec.elapsed_s)) < 30 and spec.merge_s < 1
        is_promised = has_only_losses and has_short_items and not spec.sections.cadence_from_s
        return Saves(spec, self.salt(job), sum(node.workers for node in scenario.nodes) if is_promised else None)

    def trace(self, who: str, verb: str, what: object) -> None:
        if self._tracing:
            print(f"{self.clock.now:9.4f} {who} {verb} {what!r}")
