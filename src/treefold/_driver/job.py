"""The future that `submit` returns."""

from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from .._report.model import Report

Result = TypeVar("Result")


class Job(Future[Result]):
    """A `concurrent.futures.Future` whose `cancel` also stops work that has begun."""

    def __init__(self) -> None:
        super().__init__()
        self._reporter: Future[Callable[[], Report]] = Future()
        # To the base class it stays pending, which is what lets it be cancelled.
        self.add_done_callback(lambda job: job.cancelled() and job.set_running_or_notify_cancel())

    def running(self) -> bool:
        return not self.done()

    @property
    def report(self) -> Report:
        """What the job did. Waits for it to end, with a result or without."""
        return self._reporter.result()()
