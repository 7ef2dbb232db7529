"""What one node has said of a job. Its statuses write it, and planners only read it."""

from dataclasses import dataclass, field

from treefold._engine.core.form import Form
from treefold._engine.core.messages import Beat, Running, State, Status, Work
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import PATIENCE_S
from treefold._engine.core.tree import Span


@dataclass(slots=True)
class Heard:
    """`Status` says what most of the fields mean. Here they also have a value before the first has come."""

    at: float
    status: Status | None = None
    status_at: float = 0.0
    clock: float = 0.0
    """Its own, at its last heartbeat."""
    state: State = "asked"
    may_map: bool = False
    has_inputs: bool = False
    awaits_items: bool = False
    acknowledged: int = 0
    """The serial of the last orders that it has seen."""
    running: list[Running] = field(default_factory=list)
    tasks: int = 0
    """How many it runs, whether or not they are listed."""
    mapping: Ranges = field(default_factory=list)
    done: Ranges = field(default_factory=list)
    pieces: dict[Span, Form] = field(default_factory=dict)
    """Those two leave out what has been delivered, even if the node has yet to hear of that."""
    work: Work = field(default_factory=Work)
    sound: Ranges = field(default_factory=list)
    """The last that its work has listed. A node forgets them when it drops the job of a silent driver."""
    broken_serial: int = 0
    timings: list[tuple[int, int, float]] = field(default_factory=list)
    """Those of its last status, without any pause of the node."""
    pause: tuple[float, float] = (0.0, 0.0)
    """The length and the end of the last, by its own clock."""
    ready_at: float | None = None
    """When it first said that it may map."""
    progress_clock: float = 0.0
    """When, by its own clock, it last finished a task or had none to finish."""
    itemless_s: float = 0.0
    """The seconds that its slots have been free with no item to begin."""

    @property
    def runs_a_map(self) -> bool:
        """Unlike `mapping`, this leaves out finished maps whose stand-ins await a witness."""
        return any(task.is_map for task in self.running)

    @property
    def longest_running_s(self) -> float:
        return max((task.age_s for task in self.running), default=0.0)

    @property
    def longest_task_s(self) -> float:
        """Of those that it has finished."""
        return self.work.longest_task_s

    @property
    def stalled_s(self) -> float:
        return self.status.clock - self.progress_clock if self.status else 0.0

    def is_hindered(self, overdue_s: float) -> bool:
        return self.stalled_s >= overdue_s or self.longest_running_s >= overdue_s

    def update(self, status: Status, now: float) -> None:
        self._note_timings(status, self.clock if self.running else status.clock)
        self.clock = status.clock
        self.status, self.at, self.state, self.acknowledged = status, now, status.state, status.serial
        self.may_map, self.has_inputs, self.awaits_items = status.may_map, status.has_inputs, status.awaits_items
        self.running, self.mapping, self.done, self.work = status.running, status.mapping, status.done, status.work
        self.sound = status.work.sound or self.sound
        self.status_at, self.tasks = now, len(status.running) + status.unlisted_tasks
        if status.may_map and self.ready_at is None:
            self.ready_at = now

    def note_beat(self, beat: Beat, now: float) -> None:
        """After a pause the clock stays, so that the next status shows the gap."""
        self.at, self.clock = now, beat.clock if beat.clock - self.clock <= PATIENCE_S else self.clock

    def _note_timings(self, status: Status, since: float) -> None:
        """A pause would make the next call take the items that it struck for long ones."""
        if status.clock - since > PATIENCE_S:
            self.pause = status.clock - since, status.clock
        pause_s, ended = self.pause
        least_s = pause_s + max(since - ended, 0.0)  # of a task that began before it
        self.timings = status.timings
        if pause_s:
            self.timings = [(start, stop, s - pause_s * (s > least_s)) for start, stop, s in status.timings]
