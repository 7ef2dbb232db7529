"""One call from its entry to its report: its deadline, and what is cleaned up however it ends."""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from treefold import _worker
from treefold._driver.awaited_job import AwaitedJob
from treefold._driver.batch import next_report_file, save_report
from treefold._driver.collector import memory_bytes
from treefold._driver.job import Job, Reporter, describe_error
from treefold._driver.reporting import Tally, empty_report
from treefold._ops.initial import NO_INITIAL
from treefold._options import CallOptions
from treefold._python.collector import resuming_collections
from treefold._python.frames import without_our_frames
from treefold._report.report import Report
from treefold._shipping.pack.moment import InThread
from treefold._stores.out.out import Out
from treefold._system.under_run import CALLS, tell_the_driver
from treefold._system.waiting import Readers

Result = TypeVar("Result")


class LastReport:
    """That of the asking thread's last call or, if it has made none, of any thread's."""

    def __init__(self) -> None:
        self._own = threading.local()
        self._any: tuple[int, int, Reporter] | None = None

    def begin(self, reporter: Reporter) -> None:
        """Other threads wait for it from now on. Its own may still be drawing items, or showing progress."""
        self._any = os.getpid(), threading.get_ident(), reporter

    def end(self, reporter: Reporter) -> None:
        """As the call returns, so that it comes after any that its generator has made."""
        self._own.last = self._any = os.getpid(), 0, reporter

    def get(self) -> Report | None:
        if (last := getattr(self._own, "last", self._any)) is None:
            return None
        pid, thread, reporter = last
        would_wait_for_ever = pid != os.getpid() or thread == threading.get_ident()
        return None if would_wait_for_ever and not reporter.done() else reporter.report()


last_blocking = LastReport()


class Call:
    def __init__(self, timeout: float | None, job: Job[Any] | None = None) -> None:
        """`job` is that of `submit`."""
        self.is_submitted, self.job = job is not None, job or AwaitedJob()
        self.tally, self._timeout = Tally(time.monotonic()), timeout
        self.deadline: float | None = None
        self.report_file: Path | None = None
        self.readers = Readers()
        self.out: Out | None = None
        self.in_callers_thread: InThread | None = None
        self.last_reports = [] if self.is_submitted else [last_blocking]
        """Those that are to have its report."""
        self.shows_progress_later = False
        """In a thread of its own, once it has returned."""
        self.is_launched = False
        """Whether the loop has the job, and so will make its report."""
        self.stop: Callable[[], None] = lambda: None
        """Returns once the loop has seen that the job is over."""
        self.unless_launched: Callable[[], None] = lambda: None
        self.let_go: Callable[[], None] = lambda: None
        """Drops what refers to the inputs."""
        self._raised = ""

    def run(self, work: Callable[["Call"], Result]) -> Result:
        is_going_on, resume_collections = False, resuming_collections()
        try:
            tell_the_driver(CALLS, not _worker.inside)
            self.report_file = None if _worker.inside else next_report_file()
            if self._timeout is not None:
                if not self._timeout >= 0:
                    raise ValueError(f"timeout must be a number of seconds, not {self._timeout!r}")
                self.deadline = self.tally.called_at + self._timeout
            result = work(self)
            if self.out and not self.is_submitted:  # it has published in this thread
                self.tally.ended_at = time.monotonic()
            is_going_on = self.is_submitted and not self.job._reporter.done()
            return result
        except BaseException as error:
            resume_collections()
            is_going_on, self.job._reporter.error = False, describe_error(error)
            self._raised = type(error).__name__
            without_our_frames(error)
            if self.out:
                self.out.close(error)
            raise
        finally:
            try:
                if not is_going_on:
                    self._end()
                for each in self.last_reports if is_going_on else ():
                    each.end(self.job._reporter)
            except BaseException:  # Ctrl-C, perhaps for the second time
                self._end()
                raise

    def open_out(self, options: CallOptions, **holders: Any) -> None:
        """`holders` are the call's inputs, by name."""
        if options.get("out") is not None and not self.out:
            self.out = Out(options["out"], options.get("retry_on", ()), self.deadline)
            self.out.refuse_if_held_by(**holders, initial=options.get("initial"))
            in_the_way = ["initial"] * (options.get("initial", NO_INITIAL) is not NO_INITIAL)
            in_the_way += ["checkpoint"] * (options.get("checkpoint") is not None)
            self.out.choose_route(in_the_way, memory_bytes())
            self.job._out = self.out if self.is_submitted else None
            self.out.open(is_submitted=self.is_submitted, is_in_an_item=_worker.inside)

    def stored(self, result: Any) -> Any:
        """For a result that no job has made."""
        return self.out.finish(result) if self.out else result

    def _end(self) -> None:
        """It may be repeated."""
        self.job.cancel()
        if isinstance(self.job, AwaitedJob):
            self.job.on_return(self._raised)
        with contextlib.suppress(RuntimeError):  # the cluster has been closed
            self.stop()
        reporter = self.job._reporter
        if not (self.is_launched or reporter.done()):
            reporter.set_result(empty_report)
            self.unless_launched()
        for each in self.last_reports:
            each.end(reporter)
        self.readers.close()
        if self.out:
            self.out.close()
        self.let_go()
        if self.report_file:  # here, since a forked child ends without waiting for anything
            save_report(reporter, self.report_file)
            self.report_file = None
