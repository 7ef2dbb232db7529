"""Computes one job's spans and merges, as the caller's own process would."""

import functools
import pickle
import reprlib
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from treefold._core import ranges
from treefold._core.form import Form
from treefold._core.messages import Stage
from treefold._core.position import new_position
from treefold._core.tree import Span, shifted
from treefold._errors import EnvironmentMismatch, WorkerCrashed
from treefold._libraries import gpu_arrays
from treefold._libraries import table as libraries
from treefold._ops import joins
from treefold._ops.bad_items import is_retried
from treefold._ops.gathering import joinable
from treefold._ops.trial import WithTrials
from treefold._pack.exceptions import capture, rebuild
from treefold._pack.identity import Originals
from treefold._pack.manifest import Manifest
from treefold._pack.packet import copy_memory
from treefold._partials.encoding import Encoded, encode
from treefold._python import collector
from treefold._supervision.protocol import Compute
from treefold._system import appending
from treefold._values.compare import digest
from treefold._worker.checks.builds import BuildCheck
from treefold._worker.checks.looks import Looks
from treefold._worker.checks.purity import PurityGuard
from treefold._worker.leaves import HeldLeaves
from treefold._worker.loading.inputs import FileRange, Mapping, read_extents
from treefold._worker.loading.loaded import Ask, LoadedJob, kept_caches
from treefold._worker.open_files.left_open import LeftOpen

_NUMBERS, _MOST_NUMBER_BYTES = {bool, int, float, complex, *np.sctypeDict.values()}, 1024
_MOST_MESSAGES = 100
"""Of further errors a worker tells only the type, which keeps a node's status small."""

Operands = dict[Span, Callable[[], list[memoryview]]]
"""Each gives copy-on-write views of a stored partial."""


def _merge(operands: Operands, span: Span, job: LoadedJob) -> Any:
    def load(each: Span) -> Any:
        partial = joins.load(operands[each](), each, job, job.folder.op)
        if type(partial) is not WithTrials:
            return partial
        job.folder.first_values |= partial.first_values
        return partial.value

    job.local = {}
    job.folder.ownership.loans.clear()
    return job.folder.merge_stored({each: functools.partial(load, each) for each in operands}, span)


def _ending_task(encoded: dict[Span, Encoded], job: LoadedJob) -> dict[Span, Encoded]:
    job.folder.first_values, job.local = {}, {}
    return encoded


class Runner:
    def __init__(
        self,
        buffers: list[list[FileRange]],
        ask: Ask,
        position: memoryview | None = None,
        variables: bytes = b"",
    ) -> None:
        """`buffers` says where each of the job's is."""
        self._manifest: Manifest = pickle.loads(read_extents(buffers[0]))
        self._buffers, self._ask, self._position = buffers[1:], ask, position or new_position()
        self.looks = Looks(self._manifest.standpoint, ask)
        self.open_files = LeftOpen(self._manifest.ignored_files)
        self.builds = BuildCheck(self._manifest.builds, ask)
        self._variables = variables
        self._replaced: ranges.Ranges = []
        """The items that the driver has found at fault."""
        self.bad_items: dict[int, str] = {}
        """The errors of those that the last task has replaced, by the indexes that it uses."""
        self._messages: set[str] = set()
        self._guard: PurityGuard | None = None
        self._last_form = Form(0)
        self._jobs: list[LoadedJob] = []
        self._mappings: list[Mapping] = []
        self._holders: set[tuple[int, ...]] = set()
        """These two are what closed copies of the job have left in use."""

    def load(self) -> PurityGuard:
        self._guard = self._guard or PurityGuard(self._load, self._discard)
        return self._guard

    def compute(
        self, task: Compute, operands: Sequence[Callable[[], list[memoryview]]], stage: Stage | None
    ) -> dict[Span, Encoded]:
        """The spans of the task and of its results count from the stage's first item. All others are the call's."""
        first = stage.offset(task.span) if stage else 0
        self._replaced, self.bad_items = [shifted(each, first) for each in task.replaced], {}
        if stage and stage.operands:
            return {task.span: self._merge_for_the_driver(stage)}
        span, spans = shifted(task.span, first), [shifted(each, first) for each in task.spans]
        if spans:
            return {task.span: self.merge(dict(zip(spans, operands, strict=True)), span)}
        page = operands[0]()[0] if operands else None
        if task.doubted:
            (guard := self.load()).try_again(span, page, [first + item for item in task.doubted.items()])
            results = _ending_task({span: encode(None, None, guard.job)}, guard.job)
        else:
            results = self.fold(span, page, task.most_held_bytes)
        self._note_bad_items(self.load().job, first)
        return {shifted(each, -first): results.pop(each) for each in list(results)} if first else results

    def _merge_for_the_driver(self, stage: Stage) -> Encoded:
        def fetch(span: Span) -> list[memoryview]:
            payload, beside = self._ask("operand", span)
            return [beside[payload] if isinstance(payload, int) else copy_memory(payload)]

        operands: Operands = {each: functools.partial(fetch, each) for each in stage.operands}
        guard = self.load()
        value = guard.merge(functools.partial(_merge, operands, stage.span))
        self._try_a_last_run(stage.span, guard.job)
        return _ending_task({stage.span: encode(value, None, guard.job)}, guard.job)[stage.span]

    def fold(self, span: Span, page: memoryview | None, most_held_bytes: int = 0) -> dict[Span, Encoded]:
        """See `Folder.fold_until_stopped`. `page` holds its items, unless the job has no pages."""
        verified = (index for index in self._manifest.verified if span[0] <= index < span[1])
        observers: dict[int, Callable[[Any], object]] = {
            each: functools.partial(self._verify, each) for each in verified
        }
        guard = self.load()
        leaves = HeldLeaves(lambda value, span: self._encode(value, span, guard.job), most_held_bytes)
        values = guard.fold(span, page, observers, leaves.hold)
        for path in appending.newly_written():
            self._ask("appended", path)
        return _ending_task(leaves.encode(values, span[1]), guard.job)

    def merge(self, operands: Operands, span: Span) -> Encoded:
        """The value of a span from the encoded partials that it consists of."""
        guard = self.load()
        value = guard.merge(functools.partial(_merge, operands, span))
        operand_bytes = sum(len(part) for read in operands.values() for part in read())
        return _ending_task({span: self._encode(value, span, guard.job, operand_bytes)}, guard.job)[span]

    def is_retried(self, error: BaseException) -> bool:
        return is_retried(error, self._jobs[0].roots.get("retry_on", ()) if self._jobs else ())

    def capture(self, error: BaseException) -> bytes:
        return capture(error, self._jobs[0] if self._jobs else Originals())

    def close(self) -> bool:
        """Unload the job. False if user code has kept one of its inputs, or of its files."""
        self._guard = None
        self.open_files.finalize_writers()
        while self._jobs:
            self._discard(self._jobs[-1])
        LoadedJob.undo_variables_of(self._manifest)
        libraries.let_go()
        # The heap's size does not show what a model with cycles holds on a GPU.
        first = collector.collect if gpu_arrays.has_own_gpus else collector.collect_if_due
        for step in (first, collector.collect, self._cut_leftovers):  # Each is needed less often.
            step()
            if is_released := not any(mapping.is_in_use() for mapping in self._mappings):
                break
        return self.open_files.close() and is_released

    def _try_a_last_run(self, span: Span, job: LoadedJob) -> None:
        """The end of the items may cut a trial's run short."""
        if span[1] == self._manifest.item_count:
            job.folder.try_op(span[0])

    def _encode(self, value: Any, span: Span, job: LoadedJob, operand_bytes: int = 0) -> Encoded:
        folder = job.folder
        self._try_a_last_run(span, job)
        first_values = {index: each for index, each in folder.first_values.items() if span[0] <= index < span[1]}
        if first_values:
            return encode(WithTrials(value, first_values), None, job)
        is_awaited = folder.awaits_its_trial(value, span)
        encoded = encode(value, None if is_awaited or folder.has_stricter_errors() else folder.plan, job, span)
        if not is_awaited:
            form, last = encoded.form, self._last_form
            if form.signature and form.signature == last.signature and not form.side_bytes:  # It has the same leaves.
                facts = last.joinable
            else:
                facts = joinable(folder.plan.gathering, value, form.nbytes, operand_bytes)
            is_a_number = bool(folder.plan.listed) and type(value) in _NUMBERS and form.nbytes <= _MOST_NUMBER_BYTES
            encoded.form = self._last_form = replace(form, joinable=facts, is_a_number=is_a_number)
        return encoded

    def _verdict(self, job: LoadedJob, index: int) -> Exception | None:
        if not (self._replaced and ranges.contains(self._replaced, (index, index + 1))):
            return None
        exception, node, text = self._ask("verdict", index)[0]
        error = rebuild(exception, node, job) if exception else WorkerCrashed(text)
        if isinstance(error, OSError) and self.looks.is_in_the_missing_folder(error.filename):
            raise error  # The item may be sound where the caller's folder is.
        vars(error)["item_index"] = index
        return error

    def _note_bad_items(self, job: LoadedJob, first: int) -> None:
        found = job.bad_items.found if job.bad_items else {}
        for index, summary in found.items():
            self._messages.update([summary] * (len(self._messages) < _MOST_MESSAGES))
            self.bad_items[index - first] = summary if summary in self._messages else summary.partition(":")[0]
        found.clear()

    def _verify(self, index: int, value: Any) -> None:
        expected, text = self._ask("expected", index)[0]
        if digest(value) != expected:
            error = EnvironmentMismatch(
                f"fn gives {text} for item {index} in the caller, and {reprlib.repr(value)} in a worker. Repeat in "
                "setup= any setting that does not travel, such as one inside compiled code."
            )
            error._is_in_a_value = True
            raise error

    def _load(self) -> LoadedJob:
        self._jobs.append(job := LoadedJob(self._manifest, self._variables, self._buffers, self._ask, self.builds))
        job.start(self._position, self.looks, check_op=self._manifest.check_op)
        if job.bad_items:
            job.bad_items.verdict = functools.partial(self._verdict, job)
        return job

    def _discard(self, job: LoadedJob) -> None:
        self._jobs.remove(job)
        inputs, holders = job.close()
        self._holders = set(map(collector.likeness, holders if inputs.mappings or self._mappings else ()))
        del holders
        self._mappings = [each for each in (*self._mappings, *inputs.mappings) if each.is_in_use()]

    def _cut_leftovers(self) -> None:
        """Many libraries keep an ImportError that they caught. Its traceback holds `fn`, and all that it captures."""
        collector.clear_finished_frames()
        collector.collect()
        if any(mapping.is_in_use() for mapping in self._mappings):
            kept_caches.clear()
            collector.empty_holders(self._holders)
            collector.collect()
