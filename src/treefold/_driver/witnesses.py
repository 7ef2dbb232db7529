"""Tells the heads and a few nodes how this caller's jobs fare, since `treefold status` cannot ask a caller."""

import asyncio
import contextlib
import heapq
import itertools
import time
import weakref
from collections import deque
from collections.abc import Callable
from typing import Any

from treefold._driver.awaited_job import AwaitedJob
from treefold._driver.job import Job, outcome_of
from treefold._driver.links import Links
from treefold._engine.wire.protocol import CallsNeed, JobEnded, JobSoFar, Testimony
from treefold._report.diagnosis import diagnose
from treefold._report.report import Report
from treefold._report.status import as_text
from treefold._report.summary import notes_on_nodes

WITNESSES = 2
MOST_TOLD = 1000
GATHER_S = 0.1  # so that a stream of trivial calls costs few messages
OUTLINES_SHARE = 0.005  # of the caller's time, at most
LONGEST_NOTE = 1000


class Witnesses:
    """Lives on the session's event loop."""

    def __init__(self, links: Links) -> None:
        self._links, self._loop = links, asyncio.get_running_loop()
        self._jobs: dict[Job[Any], tuple[CallsNeed, float]] = {}
        self._ended: deque[tuple[JobEnded, Callable[[], Report] | None]] = deque(maxlen=MOST_TOLD)
        self._is_due, self._outline_at = False, 0.0

    def add(self, job: Job[Any], need: CallsNeed, called_at: float) -> None:
        """From any thread."""
        self._jobs[job] = need, called_at
        if isinstance(job, AwaitedJob):
            reference = weakref.ref(job)
            job.on_return = lambda raised: self._note_end(reference(), raised)
        else:
            job.add_done_callback(self._note_end)

    def _note_end(self, job: Any, raised: str = "") -> None:
        if known := self._jobs.pop(job, None):
            need, called_at = known
            if (outcome := outcome_of(job)) == "succeeded" and raised:
                outcome = f"failed with {raised}"
            ended = JobEnded(need.id, need.name, need.items, time.monotonic() - called_at, outcome)
            self._ended.append((ended, job._reporter.outline))
            if not self._is_due:
                self._is_due = True
                with contextlib.suppress(RuntimeError):  # the cluster has been closed
                    self._loop.call_soon_threadsafe(self._loop.call_later, GATHER_S, self.tell)

    def tell(self) -> None:
        running = []
        for job in itertools.islice(self._jobs.copy(), MOST_TOLD):
            if job.done() and not isinstance(job, AwaitedJob):
                self._note_end(job)
            elif now := job._progress:
                facts = (now.items_done, now.elapsed_s, now.remaining_s, now.nodes_lost, now.waiting_for)
                running.append(JobSoFar(job.id, now.phase, *facts))
        self._is_due = False
        if not (running or self._ended):
            return
        nodes = (link for link in self._links.connected() if not link.silent)
        chosen = heapq.nsmallest(WITNESSES, nodes, key=lambda link: (link.is_leaving, link.facts.node))
        testimony = Testimony(running, [self._with_details(*self._ended.popleft()) for _ in range(len(self._ended))])
        for link in (*self._links.heads.values(), *chosen):
            link.send(testimony)

    def _with_details(self, ended: JobEnded, outline: Callable[[], Report] | None) -> JobEnded:
        """In a stream of trivial calls, most go without."""
        if outline and time.monotonic() >= self._outline_at:
            began = time.thread_time()
            with contextlib.suppress(Exception):  # A fault in a report must not end the caller's other jobs.
                report = outline()
                ended.absences = [as_text(note[:LONGEST_NOTE]) for note in notes_on_nodes(report, "lost", "sat out")]
                ended.costs_s = {cost: max(float(seconds), 0.0) for cost, seconds in diagnose(report).costs_s.items()}
            self._outline_at = time.monotonic() + (time.thread_time() - began) / OUTLINES_SHARE
        return ended
