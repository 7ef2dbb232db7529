"""The future that `submit` returns."""

import contextlib
import dataclasses
import functools
import threading
import traceback
import weakref
from collections.abc import Callable
from concurrent.futures import InvalidStateError
from typing import Any, TypeVar

from treefold._driver.outcome import Outcome
from treefold._errors import JobError, JobTimeout, OutOfMemory
from treefold._python.company import as_company
from treefold._python.frames import callers
from treefold._report.lines import describe
from treefold._report.model import Progress
from treefold._report.notebook import bar_html, text_html
from treefold._report.preview import Preview
from treefold._report.report import Report
from treefold._report.streams import Streams
from treefold._report.whole_lines import note_a_job, note_a_poll, note_a_wait
from treefold._stores.out.out import Out
from treefold._system.waiting import Latch

Result = TypeVar("Result")
LONGEST_POLL_S = 1.0
"""After so short a wait, the script may go on with the line that it has open."""


class Reporter(Outcome[Callable[[], Report]]):
    error = ""
    """What the call raised in the caller's own thread, before its job or after."""
    outline: Callable[[], Report] | None = None
    """On the loop, once the job is launched: its report so far, without what takes long to list."""

    def report(self) -> Report:
        report = self.result()()
        return dataclasses.replace(report, error=self.error) if self.error and not report.error else report


class UsersThreads:
    """Those in which a cluster calls the user's callbacks and progress functions."""

    def __init__(self) -> None:
        self._running: set[Latch] = set()
        self._own = threading.local()

    def start(self, function: Callable[[], None], *, holds_up_exit: bool) -> Latch:
        def run() -> None:
            self._own.is_inside = True
            try:
                function()
            finally:
                end()

        def end() -> None:
            self._running.discard(ended)
            ended.set()

        ended = Latch()
        try:
            self._running.add(ended)
            threading.Thread(target=run, name="treefold-callbacks", daemon=not holds_up_exit).start()
        except BaseException:
            end()
            raise
        return ended

    def wait(self) -> None:
        """One of them waits for none, since two could wait for each other."""
        while not hasattr(self._own, "is_inside") and (running := self._running.copy()):
            for ended in running:
                ended.wait()


class _Waiters(list[Any]):
    """`concurrent.futures.wait` may poll, and then leaves no other trace than a waiter that comes and goes."""

    def __init__(self, job: "Job[Any]") -> None:
        self._job = weakref.ref(job)

    def append(self, waiter: Any) -> None:
        super().append(waiter)
        if job := self._job():
            job._note_a_poll()


class Job(Outcome[Result]):
    """A `concurrent.futures.Future` whose `cancel` also stops work that has begun."""

    def __init__(self) -> None:
        super().__init__()
        self._reporter = Reporter()
        self._threads: UsersThreads | None = None
        """Where its callbacks run, if it is the user's."""
        self._is_settling = threading.Lock()
        self._afterwards: list[Latch] = []
        """What its end leads to, and the process must live to see."""
        self.id = self.name = ""
        """As in `treefold status`."""
        self._streams = Streams()
        self._streams.take_the_current()
        self._streams.is_awaited = functools.partial(_is_awaited, weakref.ref(self))
        self._thread, self._has_a_watcher = threading.get_ident(), False
        self._waiters = _Waiters(self)
        self._progress: Progress | None = None
        self._peek: Callable[[], Callable[[Job[Any]], Preview | None] | None] = lambda: None
        """A weak reference, once it has been launched."""
        self._out: Out | None = None
        """That of a submitted job, which is closed before the job is seen to have ended."""
        # To the base class it stays pending, which is what lets it be cancelled.
        self.add_done_callback(lambda job: job.cancelled() and job.set_running_or_notify_cancel())
        note_a_job(self)

    def add_done_callback(self, fn: Callable[[Any], object]) -> None:
        self._has_a_watcher |= not next(callers(), ("", ""))[0].startswith("treefold.")
        super().add_done_callback(as_company(fn))

    def set_result(self, result: Result) -> None:
        self._settle(functools.partial(super().set_result, result))

    def set_exception(self, exception: BaseException | None) -> None:
        self._settle(functools.partial(super().set_exception, exception), exception)

    def cancel(self) -> bool:
        """False if it is over, or has begun to write its result to `out=`."""
        if (out := self._out) and not self.done():
            if not out.call_off(self._claim):
                return self.cancelled()
            out.close()
        return super().cancel()

    def _claim(self) -> bool:
        """The right to end it."""
        return not self.done() and self._is_settling.acquire(blocking=False)

    def _settle(self, put: Callable[[], None], error: BaseException | None = None) -> None:
        """The user's callbacks get a thread that Python waits for. It starts before the main one can wake and end."""

        def close_out() -> None:
            if self._out:
                self._out.close(error)

        def put_and_see_it_through() -> None:
            close_out()
            with contextlib.suppress(InvalidStateError):  # cancelled meanwhile
                put()
            for latch in self._afterwards:
                latch.wait()

        # Like a cancel, a timeout lets it finish writing to `out=`.
        if not (self._out.call_off(self._claim) if self._out and isinstance(error, JobTimeout) else self._claim()):
            raise InvalidStateError("the job is over")
        if self._threads:
            with contextlib.suppress(RuntimeError):  # no thread can start
                self._threads.start(put_and_see_it_through, holds_up_exit=True)
                return
        close_out()
        put()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if (timeout is None or timeout > LONGEST_POLL_S) and not self.done():
            note_a_wait()
        return super().exception(timeout)

    def _note_a_poll(self) -> None:
        note_a_poll()
        if not (self._has_a_watcher or threading.get_ident() == self._thread):
            self._has_a_watcher |= not threading.current_thread().name.startswith("treefold")

    def done(self) -> bool:
        self._note_a_poll()
        return super().done()

    def peek(self) -> Preview | None:
        """The sum so far, in `.preview`, of the items in `.ranges`. It changes no bit of the result.

        It is None until there is one, and once the job has ended. Without `checkpoint=`, it fetches each node's sums.
        """
        return peek(self) if (peek := self._peek()) else None

    def running(self) -> bool:
        return not self.done()

    def __repr__(self) -> str:
        if self.cancelled():
            state = "cancelled"
        elif self.done():
            state = f"failed with {error!r}" if (error := self.exception()) is not None else "finished"
        else:
            state = describe(self._progress) if self._progress else "starting"
        return f"<{' '.join(filter(None, ['treefold.Job', self.id, self.name and repr(self.name)]))}: {state}>"

    def _repr_html_(self) -> str:
        html = text_html(repr(self)[1:-1])
        if self._reporter.done() and not self._reporter.exception():
            return html + self.report._repr_html_()
        progress = None if self.done() else self._progress
        return html + (bar_html(progress.items_done, progress.items) if progress else "")

    @property
    def report(self) -> Report:
        """What the job did. Waits for it to end, with a result or without."""
        if not self.done():
            note_a_wait()
        return self._reporter.report()


def _is_awaited(held: "weakref.ref[Job[Any]]") -> bool:
    job = held()
    return job is None or bool(job._has_a_watcher or job._waiters or job._out or job._afterwards or job._ended.is_set)


def outcome_of(job: Job[Any]) -> str:
    """It leaves out an exception's text, which may hold the user's data."""
    if not job.done() or job.cancelled():
        return "was cancelled"
    return f"failed with {type(error).__name__}" if (error := job.exception()) is not None else "succeeded"


def describe_error(error: BaseException) -> str:
    return traceback.format_exception_only(error)[0].strip().partition("\n")[0]


def fail(job: Job[Any], error: BaseException) -> None:
    """End a job for what went wrong in the driver. From any thread."""
    with contextlib.suppress(InvalidStateError):  # it is over already
        job.set_exception(as_job_error(error))


def as_job_error(cause: BaseException) -> JobError:
    if isinstance(cause, JobError):
        return cause
    if isinstance(cause, MemoryError):
        error: JobError = OutOfMemory(f"the calling process ran out of memory. {cause}")
    else:
        error = JobError(f"treefold's driver, in the calling process, failed with {cause!r}")
    error.__cause__ = cause
    return error
