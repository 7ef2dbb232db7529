"""The future that `submit` returns."""

import contextlib
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from typing import Any, TypeVar

from .._errors import JobError, OutOfMemory
from .._report.report import Report
from .._wire.pool import in_background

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


def fail(job: Job[Any], error: BaseException) -> None:
    """End a job for what went wrong in the driver. From any thread."""
    if not isinstance(error, JobError):
        cause = error
        if isinstance(cause, MemoryError):
            error = OutOfMemory(f"the calling process ran out of memory. {cause}")
        else:
            error = JobError(f"treefold's driver, in the calling process, failed with {cause!r}")
        error.__cause__ = cause

    def settle() -> None:
        with contextlib.suppress(InvalidStateError):  # it is over already
            job.set_exception(error)

    try:
        in_background(settle)  # the future's callbacks are user code, which should not hold up the loop
    except RuntimeError:  # no thread can start
        settle()
