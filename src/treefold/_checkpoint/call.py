"""A call with `checkpoint=`, as its caller has packed it. Each stage is a shallow copy, and shares its state."""

import copy
import functools
import importlib
import math
import os
import pickle
import secrets
import sys
from collections import ChainMap
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Self, cast

import numpy as np
from blake3 import blake3

from treefold._call.copies import InputCopies
from treefold._call.instructions import split_facts
from treefold._call.packed_job import PackedJob
from treefold._checkpoint.contents import StatesOnNodes
from treefold._checkpoint.data_files import DataFiles, FileList, Obstacle
from treefold._checkpoint.durable import Encoded, loaded_class
from treefold._checkpoint.identity import TIMES, Identity, types_in
from treefold._core.messages import Stage
from treefold._core.tree import Span, floor_power_of_two, length
from treefold._evidence.states import REMOTE, Use
from treefold._libraries.arithmetic import processor
from treefold._ops import joins
from treefold._ops.fold import Folder
from treefold._ops.gathering import only_gathers
from treefold._ops.initial import NO_INITIAL
from treefold._ops.plan import OpPlan
from treefold._ops.trial import FirstValue, Operand, WithTrials, runs_within, trial_stop
from treefold._options import CallOptions
from treefold._pack.digests import DIGEST_BYTES
from treefold._pack.packet import payload_for, to_message
from treefold._partials.encoding import encode
from treefold._partials.plain_data import PlainData
from treefold._values.float_state import default_float_state
from treefold._values.ownership import Ownership
from treefold._values.window import Window

_RUNS = 2048


class CheckpointedJob(PackedJob):
    def __init__(
        self,
        fn: Callable[[Any], Any],
        op: Callable[[Any, Any], Any],
        items: Iterable[Any],
        options: CallOptions,
        states_on_nodes: StatesOnNodes,
        **given: Any,
    ) -> None:
        super().__init__(fn, op, items, options, **given)
        self.environment += secrets.token_bytes(8)  # A worker that has served another call would not read again.
        self.is_watched = not options["same_inputs"]
        self._data_files = DataFiles(
            states_on_nodes,
            os.fsdecode(self.folder),
            self.inputs.manifest.ignored_files,
            is_vouched_for=not self.is_watched,
        )
        self.on_unwatched: Callable[[Use], None] = lambda use: None
        self._read_notes: set[bytes] = set()
        self._roots = {
            "fn": fn,
            "op": op,
            "setup": options["setup"],
            "numpy's error callback": np.geterrcall(),
            "the type of initial": types_in(self.delivery.initial),
            "threads_per_worker": options["threads_per_worker"],
            "check_op": options["check_op"],
            "scratch=True": options["scratch"] is True,
            "gpus_per_worker": math.ceil(options["gpus_per_worker"]),
            "on_error": options["on_error"],
        }
        self._run_items = floor_power_of_two(self.count / _RUNS)
        self._digests: dict[Span, bytes] = {}
        self._stage = Stage("", (0, self.count))
        self._operands: dict[Span, Any] = {}
        self._first_values: dict[int, FirstValue] = {}
        """Those of stages that are shorter than a trial of `op`, until a worker has merged its whole run."""
        self._earlier_bad_items: dict[int, str] = {}

    def detach(self, copies: InputCopies) -> None:
        with self.answers.lock:
            self.identity = Identity(
                self.inputs.shipment, self._roots, self.inputs.manifest.settings, self.inputs.common
            )
            if self._needs_copies and not isinstance(self.inputs.items, range):
                for run in _runs((0, self.count), self._run_items, self.count):
                    self._digest_of_run(run)
        super().detach(copies)

    # Stages

    @property
    def is_verified(self) -> bool:
        return bool(self.inputs.manifest.verified)

    def as_stage(self, stage: Stage, processor: str, operands: dict[Span, Any]) -> Self:
        """It gives its root's bytes, so the driver's loop may deliver it."""
        other = copy.copy(self)
        other._stage, other.is_submitted, other._operands = stage, False, operands
        for span, value in operands.items():
            if first_values := self._awaiting_a_trial(span):
                other._operands = other._operands | {span: WithTrials(value, first_values)}
        other.processor = processor or self.processor
        return other

    def page(self, number: int) -> list[memoryview]:
        """A node counts from its stage's first."""
        first = number * self.page_items if number >= 0 else -1
        return self._page((first + self._stage.offset((first, first + 1))) // self.page_items)

    def _page(self, number: int) -> list[memoryview]:
        page = super().page(number)
        with self.answers.lock:
            self.identity.update()
        return page

    def answer(self, question: bytes) -> list[memoryview]:
        match pickle.loads(question):
            case ("page", number):
                return self._page(number)
            case ("operand", span):
                encoded = encode(self._operands[span], None, self.inputs.originals())
                encoded.write_into(stored := np.empty(encoded.form.nbytes, np.uint8).data)
                return to_message(lambda beside: payload_for(stored, beside))
            case ("used", uses, modules, failed_item):
                self._data_files.note(uses, self._stage.span, failed_item)
                for use in uses:
                    if use.how in ("unwatched", REMOTE):
                        self.on_unwatched(use)
                with self.answers.lock:
                    unknown = self.identity.note_imports(modules)
                return to_message(lambda _: unknown)
            case ("variable", name):
                with self.answers.lock:
                    self.identity.note_variable(name)
            case ("file", module):
                with self.answers.lock:
                    answer = super().answer(question)
                    self.identity.note_search(module)
                return answer
            case ("globals", space, name):
                with self.answers.lock:
                    answer = super().answer(question)
                    self.identity.update()
                    self.identity.note_question(space, name)
                return answer
        return super().answer(question)

    def deliver(self, root: memoryview) -> memoryview:
        return root

    def value_of(self, root: memoryview, span: Span) -> Any:
        value = self.delivery.as_at_the_call(
            functools.partial(self.delivery.load, root, span, self.delivery.frozen_op()), applies_op=False
        )
        for run in runs_within(span, self._awaiting_a_trial(span)):
            for index in run:
                del self._first_values[index]
        if type(value) is WithTrials:
            self._first_values |= value.first_values
        return value.value if type(value) is WithTrials else value

    def _awaiting_a_trial(self, span: Span) -> dict[int, FirstValue]:
        return {index: each for index, each in self._first_values.copy().items() if span[0] <= index < span[1]}

    def merge_here(self, nodes_processor: str, operands: dict[Span, Any], span: Span) -> list[Any]:
        """By a worker's own function. It declines wherever the process could matter to what that gives."""
        is_tried_with_initial = (
            length(span) == 2 and span[1] <= trial_stop(span[0]) and self.delivery.initial is not NO_INITIAL
        )
        if is_tried_with_initial or self._awaiting_a_trial(span):
            return []
        plan, kinds = OpPlan(op := self.delivery.frozen_op()), {*map(type, operands.values())}
        if kinds in ({list}, {tuple}, {dict}) and only_gathers(plan.gathering, next(iter(operands.values()))):
            return [joins.merge({each: copy.copy(value) for each, value in operands.items()}, span, op)]
        for value in operands.values():
            if not (data := PlainData(value)).is_plain:
                return []
            has_the_same_bits = nodes_processor.startswith(processor()) or (plan.is_a_sum and not _has_a_nan(data))
            is_arithmetic = (plan.listed or plan.explains(value)) and has_the_same_bits
            if not (is_arithmetic or only_gathers(plan.gathering, value)):
                return []
        folder = Folder(self.inputs.fn, op, check_op=self.inputs.manifest.check_op)
        copies: dict[Span, Operand] = {each: functools.partial(Ownership().copy, it) for each, it in operands.items()}
        try:
            with default_float_state(), np.errstate(all="raise"):  # Only a worker has what `setup` and `fn` set.
                return [folder.merge_stored(copies, span)]
        except FloatingPointError:
            return []

    def check(self) -> None:
        """No later run will know of these writes, and the items that an earlier one mapped are not sent."""
        for number in self.inputs.pages.unjudged():
            self._page(number)
        self._data_files.skipped_writes.check()
        super().check()

    def result(self, value: Any) -> Any:
        return self.finish(lambda op: value)

    # What a save holds

    def facts(self) -> dict[str, str]:
        with self.answers.lock:
            self.identity.update()
            return self.identity.facts | self.instructions.facts()

    def differences(self, facts: dict[str, str]) -> list[str]:
        instructions, facts = split_facts(facts)
        with self.answers.lock:
            return self.identity.differences(facts) + self.instructions.differences(instructions)

    def digest_of_items(self, span: Span, like: str = "") -> str:
        """Items are digested in runs, which is far quicker than one by one. The text says how, for a later job."""
        run_items, stop = map(int, like.split()[:2]) if like else (self._run_items, 0)
        stop = stop or min(span[1] + -span[1] % run_items, self.count)
        runs = [span] if isinstance(self.inputs.items, range) else _runs((span[0], stop), run_items, stop)
        return f"{run_items} {stop} {blake3(b''.join(map(self._digest_of_run, runs))).hexdigest(DIGEST_BYTES)}"

    def _digest_of_run(self, run: Span) -> bytes:
        with self.answers.lock:
            if run not in self._digests:
                self._digests[run] = self.identity.digest_of_items(self.inputs.items[run[0] : run[1]])
            return self._digests[run]

    def files(self, done: list[Span]) -> list[FileList]:
        """A node tells in its notes of what a worker had used when it died."""
        notes = {*self.notes} - self._read_notes if self.inputs.on_error is not None else set()
        self._read_notes |= notes
        self._data_files.news.put(([each for each in map(pickle.loads, notes) if isinstance(each, Use)], None))
        with self.answers.lock:
            sources = {*self.identity.sources}
        return self._data_files.lists(self.bad_items(), sources, done)

    def first_changed(self, facts: dict[str, str], files: list[FileList]) -> str:
        return self._data_files.first_changed(files, reads_times=TIMES in facts)

    def obstacle(self, files: list[FileList]) -> Obstacle | None:
        return self._data_files.obstacle(files)

    def note_delivery(self) -> None:
        self._data_files.skipped_writes.finish()

    def bad_items(self) -> dict[int, str]:
        return dict(sorted((self._earlier_bad_items | super().bad_items()).items()))

    def adopt(self, facts: dict[str, str], files: list[FileList], bad_items: dict[int, str], entry: Path) -> None:
        self._earlier_bad_items |= bad_items
        instructions, facts = split_facts(facts)
        self.instructions.adopt(instructions)
        self.identity.adopt(facts)
        self._data_files.adopt(files, entry)
        builds = {key.removeprefix("library "): facts[key] for key in facts if key.startswith("library ")}
        if self.is_watched:
            builds |= {name: build for each in files for name, build in each.get("library", ())}
        self.inputs.calls_builds.adopt(builds)

    def forget_values(self) -> None:
        """The call starts again, so what it knew of its values so far is not true of its result."""
        self._earlier_bad_items.clear()
        self._first_values.clear()
        self.delivery.note_bad_items((0, self.count), {})

    def find_class(self, module: str, name: str) -> type | None:
        """One that was made inside a function is found only if the job's code leads to it."""
        classes = list(self.inputs.shipment.reach.classes)
        own = [kind for kind in classes if (kind.__module__, kind.__qualname__) == (module, name)]
        return own[0] if len(own) == 1 else loaded_class(module, name)

    def import_class(self, module: str, name: str) -> type | None:
        """For a save of this very job. In the run that made it, the values' own pickles imported the module."""
        if module not in sys.modules and not self.find_class(module, name):
            importlib.import_module(module)
        return self.find_class(module, name)

    def encode(self, value: Any) -> Encoded:
        originals = self.inputs.originals()
        return Encoded(value, functools.cache(self.find_class), cast(Any, ChainMap(originals.objects, originals.local)))


def _has_a_nan(data: PlainData) -> bool:
    """Which of two survives a sum depends on the processor."""
    arrays = data.arrays.values()
    return any(each._has_nan if type(each) is Window else np.isnan(each.min(initial=0)) for each in arrays)


def _runs(span: Span, run_items: int, count: int) -> list[Span]:
    """The aligned ones that hold the span's items."""
    return [
        (start, min(start + run_items, count)) for start in range(span[0] - span[0] % run_items, span[1], run_items)
    ]
