"""The thread that takes a call's finished stages, merges their values and saves them."""

import contextlib
import functools
import logging
import queue
import time
from collections.abc import Callable
from concurrent.futures import CancelledError
from typing import Any, NamedTuple, Self

from .._checkpoint.call import CheckpointedJob
from .._checkpoint.folder import CheckpointFolder, Entry
from .._checkpoint.script import script
from .._checkpoint.work import FinishedWork
from .._core import ranges
from .._core.tree import Span
from .._errors import EnvironmentMismatch, ImpureFunction, NotAssociative
from .._evidence.states import REMOTE, Use


class Finished(NamedTuple):
    span: Span
    root: memoryview
    processor: str


class OtherKind(NamedTuple):
    """The call starts again, on nodes with this processor."""

    processor: str


News = Finished | OtherKind | BaseException
MergeOnAWorker = Callable[[Callable[[], None], dict[Span, Any], Span], list[Any]]
"""A `Merge` that first takes what it is to call, again and again, while it waits."""


class Saver:
    def __init__(self, folder: CheckpointFolder, entry: Entry, packed: CheckpointedJob) -> None:
        self._path, self._packed = folder.path, packed
        self.is_over: Callable[[], bool] = lambda: False
        """Whether the caller has been told that the job has ended."""
        self.work = FinishedWork(folder, entry, packed, self.say)
        self.notes: list[str] = []
        packed.on_unwatched = self._warn_of_no_evidence
        self._inbox: queue.SimpleQueue[News] = queue.SimpleQueue()
        self._news: list[News] = []
        """What has been taken from the inbox, and is yet to be dealt with."""
        self._added = 0
        self.waiting = 0
        """How many stages' values have come and are not saved yet. Only the driver's loop changes it."""
        self.items_saved = 0
        """Once their merges are saved too, so that `read_checkpoint` has what `Progress` has told of."""
        self.resumed: ranges.Ranges = []
        """The items that were found saved for the call's present kind of node."""
        self.last_s = 0.0
        """What the last merges and save took."""

    @classmethod
    def resuming(cls, folder: CheckpointFolder, packed: CheckpointedJob, processors: set[str]) -> Self:
        script.begin_call()
        saver = cls(folder, folder.new_entry(), packed)
        try:
            saver.work.resume(processors)
            saver._note_resumed()
        except BaseException:
            saver.work.close()
            raise
        for doubt in packed.identity.doubts:
            saver.say(f"no later run will resume, since {doubt}")
        return saver

    def _note_resumed(self) -> None:
        if self._packed.is_verified:
            self.work.pin_inherited()
        self.resumed, self.items_saved = self.work.done, ranges.size(self.work.saved)

    def say(self, text: str) -> None:
        """At once, since the process may not live to give a report."""
        self.notes.append(text)
        logging.getLogger("treefold").warning("treefold: checkpoint %s: %s", self._path, text)

    def _warn_of_no_evidence(self, use: Use) -> None:
        why = "fn uses the network" if use.how == REMOTE else f"the files that fn reads cannot be watched ({use.name})"
        text = f"{why}, so a later run resumes only with same_inputs=True"
        if text not in self.notes:
            self.say(text)

    def put(self, news: Finished | OtherKind) -> None:
        self.waiting += 1
        self._inbox.put(news)

    def note_delivery(self, has_result: bool) -> None:
        """A call is finished only when its caller has the result."""
        (script.finished.add if has_result else script.finished.discard)(self.work.path)
        script.is_cut_short = not has_result
        if has_result:
            self._packed.note_delivery()

    def stop(self, error: BaseException) -> None:
        """It first saves what it has been given."""
        self._inbox.put(error)

    def run(self, merge_on_a_worker: MergeOnAWorker, on_saved: Callable[[int], None]) -> Any:
        """It gives the root's value. `on_saved` is told how much of what was `put` has been dealt with."""
        self._packed.take_callers_settings()
        try:
            self._take(merge_on_a_worker, on_saved)
            while not (result := self.work.result()):
                self._news = self._news or [self._inbox.get()]
                self._take(merge_on_a_worker, on_saved)
        except (ImpureFunction, NotAssociative):
            self.work.void()
            raise
        except EnvironmentMismatch as error:
            if error._is_in_a_value:
                self.work.withdraw()
            raise
        finally:
            self.work.close()
        return result[0]

    def _take(self, merge_on_a_worker: MergeOnAWorker, on_saved: Callable[[int], None]) -> None:
        def save_meanwhile() -> None:
            if self._read_inbox() and all(isinstance(each, Finished) for each in self._news):
                self._add_news()
                self._save()
                on_saved(0)

        began, work, self._added = time.monotonic(), self.work, 0
        self._read_inbox()
        error = self._add_news()
        work.merge(functools.partial(self._packed.merge_here, work.processor))
        self._save()
        if error:
            raise error
        self.last_s = time.monotonic() - began
        merged = None
        while merged != self._added:  # Each merge may have to wait for a core, and stages come meanwhile.
            merged = self._added
            work.merge(functools.partial(merge_on_a_worker, save_meanwhile))
        self._save()
        self.items_saved = ranges.size(work.saved)
        on_saved(self._added)

    def _read_inbox(self) -> bool:
        with contextlib.suppress(queue.Empty):
            while True:
                self._news.append(self._inbox.get_nowait())
        return bool(self._news)

    def _add_news(self) -> BaseException | None:
        """It gives the error that is to end the call after a last save, if there is one."""
        news, self._news, work = self._news, [], self.work
        stages = [each for each in news if not isinstance(each, BaseException)]
        error = next((each for each in news if isinstance(each, BaseException)), None)
        if isinstance(error, ImpureFunction | NotAssociative):
            raise error
        for each in stages:
            if isinstance(each, OtherKind):
                work.start_again(each.processor)
                self._note_resumed()
            else:
                work.add(each.span, self._packed.value_of(each.root, each.span), each.processor)
        if self.is_over() and not self._packed.is_submitted:  # The items may have changed before they were digested.
            raise CancelledError
        if stages:
            self._packed.check()  # A job that resumes would not know what these stages' workers have found.
        self._added += len(stages)
        return error

    def _save(self) -> None:
        before = self.work.failure
        self.work.save()
        if (failure := self.work.failure) and not before:
            self.say(text := f"a save failed ({failure}). The job goes on, and the last good save stays")
            self._packed.delivery.add_warning(f"checkpoint {self._path}: {text}.")
        elif before and not failure:
            self.say("saving works again")
