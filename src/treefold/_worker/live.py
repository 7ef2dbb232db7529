"""The live values in this worker. A task first builds those that it lacks, so any worker can run any item.

A recipe runs as a job of its own, between the tasks of the job that carries it, and under the same guards.
"""

import dataclasses
import pickle
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from typing import Any

from msgspec.structs import replace

from treefold._engine.core.form import Checking
from treefold._engine.core.parcels import SeriesId
from treefold._engine.core.position import IS_A_REBUILD, IS_A_REPEAT, NO_ITEM, new_position
from treefold._engine.core.tree import Span, first_span
from treefold._engine.supervision.protocol import Compute
from treefold._errors import ImpureFunction
from treefold._guards.checks import files_read
from treefold._guards.checks.cached_values import tell_of_fills
from treefold._guards.checks.first_uses import FirstUses, filling
from treefold._guards.checks.live_copies import refuse_copies
from treefold._guards.checks.live_items import LiveItem
from treefold._guards.checks.loaded_values import LoadedValues
from treefold._guards.checks.recipes_files import RecipesFiles, has_one_shrunk
from treefold._python.iterators import hides_its_place
from treefold._shipping.loading.guard import NO_CHECK, Check, Task
from treefold._shipping.loading.inputs import read_extents
from treefold._shipping.loading.loaded import LoadedJob
from treefold._shipping.pack.cache_entries import all_parts
from treefold._shipping.pack.caches import recipe_of
from treefold._shipping.pack.manifest import Manifest
from treefold._shipping.pack.persistence import Columns, ValueCodec
from treefold._shipping.pack.question import Ask, Question
from treefold._shipping.pack.questions import NamedByValues
from treefold._shipping.pack.recipe_questions import Findings, OfRecipe, RecipesVariables
from treefold._worker.executor import Buffers, TaskData
from treefold._worker.runner import Runner

NO_NOTES = Checking(may_have_written=False)


class _Builder:
    """One loaded copy of a recipe. It stays for as long as its values, which may point into it."""

    def __init__(self, series: SeriesId, name: str, buffers: Buffers, ask: Ask, *, is_a_rebuild: bool) -> None:
        def ask_the_recipe(question: Question[Any]) -> Any:
            return ask(OfRecipe(series, question))

        files_read.guard.builders.add(self)
        self.values: dict[int, LiveItem] = {}
        self.is_spent = False
        """It builds no more once a job has ended or failed, since that may have written to what it has loaded."""
        self._name, self._ask, self._position = name, ask_the_recipe, new_position()
        self._new: dict[int, LiveItem] = {}
        self._written: list[tuple[set[int], dict[str, int]]] = []
        """Items that were built together, with the sizes of the files that they wrote."""
        self._loaded: list[tuple[LoadedJob, ValueCodec]] = []
        self._of_items: dict[int, dict[int, Any]] = {}
        """The tables of objects with tokens that the items have brought, by id."""
        self._workers_position, self._shows_items, self._is_a_rebuild = new_position(), False, is_a_rebuild
        variables = ask_the_recipe(RecipesVariables())
        self._manifest: Manifest = pickle.loads(read_extents(buffers[0]))
        self._files = RecipesFiles(name, self._manifest.ignored_files, ask_the_recipe)
        self.first_uses = FirstUses(name, self._files, ask_the_recipe, self._parts_of, tell_of_fills)
        self.runner = Runner(
            buffers, ask_the_recipe, self._position, variables, keeping=self._keeping, more_guards=[self._files]
        )

    def build(self, items: Span, task: Task, begin: Callable[[], None], *, shows_items: bool) -> Checking:
        """At least the first of them."""
        count = self._manifest.item_count
        span = first_span(*items, count, self._manifest.page_items or count)
        order = Compute(task.order.job, span, [], is_dry=task.order.is_dry, may_write=task.order.may_write)
        self._workers_position, self._shows_items, self._position[1] = task.position, shows_items, False
        try:
            done = self.runner.run(dataclasses.replace(task, order=order), TaskData([], {}), begin)
            sizes = self._files.check((span[0], max(done)[1]))
            if what := next(iter(self.runner.open_outputs()), self.runner.unfinished()):
                raise ImpureFunction(f"{self._name} left {what} open for writing. A live value may only read files.")
            values = [each.value for each in self._new.values()]
            parts = all_parts(values, lambda part: callable(part) and recipe_of(part))
            for kind in filter(hides_its_place, {*map(type, parts)}):
                raise ImpureFunction(
                    f"a value of {self._name} holds a `{kind.__name__}`, and nothing would show that a call has "
                    "advanced it. Keep a list, or make that in the call."
                )
            checking, fills = self.runner.take_notes()
            if fills:
                self._ask(Findings(fills))
            for job, codec in self._loaded:
                of_items = (each for table in self._of_items.values() for each in table.values())
                refuse_copies(self._name, codec.note_code_in(values), job, of_items)
                self._ask(NamedByValues(codec.names()))
            for index, each in self._new.items():
                self.first_uses.add([index], each.value)
            self.values |= self._new
            self._written += [({*self._new}, sizes)] * bool(sizes)
        finally:
            self._new, self._of_items = {}, {}
        return checking

    def drop_those_with_short_files(self, items: range) -> None:
        for built, sizes in self._written:
            if (asked := built.intersection(items)) and has_one_shrunk(sizes):
                built.difference_update(asked)
                self.values = {index: each for index, each in self.values.items() if index not in asked}

    def _parts_of(self, value: Any) -> list[Any]:
        return ValueCodec(self._loaded[0][0]).note_code_in([value])

    def _keeping(self, job: LoadedJob, build: Callable[..., Any]) -> Callable[..., int]:
        self._loaded = [(job, ValueCodec(job))]

        def keep(item: Any) -> int:
            index, position = self._position[0] - 1, self._workers_position
            position[0] = index + 1 if self._shows_items else NO_ITEM
            position[IS_A_REBUILD] = self._is_a_rebuild or position[IS_A_REPEAT]
            try:
                with filling.building():
                    self._new[index] = LiveItem(build(item), job.inputs)
            finally:
                position[IS_A_REBUILD] = False
            self._of_items[id(job.local)] = job.local
            position[0], self._position[1] = NO_ITEM, position[1]
            return 0

        return keep

    def close(self) -> bool:
        self.values, self._loaded = {}, []
        del self.first_uses
        files_read.guard.builders.discard(self)
        return self.runner.close()


class LiveValues:
    def __init__(self) -> None:
        self._builders = defaultdict[SeriesId, list[_Builder]](list)
        self._jobs: dict[_Builder, str] = {}
        self.loaded = LoadedValues()
        self.notes = NO_NOTES
        """Of the last task's builds."""

    def build(self, task: Task, manifest: Manifest, buffers: Buffers, ask: Ask, begin: Callable[[], None]) -> Task:
        """`buffers` end with those of the job's recipes. If the node says to stop, the task gets shorter."""
        columns, order = manifest.persistence.reads, task.order
        self.notes = NO_NOTES
        if not (columns and columns.live):
            return task
        (start, stop), began, block = order.span, time.perf_counter(), columns.block or 1
        # A crash in a build must earn no stand-in, since `on_error` needs the value too.
        shows_items, first, has_built = not (columns.block or columns.has_on_error), len(buffers), False
        for series, (count, buffer_count) in [*columns.live.items()][::-1]:
            its_own, first = buffers[first - buffer_count : first], first - buffer_count
            index = start * block
            for each in self._builders[series]:
                each.drop_those_with_short_files(range(index, stop * block))
            while index < (end := min(stop * block, count)):
                if self.find(series, index):
                    index += 1
                elif task.position[1] and index >= (start + 1) * block:
                    stop = start + 1
                else:
                    end = next((each for each in range(index, end) if self.find(series, each)), end)
                    builder = self._builder(series, columns, its_own, ask, order.job)
                    builder.is_spent = has_built = True
                    self.notes = together(self.notes, builder.build((index, end), task, begin, shows_items=shows_items))
                    builder.is_spent = False
        if has_built:
            self.notes = replace(self.notes, building_s=time.perf_counter() - began)
        return dataclasses.replace(task, order=replace(order, span=(start, stop)))

    def reading(self, manifest: Manifest) -> Check:
        """Around the task, once its values are built."""
        if not ((columns := manifest.persistence.reads) and columns.live):
            return NO_CHECK
        read = [(series, each.first_uses) for series in columns.live for each in self._builders[series]]
        for series, each in read:
            each.is_scratch = series in columns.scratch or not manifest.check_fn
        return filling.reading([each for _, each in read])

    def find(self, series: SeriesId, index: int) -> LiveItem | None:
        return next((each.values[index] for each in self._builders[series] if index in each.values), None)

    def drop(self, manifest: Manifest, items: Collection[int] | None) -> None:
        """`fn` has broken off at these. With None its task has failed, and may have changed what all values share."""
        if (columns := manifest.persistence.reads) and (items is None or items):
            for series in columns.lasting:
                self.loaded.drop(series)
            for builder in (each for series in columns.live for each in self._builders[series]):
                kept = () if items is None else (it for it in builder.values if it // (columns.block or 1) not in items)
                builder.is_spent, builder.values = True, {index: builder.values[index] for index in kept}

    def add_notes(self, checking: Checking) -> Checking:
        """To those of the task that has just run."""
        notes = replace(self.notes, building_s=self.notes.building_s + self.loaded.building_s)
        self.notes, self.loaded.building_s = NO_NOTES, 0.0
        return together(checking, notes)

    def release(self, series: SeriesId) -> bool:
        """False if the worker has to end."""
        self.loaded.drop(series)
        return self._close(self._builders.pop(series, []))

    def tidy_up(self) -> bool:
        """After a job: unloads the recipes that have no value left. False if the worker has to end."""
        empty = [each for builders in self._builders.values() for each in builders if not each.values]
        for builders in self._builders.values():
            builders[:] = [each for each in builders if each.values]
        return self._close(empty)

    def _close(self, builders: list[_Builder]) -> bool:
        for each in builders:
            each.values = {}
            del self._jobs[each]
        return all([each.close() for each in builders])  # noqa: C419

    def _builder(self, series: SeriesId, columns: Columns, buffers: Buffers, ask: Ask, job: str) -> _Builder:
        builders = self._builders[series]
        if builder := next((each for each in builders if self._jobs[each] == job and not each.is_spent), None):
            return builder
        is_a_rebuild = not columns.is_their_first_build
        builders.append(builder := _Builder(series, columns.names[series], buffers, ask, is_a_rebuild=is_a_rebuild))
        self._jobs[builder] = job
        return builder


def together(notes: Checking, more: Checking) -> Checking:
    effects, building_s = notes.effects | more.effects, notes.building_s + more.building_s
    return replace(
        notes, effects=effects, may_have_written=notes.may_have_written or more.may_have_written, building_s=building_s
    )
