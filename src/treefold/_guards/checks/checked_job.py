"""Maps and merges on one copy of a job's state, inside the checks that apply."""

import contextlib
import os
from collections.abc import Callable, Iterator
from typing import Any

from treefold._engine.core import ranges
from treefold._engine.core.position import NO_ITEM
from treefold._engine.core.tree import Span
from treefold._guards.checks.item_writes import ItemWrites
from treefold._guards.checks.left_variables import LeftVariables
from treefold._guards.checks.patches import refusing_patches
from treefold._guards.checks.persisted_items import PersistedItems
from treefold._guards.checks.precision import checking_precision
from treefold._guards.checks.purity import Purity
from treefold._guards.checks.task import CheckedTask
from treefold._ops.fold import Hold, Observers
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.environ import reads
from treefold._shipping.loading.guard import guards
from treefold._shipping.loading.items import Items
from treefold._shipping.loading.loaded import LoadedJob
from treefold._values.compare import digest


class CheckedJob:
    def __init__(self, job: LoadedJob, persisted: PersistedItems) -> None:
        self._persisted, self._columns = persisted, job.manifest.persistence.reads
        self.job, self._item_writes = job, ItemWrites(job)
        self._items, self.purity = Items(job, self._item_writes.turn_to), Purity(job, self._item_writes)
        self._mapped: ranges.Ranges = []
        self._has_folded = False
        is_listed = any(each is os.environ for each in job.roots["scratch"])
        self._variables = LeftVariables(is_checked=job.manifest.check_fn and not is_listed)
        if job.manifest.check_fn:
            checks = self.purity.item_checks
            checks.end, checks.end_if = self._variables.refuse_writes, () if is_listed else reads.replaced
            job.folder.check_items(checks)

    def begin_another_call(self) -> None:
        self._mapped, self._has_folded, self._items.unused = [], False, []

    def may_run(self, span: Span | None) -> bool:
        """An item is never mapped twice on one copy of the state."""
        return not (self.job.has_lost_its_setup or (span and ranges.intersect([span], self._mapped)))

    def fold(self, span: Span, page: memoryview | None, observers: Observers, hold: Hold) -> dict[Span, Any]:
        """See `Folder.fold_until_stopped`. The checks look after the first item too: the second might undo a change."""
        before, task = self._mapped, CheckedTask(span, page)
        looks_early = self.job.manifest.check_fn and not self._has_folded and span[1] > span[0] + 1
        self._has_folded = True
        halts = (lambda: any(each() for each in task.suspicions)) if looks_early else None
        with self._mapping(task):
            task.values = self.job.folder.fold_until_stopped(task.items, span[0], observers, hold, halts)
        self._mapped = ranges.union(before, task.values)
        return task.values

    def try_again(self, span: Span, page: memoryview | None, indexes: list[int]) -> None:
        """See `Folder.try_again`. No value counts, but the items that follow here must find the state as it was."""
        with self._mapping(task := CheckedTask(span, page)):
            self.job.folder.try_again(task.items, span[0], indexes)

    def merge(self, span: Span, merge: Callable[[Span, LoadedJob], Any]) -> Any:
        self._enter()
        with self.purity.checking(task := CheckedTask(span, is_a_merge=True), self._repeats):
            with refusing_patches(self.job), self._variables.in_force():
                task.values[span] = merge(span, self.job)
            self.job.repeated.check()
        return task.values[span]

    @around_users_code
    def _mapping(self, task: CheckedTask) -> Iterator[None]:
        """Gives the task its items. An outer check's refusal has the last word."""
        job, manifest = self.job, self.job.manifest
        self._enter()
        self._mapped = ranges.union(self._mapped, [task.span])
        with self.purity.checking(task, self._repeats):
            task.items = self._items.take(task.span, task.page)
            precision = checking_precision(task, manifest.settings, job.roots["op"])
            with (
                job.repeating_refusals(),
                self._item_writes.checking(task, ends_the_page=not self._items.unused),
                self._persisted.giving(task, job, self._columns) if self._columns else contextlib.nullcontext(),
                job.handles.checking(has_setup=bool(job.roots["setup"])),
                precision if manifest.check_fn else contextlib.nullcontext(),
            ):
                self.purity.before_first_item(task)
                with refusing_patches(job), self._variables.in_force(), guards.mapping():
                    yield

    def _enter(self) -> None:
        """Make the job's state the process's."""
        self.job.enter()
        reads.replaced.clear()

    def _repeats(self, task: CheckedTask) -> bool:
        """It only shapes a refusal's advice."""
        if self._columns:
            return False
        folder = self.job.folder
        try:
            first = {span: digest(value) for span, value in task.values.items()}
            again = (folder.fold(self._items.take(span, task.page), span[0]) for span in first)
            return all(digest(value) == each for value, each in zip(again, first.values(), strict=True))
        except Exception:  # For example, `os.mkdir(shot)` raises the second time.
            return False
        finally:
            folder.position[0] = NO_ITEM
