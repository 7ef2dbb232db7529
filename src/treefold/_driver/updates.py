"""What the loop and other threads have for the thread that follows a job."""

import queue
from collections.abc import Callable
from typing import Any

from treefold._driver.job import Job
from treefold._driver.outcome import Outcome
from treefold._errors import JobTimeout
from treefold._python.company import as_company
from treefold._report.model import Progress
from treefold._report.progress import Sink
from treefold._system.waiting import longest_nap_s

_LOOK_S = 0.05


class Updates(queue.SimpleQueue[Any]):
    """It takes each `Progress`, functions to call, and None at the job's end."""

    def ask(self, job: Job[Any], function: Callable[[], Any]) -> Any:
        """From another thread: what `function` gives in the one that follows the job."""
        answer = Outcome[Any]()
        self.put(lambda: answer.set_result(function()))
        while not answer._ended.wait(_LOOK_S):
            if job.done():
                raise ConnectionAbortedError("the call is over")
        return answer.result()

    def follow(self, job: Job[Any], sink: Sink | None) -> None:
        """Until the end. A slow `sink` gets only the newest update of each phase."""
        while True:
            try:
                news: list[Progress | Callable[[], None] | None] = [self.get(timeout=longest_nap_s())]
            except queue.Empty:  # `suppress` would run the handler, and Ctrl-C's traceback would begin with this
                continue
            news += [self.get() for _ in range(self.qsize())]
            for errand in filter(callable, news):
                errand()
            updates = [each for each in news if isinstance(each, Progress)]
            for update, later in zip(updates, [*updates[1:], None], strict=False):
                if sink is not None and not (later and later.phase == update.phase) and not _has_timed_out(job):
                    as_company(sink)(update)
            if None in news:
                return


def _has_timed_out(job: Job[Any]) -> bool:
    return job.done() and not job.cancelled() and isinstance(job.exception(), JobTimeout)
