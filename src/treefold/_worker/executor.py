"""What runs one job's tasks for a worker, which only talks to the node and stores values.

`Runner` runs them in the worker's own process.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple, Protocol

from treefold._engine.core.form import Checking
from treefold._engine.core.parcels import Parcel, SeriesId
from treefold._engine.core.tree import Span
from treefold._engine.partials.encoding import Encoded
from treefold._guards.checks.live_items import LiveItem
from treefold._guards.checks.loaded_values import LoadedValues
from treefold._shipping.loading.guard import Check, Task
from treefold._shipping.loading.inputs import FileRange
from treefold._shipping.pack.manifest import Manifest
from treefold._shipping.pack.question import Ask

Buffers = list[list[FileRange]]


class Live(Protocol):
    """The worker's live values. See `_worker/live`."""

    loaded: LoadedValues

    def build(self, task: Task, manifest: Manifest, buffers: Buffers, ask: Ask, begin: Callable[[], None]) -> Task: ...
    def add_notes(self, checking: Checking) -> Checking: ...
    def reading(self, manifest: Manifest) -> Check: ...
    def find(self, series: SeriesId, index: int) -> LiveItem | None: ...
    def drop(self, manifest: Manifest, items: Collection[int] | None) -> None: ...


class TaskData(NamedTuple):
    """Each function maps a part of the node's memory, copy-on-write."""

    operands: Sequence[Callable[[], list[memoryview]]]
    """The partials of a merge, or the page of a map's items."""
    parcels: dict[Parcel, Callable[[], memoryview]]
    """The persisted values that it reads."""
    live: Live | None = None
    before_building: Callable[[], None] = lambda: None
    """As `on_loaded`, for a recipe of live values."""


class Executor(ABC):
    bad_items: dict[int, str]
    """The errors of those that the last task has replaced, by the indexes that it uses."""
    earlier_s = 0.0
    """What the last task had taken before it last called `on_loaded`, if that was work."""

    @abstractmethod
    def run(self, task: Task, data: TaskData, on_loaded: Callable[[], None]) -> dict[Span, Encoded]:
        """The values of its span, or of the parts before a stop. The first task loads the job."""

    # About the last task

    @abstractmethod
    def take_notes(self) -> tuple[Checking, tuple[bytes, ...]]:
        """The time that its checks took, what it has written, and what it has cached."""

    @abstractmethod
    def items_cut_short(self, error: BaseException | None) -> list[int]:
        """Those that have raised after emptying a file, or at a fault, which may strike any write."""

    @abstractmethod
    def holds_parcels(self) -> bool:
        """Whether user code has kept a persisted value's memory."""

    @abstractmethod
    def is_retried(self, error: BaseException) -> bool: ...

    @abstractmethod
    def capture(self, error: BaseException) -> bytes:
        """For the caller to raise."""

    # The job's end

    @abstractmethod
    def has_open_files(self) -> bool: ...

    @abstractmethod
    def unfinished(self) -> str:
        """An output that may lack what finished items have written to it, or nothing."""

    @abstractmethod
    def give_up(self, *, is_in_a_task: bool) -> None:
        """The node no longer wants its task, and `close` follows."""

    @abstractmethod
    def close(self) -> bool:
        """Unload the job. False if the worker has to end, as when user code has kept an input or a file."""
