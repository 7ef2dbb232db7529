"""A job's two ends in the driver: the `Source` of all that goes to its nodes, and the `Recipient` of its value.

A call's `PackedJob` is both. A repair's `RepeatedJob` is only a source, whose values stay on the nodes.
"""

from collections.abc import Callable
from typing import Any, NoReturn, Protocol

from treefold._engine.core.job.goals import Verdict
from treefold._engine.core.tree import Span
from treefold._errors import JobError
from treefold._shipping.call.delivery import Op
from treefold._shipping.call.instructions import LateInstructions
from treefold._shipping.call.sections import SectionValues
from treefold._shipping.pack.buffers import Buffer
from treefold._shipping.pack.identity import Originals
from treefold._shipping.pack.moment import Moment
from treefold._shipping.pack.question import Question
from treefold._system.waiting import Readers


class Recipient(Protocol):
    count: int
    is_submitted: bool
    """Otherwise the caller waits, and takes the last step itself."""
    readers: Readers
    moment: Moment
    sections: SectionValues

    def originals(self) -> Originals: ...
    def take_callers_settings(self) -> None: ...
    def note_bad_items(self, span: Span, errors: dict[int, str]) -> None: ...
    def bad_items(self) -> dict[int, str]: ...
    def add_warning(self, text: str) -> None: ...
    def check(self) -> None: ...
    def deliver(self, root: memoryview) -> Any: ...
    def finish(self, load: Callable[[Op], Any]) -> Any: ...


class Source(Protocol):
    # What nodes are sent

    blocks: list[Buffer]
    digests: bytes
    """Those of the blocks, if they are known already."""
    readers: Readers
    """A thread is among these while it serves a node."""
    moment: Moment
    """`page` and `answer` run inside it."""

    def page(self, number: int) -> list[memoryview]: ...
    def answer(self, question: Question[Any]) -> list[memoryview]: ...

    # Which nodes suit it

    folder: bytes
    libraries: frozenset[str]
    processor: str
    instructions: LateInstructions

    @property
    def requirements(self) -> dict[str, str]: ...
    def packages_in_use(self) -> set[str]: ...

    # What it hears, on the loop

    def follow(self, verdicts: dict[int, Verdict]) -> None: ...
    def note_findings(self, findings: list[bytes]) -> None: ...
    def add_notes(self, notes: list[bytes]) -> None: ...

    # How it ends

    @property
    def recipient(self) -> Recipient | None: ...
    def fail(self, error: JobError) -> NoReturn: ...
    def reraise(self, exception: bytes, node: str) -> NoReturn: ...
