"""The thread that takes a job's delivered sections, and merges their values into the root's."""

import contextlib
import functools
import queue
import threading
import time
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, Protocol

from treefold._driver.reporting import Tally
from treefold._driver.source import Recipient
from treefold._engine.core.job.goals import Agenda
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import NodeId
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span
from treefold._shipping.call.parts import Held, Merge, Parts


class Delivered(NamedTuple):
    span: Span
    stored: memoryview
    processor: str
    bad_items: dict[int, str]


News = Delivered | BaseException
Encode = Callable[[Held, Span], memoryview]


class RunningJob(Protocol):
    """What the thread may ask of it, and tell it."""

    def merge_on_a_worker(
        self, operands: dict[Span, Held], encode: Encode, meanwhile: Callable[[], None]
    ) -> memoryview | None:
        """It calls `meanwhile` again and again while it waits. None if the job has been stopped."""

    def note_taken(self, sections: int, seconds: float) -> None:
        """So many have been in all, and the last of them took so long."""

    def note_merged(self, sections: int) -> None: ...
    def note_yielded(self, items: int) -> None: ...
    def map_again(self, items: Ranges) -> None: ...
    def is_over(self) -> bool: ...


class Taker:
    """What a job's sections go to. `run` has a thread of its own."""

    def __init__(self) -> None:
        self.inbox: queue.SimpleQueue[News] = queue.SimpleQueue()
        """An error ends the thread, once it has dealt with what came before."""

    def follow(self, members: Mapping[NodeId, Member], is_output_out: Callable[[], bool]) -> None:
        """On the loop, before `run`."""

    def run(self, job: RunningJob) -> Any:
        raise NotImplementedError

    def note_delivery(self, has_result: bool) -> None:
        pass

    @property
    def saved(self) -> Ranges | None:
        """The items that a later run would resume. None if it saves nothing."""
        return None

    @property
    def cannot_save(self) -> bool:
        """Whether its last save has failed."""
        return False

    def add_to(self, tally: Tally) -> None:
        """As the job ends."""


class Merger(Taker):
    def __init__(self, recipient: Recipient, parts: Parts[Any], *, uses_disk: bool = False) -> None:
        super().__init__()
        self._recipient, self._parts, self._uses_disk = recipient, parts, uses_disk
        self._news: list[News] = []
        """What has been taken from the inbox, and is yet to be dealt with."""
        self._added, self._lock = 0, threading.Lock()

    def agenda(self) -> Agenda:
        agenda = Agenda.for_the_rest(self._recipient.count, self._parts.done)
        return agenda._replace(processor=self._parts.processor)

    def run(self, job: RunningJob) -> Any:
        """It gives the root's value."""
        self._recipient.take_callers_settings()
        try:
            while True:
                with self._lock:
                    if result := self._take(job):
                        return result[0]
                self._news = self._news or [self.inbox.get()]
        except BaseException as error:
            self._note_failure(error)
            raise
        finally:
            with self._lock:
                self._parts.close()

    def copies(self) -> dict[Span, Any]:
        """From another thread: a preview of each range of items that it has, in order."""
        with self._lock:
            return {run: self._recipient.sections.fold(self._parts.copies(run))[0] for run in self._parts.done}

    def _note_failure(self, error: BaseException) -> None:
        pass

    def _take(self, job: RunningJob) -> list[Any]:
        """It gives the root's value, if that is complete."""

        def take_meanwhile() -> None:
            if self._read_inbox() and all(isinstance(each, Delivered) for each in self._news):
                self._take_news(job, merges=False)

        def merge_on_a_worker(operands: dict[Span, Held], span: Span) -> list[Any]:
            encode = functools.partial(self._recipient.moment.run, self._recipient.sections.encode)
            stored = job.merge_on_a_worker(operands, encode, take_meanwhile)
            return [] if stored is None else [self._recipient.sections.decode(stored, span)]

        self._read_inbox()
        self._take_news(job, merges=True)
        merged = None
        while merged != self._added:  # Each merge may have to wait for a core, and sections come meanwhile.
            merged = self._added
            self._merge(merge_on_a_worker)
        job.note_merged(self._added)
        return [self._parts.result()] if self._parts.is_complete else []

    def _read_inbox(self) -> bool:
        with contextlib.suppress(queue.Empty):
            while True:
                self._news.append(self.inbox.get_nowait())
        return bool(self._news)

    def _take_news(self, job: RunningJob, *, merges: bool) -> None:
        began, error = time.monotonic(), next((each for each in self._news if isinstance(each, BaseException)), None)
        self._added += self._add_news(job)
        self._merge(functools.partial(self._recipient.sections.merge, self._parts.processor) if merges else None)
        if merges and self._uses_disk:
            self._parts.set_aside()
        job.note_taken(self._added, time.monotonic() - began)
        if error:
            raise error

    def _add_news(self, job: RunningJob) -> int:
        """It says how many were sections."""
        news, self._news, values = self._news, [], self._recipient.sections
        value_of = values.to_use_up if self.saved is None else values.decode
        for each in news:
            if isinstance(each, Delivered):
                self._recipient.note_bad_items(each.span, each.bad_items)
                self._parts.add(each.span, value_of(each.stored, each.span), each.processor)
        return sum(isinstance(each, Delivered) for each in news)

    def _merge(self, merge: Merge | None) -> None:
        """None while a worker has some of the parts to merge."""
        if merge and self._parts.merge_siblings(merge) and self._parts.done == [(0, self._recipient.count)]:
            self._parts.add_up(merge)
