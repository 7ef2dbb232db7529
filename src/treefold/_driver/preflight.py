"""A call's waits for the nodes before it has a job on them."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

from treefold._driver.call import Call
from treefold._driver.outcome import Outcome
from treefold._driver.run import PROGRESS_S
from treefold._engine.wire.pool import in_background
from treefold._errors import JobTimeout
from treefold._report.model import Progress
from treefold._report.progress import Sink
from treefold._stores.checkpoint.script import script

Result = TypeVar("Result")
_QUIET_S = 0.5  # nodes nearly always answer sooner


class Preflight:
    """It keeps up the call's progress and its timeout, which are the job's business afterwards."""

    def __init__(self, call: Call, sink: Sink | None) -> None:
        self._called_at, self._deadline, self.sink = call.tally.called_at, call.deadline, sink
        self._job = call.job
        self._thread: int | None = None
        self._error: Exception | None = None
        script.note_another_call()

    @contextlib.contextmanager
    def waiting_for(self, what: str, items: int, nodes: int) -> Iterator[None]:
        self._what, self._items, self._nodes = what, items, nodes
        self._thread, self._due_at = threading.get_ident(), time.monotonic() + _QUIET_S
        try:
            yield
        finally:
            self._thread = None
        if self._error is not None:
            raise self._error

    def aside(self, function: Callable[[], Result]) -> Result:
        """In a thread that can be left behind, since nothing interrupts a call to a file server that hangs."""
        in_background((outcome := Outcome[Result]()).settle, function)
        while not outcome._ended.wait(PROGRESS_S):
            self.tick()
        return outcome.result()

    def tick(self) -> None:
        if self._thread != threading.get_ident() or (now := time.monotonic()) < self._due_at:
            return
        if self._job.done():  # as by `treefold cancel`
            self._job.result()
        if self._deadline is not None and now >= self._deadline:
            raise JobTimeout(f"the job timed out with 0 of {self._items} items mapped, waiting for {self._what}")
        self._due_at = now + PROGRESS_S
        try:
            if self.sink and self._error is None:
                self.sink(Progress("waiting", 0, self._items, now - self._called_at, None, self._nodes, 0, self._what))
        except Exception as error:  # Raised here, it could pass for damage to the save that is being read.
            self._error = error
