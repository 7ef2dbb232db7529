"""A repair's task, which takes its items through several links of a chain. Only the last link's values leave it."""

import dataclasses
import functools
import time
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from treefold._engine.core.form import Checking
from treefold._engine.core.messages import Link
from treefold._engine.core.parcels import Parcel, SeriesId
from treefold._engine.core.position import new_position
from treefold._engine.core.tree import Span
from treefold._engine.partials.encoding import Encoded
from treefold._shipping.loading.guard import Task
from treefold._shipping.pack.packet import copy_memory, new_memory
from treefold._shipping.pack.question import Ask, Question
from treefold._shipping.pack.recipe_questions import OfRecipe, RecipesVariables
from treefold._worker.executor import Buffers, Executor, TaskData
from treefold._worker.live import NO_NOTES, together
from treefold._worker.parcelling import Keep
from treefold._worker.runner import Runner


class Chain(Executor):
    def __init__(self, links: list[Link], buffers: Buffers, ask: Ask, position: memoryview, keep: Keep) -> None:
        self._links, self._buffers, self._ask, self._position, self._keep = links, buffers, ask, position, keep
        self._runners: dict[SeriesId, Runner] = {}
        """Each stays loaded, with what it has cached, as the first run's job did."""
        self._parcels: dict[Parcel, memoryview] = {}
        self._notes, self.bad_items = NO_NOTES, {}
        self._last = self._runner(links[0])
        self._fixed_s: list[float] = []
        """What the last two tasks' earlier links took beside their items. The first task has loaded them too."""

    def run(self, task: Task, data: TaskData, on_loaded: Callable[[], None]) -> dict[Span, Encoded]:
        if task.order.spans:
            self.earlier_s = 0.0
            self._last = self._runner(self._links[-1])
            return self._last.run(task, data, on_loaded)
        *earlier, last = self._links
        start, stop = task.order.span
        span = start, min(stop, start + min(link.most_items for link in self._links))
        began, items_s, self._notes = time.perf_counter(), 0.0, NO_NOTES
        try:
            for link in earlier:
                span = min(self._map(link, span, task, data, data.before_building))  # It may have had to stop.
                items_s += (notes := self._last.take_notes()[0]).items_s
                self._notes = together(self._notes, data.live.add_notes(notes) if data.live else notes)
                self._parcels = {it: view for it, view in self._parcels.items() if it.series not in link.last_to_read}
            self.earlier_s = time.perf_counter() - began
            self._fixed_s = [*self._fixed_s[-1:], self.earlier_s - items_s]
            return self._map(last, span, task, data, on_loaded)
        finally:
            self._parcels = {}

    def _map(
        self, link: Link, span: Span, task: Task, data: TaskData, on_loaded: Callable[[], None]
    ) -> dict[Span, Encoded]:
        made = {parcel: functools.partial(copy_memory, view) for parcel, view in self._parcels.items()}
        task, self._last = dataclasses.replace(task, order=replace(task.order, span=span)), self._runner(link)
        return self._last.run(task, data._replace(operands=[], parcels=data.parcels | made), on_loaded)

    def _runner(self, link: Link) -> Runner:
        def ask(question: Question[Any]) -> Any:
            """A live value's builder outlasts this job, so its questions must suit any other."""
            return self._ask(question if isinstance(question, OfRecipe) else OfRecipe(link.series, question))

        if link.series not in self._runners:
            buffers, variables = self._buffers[slice(*link.buffers)], ask(RecipesVariables())
            keep = self._keep if link is self._links[-1] else self._hold
            # A stop in a later link would waste the earlier ones' work on the task's other items.
            position = self._position if link is self._links[0] else new_position()
            self._runners[link.series] = Runner(buffers, ask, position, variables, keep=keep)
        return self._runners[link.series]

    def _hold(self, parcel: Parcel, write: Callable[[memoryview], None]) -> None:
        self._parcels[parcel] = view = new_memory(parcel.nbytes)
        write(view)

    def take_notes(self) -> tuple[Checking, tuple[bytes, ...]]:
        checking, fills = self._last.take_notes()
        notes, self._notes = self._notes, NO_NOTES
        if notes is not NO_NOTES and self._fixed_s[1:]:  # As a look's cost does, it makes tasks longer.
            fixed_s = min(self._fixed_s)
            checking = replace(checking, seconds=checking.seconds + fixed_s, look_s=checking.look_s + fixed_s)
        return together(replace(checking, items_s=0.0), notes), fills

    def items_cut_short(self, error: BaseException | None) -> list[int]:
        return self._last.items_cut_short(error)

    def holds_parcels(self) -> bool:
        return any(each.holds_parcels() for each in self._runners.values())

    def is_retried(self, error: BaseException) -> bool:
        return self._last.is_retried(error)

    def capture(self, error: BaseException) -> bytes:
        return self._last.capture(error)

    def has_open_files(self) -> bool:
        return any(each.has_open_files() for each in self._runners.values())

    def unfinished(self) -> str:
        return next(filter(None, (each.unfinished() for each in self._runners.values())), "")

    def give_up(self, *, is_in_a_task: bool) -> None:
        for each in self._runners.values():
            each.give_up(is_in_a_task=is_in_a_task and each is self._last)

    def close(self) -> bool:
        return all([each.close() for each in self._runners.values()])  # noqa: C419
