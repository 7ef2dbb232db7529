"""The caller's side of `imap`: a thread puts the delivered runs in order, and a generator yields their values."""

import os
import queue
from collections.abc import Callable, Generator, Iterable
from typing import Any

from treefold._driver.job import Job
from treefold._driver.loop import CLOSED
from treefold._driver.merger import Delivered, RunningJob, Taker
from treefold._driver.reporting import Tally
from treefold._driver.source import Recipient
from treefold._engine.core.job.goals import Agenda
from treefold._ops.bad_items import warning_for
from treefold._options import CallOptions
from treefold._serial import run_serially
from treefold._shipping.call.delivery import warn
from treefold._system.waiting import longest_nap_s
from treefold._values.ownership import Ownership

LEAST_UNCOPIED_SHARE = 1 / 5
"""Of its run. A smaller array gets memory of its own, or a loop that kept it would keep all the others."""


class Yielder(Taker):
    def __init__(self, job: Job[Any], tally: Tally) -> None:
        super().__init__()
        self._job, self._pid, self._count = job, os.getpid(), 0
        self._tally, self._bad_items = tally, dict[int, str]()
        self._has_warned = False
        self._recipient: Recipient | None = None
        self._runs = runs = queue.SimpleQueue[tuple[list[Any], Callable[[int], None]] | None]()
        """Each has its values, the last first, and whom to tell once they are taken. None follows the job's end."""
        job.add_done_callback(lambda _: runs.put(None))

    def begin(self, recipient: Recipient) -> Agenda:
        """The coordinator adds the goals."""
        self._recipient, self._count = recipient, recipient.count
        return Agenda()

    def run(self, job: RunningJob) -> None:
        recipient, self._recipient = self._recipient, None
        assert recipient
        recipient.take_callers_settings()
        early: dict[int, Delivered] = {}
        reached = taken = 0
        while reached < recipient.count:
            if isinstance(news := self.inbox.get(), BaseException):
                raise news
            assert isinstance(news, Delivered)
            early[news.span[0]], taken = news, taken + 1
            del news
            job.note_taken(taken, 0.0)
            while reached in early:
                reached = self._pass_on(early.pop(reached), recipient, job)

    def _pass_on(self, run: Delivered, recipient: Recipient, job: RunningJob) -> int:
        recipient.check()  # not sooner, since an earlier item may have written to what these read
        recipient.note_bad_items(run.span, run.bad_items)
        self._bad_items |= run.bad_items
        values = recipient.sections.decode(run.stored, run.span, LEAST_UNCOPIED_SHARE * len(run.stored))
        self._runs.put((values[::-1], job.note_yielded))
        return run.span[1]

    def values(self) -> Generator[Any, None, None]:
        """An item's error ends the job only once the loop is there. So any error is due as soon as the job has it."""
        job, yielded = self._job, 0
        while run := self._next_run():
            values, note_yielded = run
            yielded += len(values)
            is_last = yielded == self._count
            while len(values) > is_last:
                if job._ended.is_set:
                    self._check_outcome()
                if (index := yielded - len(values)) in self._bad_items:  # The job may never get to its last step.
                    self._tally.bad_items[index] = self._bad_items[index]
                yield values.pop()
            note_yielded(yielded)
            if is_last:  # `zip` asks for nothing after the last value, so the job's files and output come first.
                self._next_run()
                self._check_outcome()
                yield values.pop()
                return
        self._check_outcome()

    def note_delivery(self, has_result: bool) -> None:
        self._has_warned |= has_result

    def warn_of_stand_ins(self) -> None:
        """Those that were yielded, unless the job's last step has told of all."""
        if not self._has_warned and self._tally.bad_items:
            warn(warning_for(self._tally.bad_items))

    def _next_run(self) -> tuple[list[Any], Callable[[int], None]] | None:
        if self._pid != os.getpid():
            raise RuntimeError("the values of imap cannot be taken after a fork")
        while True:
            try:
                return self._runs.get(timeout=longest_nap_s())
            except queue.Empty:
                continue

    def _check_outcome(self) -> None:
        if self._job._exception is not None:
            self._job.result()
        if self._job.cancelled():
            raise RuntimeError(CLOSED)


def values_in_a_worker(fn: Any, items: Iterable[Any], given: CallOptions) -> Generator[Any, None, None]:
    """The outer job has the cores. All items are mapped at once, since the loop may change what `fn` reads."""
    values: list[Any] = []

    def keeping(function: Any) -> Any:
        return None if function is None else lambda *arguments: values.append(Ownership().copy(function(*arguments)))

    def replay(error: Exception | None) -> Generator[Any, None, None]:
        yield from values
        if error is not None:
            raise error

    given = given | {"on_error": keeping(given["on_error"]), "initial": None}
    try:
        run_serially(keeping(fn), lambda left, right: None, items, given)
    except Exception as error:
        return replay(error)
    return replay(None)
