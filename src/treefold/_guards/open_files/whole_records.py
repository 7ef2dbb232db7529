"""What an item appends to a file stays whole, or the job says why it has not. See `_python/appended_files`."""

import contextlib
import os
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from treefold._engine.core.position import NO_ITEM
from treefold._errors import JobError
from treefold._guards.checks.rival_writers import RivalWriters
from treefold._ops.bad_items import summary_of
from treefold._python.appended_files import Appending, buffer_of, drop_half_a_row, holding_back
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import Guard, Task
from treefold._shipping.loading.other_files import unnoticed
from treefold._system.lifetimes import Lifetime

_SPLIT = (
    "another worker has appended to {} between an item's array and what that item wrote next, since numpy flushes "
    "after each array. Write them with file.write(array.tobytes()). If each is a record by itself, call file.flush() "
    "after it, or list the file in ignore_files=."
)


def refusal_of_half_a_record(what: str, path: str) -> JobError:
    return JobError(
        f"{what} may have left half a record in {path}. Another attempt would hide that, so none is made. Compute the "
        "whole record first, and then open the file and write it. If half a record does no harm, list the file in "
        "ignore_files=."
    )


class WholeRecords(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self._files: weakref.WeakSet[Any] = weakref.WeakSet()
        self._appending = Appending(self._note_a_record)
        self._task: Task | None = None
        self.tell_the_leader: Callable[[str], None] | None = None
        """A rank is killed for another's failure. So it tells beforehand of a file that this would spoil, or of ""."""
        self._begun: set[str] = set()

    def watch(self, file: Any, newline: str | None) -> Any:
        """It has just been opened to append. This gives the file to use in its place."""
        if buffer_of(file := holding_back(file, newline, self._appending)):
            self._files.add(file)
        return file

    @around_users_code
    def computing(self, task: Task) -> Iterator[None]:
        self._appending.begin_task(task.position)
        self._task, pid = task, os.getpid()
        try:
            yield
        except BaseException as error:
            if os.getpid() == pid and task.is_retried(error):
                for file in [*self._files]:
                    with contextlib.suppress(OSError, ValueError):
                        drop_half_a_row(file)
                self._refuse_half_a_record(task, error)
            raise
        finally:
            self._task = None
        if os.getpid() == pid and not task.order.is_dry:
            self._refuse_split_records()
            for path in [*self._begun]:
                self._note_a_record(path, True)

    def before_on_error(self, error: Exception) -> None:
        """Its item is tried again too. Half a row is dropped only as it would be if the error ended the task."""
        if self._task:
            for file in [*self._files]:
                with contextlib.suppress(OSError, ValueError):
                    if self._task.is_retried(error):
                        drop_half_a_row(file)
                    file.flush()
            self._refuse_half_a_record(self._task, error)

    def _note_a_record(self, path: str, is_whole: bool) -> None:
        if not self.tell_the_leader:
            return
        if is_whole:
            self._begun.discard(path)
        elif (task := self._task) and not (task.order.is_dry or task.ignored_files.matches(path)):
            self._begun.add(path)
        self.tell_the_leader(min([*self._begun], default=""))

    def _refuse_half_a_record(self, task: Task, error: BaseException) -> None:
        """To cut the file back could remove what another worker has appended meanwhile."""
        paths = (path for path, item in self._appending.halves.items() if item == task.position[0] != NO_ITEM)
        if not task.order.is_dry and (path := next((it for it in paths if not task.ignored_files.matches(it)), "")):
            raise refusal_of_half_a_record(f"fn raised {summary_of(error)}, and", path) from error

    def _refuse_split_records(self) -> None:
        for file in [*self._files] if self._appending.with_arrays else ():
            with contextlib.suppress(OSError, ValueError):  # The flush after the task reports a failure.
                if (buffer := buffer_of(file)) and buffer.follows_an_array:
                    file.flush()
        for path, is_split in self._appending.with_arrays.items():
            with unnoticed(), contextlib.suppress(FileNotFoundError):
                if RivalWriters.current:
                    RivalWriters.current.after_appending_arrays(path, is_split=is_split, refusal=_SPLIT)


guard = WholeRecords()
