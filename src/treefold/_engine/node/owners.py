"""Brings events from any thread to the node's event loop, and decides whom an exception fails.

Whatever is done for one job, on the loop or on a thread, has that job as its owner. An exception fails only the owner.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import TypeVar

from treefold._engine.core.messages import Failure, JobId
from treefold._engine.core.node.commands import WorkerId
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.node.disk import BadReadBack, NoRoom
from treefold._engine.wire.pool import Cancelled, in_background

TRY_AGAIN_S, GIVE_UP_S = 0.2, 2.0  # idle workers and threads have ended by the second
_Answer = TypeVar("_Answer")
_log = logging.getLogger("treefold.node")


class Owners:
    def __init__(self, scheduler: Scheduler, decide: Callable[[], None], drop_idle: Callable[[], None]) -> None:
        """`drop_idle` closes the connections that nothing is using."""
        self._scheduler, self._decide, self._drop_idle = scheduler, decide, drop_idle
        self._loop = asyncio.get_running_loop()
        self._is_due = False

    def decide_soon(self) -> None:
        """All the events of one turn of the loop share a decision."""

        def decide() -> None:
            self._is_due = False
            self._decide()

        if not self._is_due:
            self._is_due = True
            self._loop.call_soon(decide)

    @contextlib.contextmanager
    def owned_by(self, job: JobId | None) -> Iterator[None]:
        """With no job, the fault is the node's own, and stops it."""
        try:
            yield
        except Exception as error:
            if job is None:
                raise
            self.blame(job, error)

    def work_for(self, job: JobId | None, work: Callable[..., object], *args: object) -> None:
        with self.owned_by(job):
            work(*args)

    def post(self, owner: JobId | None, event: Callable[[], object]) -> None:
        def deliver() -> None:
            self.work_for(owner, event)
            self.decide_soon()

        with contextlib.suppress(RuntimeError):  # the node is stopping
            self._loop.call_soon_threadsafe(deliver)

    def ask(self, owner: JobId | None, question: Callable[[], _Answer]) -> _Answer:
        """Another thread waits while the loop calls `question`."""
        answer: Future[_Answer] = Future()

        def call() -> None:
            try:
                answer.set_result(question())
            except Exception as error:
                answer.set_exception(error)

        self.post(owner, call)
        return answer.result()

    def start(self, job: JobId, work: Callable[..., object], *args: object) -> None:
        """The work gets a thread of its own."""

        def try_again(refusal: str) -> None:
            if self.refused(job, Failure("broken", refusal)):
                self._loop.call_later(TRY_AGAIN_S, self.start, job, work, *args)

        try:
            in_background(self.work_for, job, work, *args)
        except RuntimeError as error:
            refusal = f"it cannot start a thread ({error}): see `ulimit -u` and `ulimit -v`"
            self.post(job, lambda: try_again(refusal))

    def fail(self, job: JobId, failure: Failure) -> None:
        self.post(None, lambda: self._scheduler.job_failed(job, failure))

    def blame(self, job: JobId, error: Exception) -> None:
        if isinstance(error, NoRoom | MemoryError):
            self.fail(job, Failure("memory", str(error) or "its own process ran out of memory"))
        elif isinstance(error, BadReadBack):
            self.fail(job, Failure("broken", str(error)))
        elif not isinstance(error, Cancelled):
            _log.warning("job %s failed here", job, exc_info=error)
            self.fail(job, Failure("broken", f"{type(error).__name__}: {error}"))

    def refused(self, job_id: JobId, failure: Failure, worker: WorkerId | None = None) -> bool:
        """The system has refused something. False if fewer workers cannot help, and so the job has failed here."""
        scheduler, now = self._scheduler, time.monotonic()

        def retire() -> None:
            if worker is not None and worker in scheduler.workers.all:
                scheduler.retire(worker)  # so its task runs again

        self._loop.call_later(TRY_AGAIN_S, self.post, None, retire)
        self.decide_soon()
        if not ((job := scheduler.jobs.get(job_id)) and job.admitted):
            return False
        if scheduler.budget.halve_workers(job):
            return True
        self._drop_idle()
        job.refused_at = min(job.refused_at, now)
        if now - job.refused_at < GIVE_UP_S:
            return True
        scheduler.job_failed(job_id, failure)
        return False
