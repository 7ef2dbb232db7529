"""A driver's submitted jobs, in the real queue and behind the real `Uplink`, after `_driver/session.py`."""

import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future

from treefold._driver.job_queue import JobQueue
from treefold._driver.session import UPLINK_POLL_S
from treefold._engine.core.job.coordinator import ASSUMED_LINK_RATE
from treefold._engine.core.job.uplink import Uplink
from treefold._engine.core.messages import Admit, JobId

from .values import Violation

LONGEST_IDLE_WAIT_S = 0.55


class Submissions:
    def __init__(self, driver) -> None:
        self._driver, self._clock = driver, driver.clock
        self._queue, self._uplink = JobQueue(), Uplink()
        self._admits: dict[JobId, Admit] = {}
        self._sent: Counter[JobId] = Counter()
        self._is_polling, self._idle_polls = False, 0

    def add(self, job: JobId, start: Callable[..., object]) -> None:
        spec, added_at = self._driver.world.specs[job], self._clock.now
        self._admits[job] = Admit(job, spec.count, spec.buffer_sizes, 0, 0, 0, b"", priority=spec.priority)

        def begin() -> None:
            self._idle_polls = 0
            self._uplink.note_start(self._admits[job], self._driver.link_rate or ASSUMED_LINK_RATE, self._clock.now)
            start(self._driver, job, waited_s=self._clock.now - added_at)

        self._queue.add(job, Future(), begin, spec.priority)
        if spec.timeout_s is not None:
            self._driver.after(spec.timeout_s, self.stop_waiting, job)
        self._advance()

    def stop_waiting(self, job: JobId) -> None:
        """It has timed out or been cancelled. It starts, so as to end like any other."""
        if job in self._queue.waiting:
            self._queue.leave(job)

    def count_model(self, job: JobId, nbytes: int) -> None:
        self._sent[job] += nbytes
        self._idle_polls = 0

    def _advance(self) -> None:
        for job in list(self._uplink.senders):
            if (run := self._driver.runs.get(job)) and run.is_broadcasting:
                self._uplink.note_sent(job, self._sent[job], self._clock.now)
            else:
                self._uplink.release(job)
        self._queue.advance(sys.maxsize, lambda job: self._uplink.holds_up(self._admits[job], self._clock.now))
        if self._queue.waiting and not self._is_polling:
            self._is_polling = True
            self._driver.after(UPLINK_POLL_S, self._poll)

    def _poll(self) -> None:
        """Polls are counted, and not seconds, since the driver may have been paused."""
        self._is_polling = False
        self._idle_polls += 1
        self._advance()
        if self._queue.waiting and self._idle_polls * UPLINK_POLL_S > LONGEST_IDLE_WAIT_S:
            raise Violation(f"needless wait: {sorted(self._queue.waiting)} wait, and no model is being sent")
