"""Decodes the values of a job's sections in the caller, and merges them where that gives a worker's bits."""

import copy
import functools
from collections.abc import Iterable
from math import inf
from typing import Any

import numpy as np

from treefold._engine.core.tree import Span, children, length
from treefold._engine.partials.encoding import encode
from treefold._engine.partials.plain_data import PlainData
from treefold._libraries.arithmetic import processor
from treefold._ops import joins
from treefold._ops.fold import Folder
from treefold._ops.gathering import only_gathers
from treefold._ops.initial import NO_INITIAL
from treefold._ops.plan import OpPlan
from treefold._ops.trial import FirstValue, WithTrials, runs_within, trial_stop
from treefold._shipping.call.delivery import Delivery
from treefold._shipping.call.dense_sections import DenseSection, signature_of
from treefold._shipping.call.inputs import PackedInputs
from treefold._shipping.call.parts import Held
from treefold._values.float_state import default_float_state
from treefold._values.window import Window


class SectionValues:
    def __init__(self, inputs: PackedInputs, delivery: Delivery) -> None:
        self._inputs, self._delivery = inputs, delivery
        self._first_values: dict[int, FirstValue] = {}
        """Those of sections that are shorter than a trial of `op`, until a worker has merged its whole run."""

    def decode(self, stored: memoryview, span: Span, copied_below_bytes: float = inf) -> Any:
        value = self._load(stored, span, copied_below_bytes)
        for run in runs_within(span, self.awaiting_a_trial(span)):
            for index in run:
                del self._first_values[index]
        if type(value) is WithTrials:
            self._first_values |= value.first_values
        return value.value if type(value) is WithTrials else value

    def _load(self, stored: memoryview, span: Span, copied_below_bytes: float = inf) -> Any:
        load = functools.partial(self._delivery.load, stored, span, self._delivery.frozen_op(), copied_below_bytes)
        return self._delivery.as_at_the_call(load, applies_op=False)

    def copy_of(self, stored: memoryview, span: Span) -> Any:
        """For `fold`, of a value that is no section."""
        value = self._load(stored, span)
        return Held(value.value if type(value) is WithTrials else value).copy()

    def fold(self, values: Iterable[Any]) -> list[Any]:
        """From the left, for a preview. It uses them up, and the list is empty if there are none."""
        plan, total = OpPlan(self._delivery.frozen_op()), list[Any]()
        for value in values:
            if total:
                with np.errstate(all="ignore"):
                    step = functools.partial(plan.on_owned, total.pop(), value)
                    value = self._delivery.as_at_the_call(step, applies_op=True)
            total = [value]
        return total

    def to_use_up(self, stored: memoryview, span: Span) -> Any:
        """The value, or a `DenseSection` that stands for it."""
        signature = signature_of(stored)
        return DenseSection(stored, span, signature, self.decode) if signature else self.decode(stored, span)

    def encode(self, held: Held, span: Span) -> memoryview:
        """As an operand for a worker."""
        value, first_values = held.look(), self.awaiting_a_trial(span)
        held.let_go()
        encoded = encode(WithTrials(value, first_values) if first_values else value, None, self._inputs.originals())
        encoded.write_into(stored := np.empty(encoded.form.nbytes, np.uint8).data)
        return stored

    def adopt(self, first_values: dict[int, Any]) -> None:
        """From a save whose items have yet to meet the rest of their trial."""
        self._first_values |= {index: FirstValue.of(value) for index, value in first_values.items()}

    def forget(self, span: Span) -> None:
        for index in self.awaiting_a_trial(span):
            del self._first_values[index]

    def merge(self, nodes_processor: str, operands: dict[Span, Held], span: Span) -> list[Any]:
        """A `Merge`. It works from the right, so it needs only two operands at a time."""
        pair: dict[Span, Held] = {}
        for half in reversed(children(span)):
            if half in operands:
                pair[half] = operands[half]
            elif merged := self.merge(nodes_processor, operands, half):
                pair[half] = Held(merged.pop())
            else:
                return []
        try:
            return self._merge_pair(nodes_processor, pair, span)
        finally:
            for held in pair.values():
                held.let_go()

    def _merge_pair(self, nodes_processor: str, pair: dict[Span, Held], span: Span) -> list[Any]:
        """By a worker's own function. It declines wherever the process could matter to what that gives."""
        is_first_of_a_trial = length(span) == 2 and span[1] <= trial_stop(span[0])
        if (is_first_of_a_trial and self._delivery.initial is not NO_INITIAL) or self.awaiting_a_trial(span):
            return []
        left, right = map(pair.get, children(span))
        if (
            isinstance(left, DenseSection)
            and isinstance(right, DenseSection)
            and left.signature == right.signature
            and nodes_processor.startswith(processor())
        ):
            with default_float_state():
                return [left.plus(right)]
        plan, kinds = OpPlan(op := self._delivery.frozen_op()), {type(held.look()) for held in pair.values()}
        if kinds in ({list}, {tuple}, {dict}) and only_gathers(plan.gathering, pair[min(pair)].look()):
            return [joins.merge({half: copy.copy(held.look()) for half, held in pair.items()}, span, op)]
        if not all(_merges_alike_anywhere(held.look(), plan, nodes_processor) for held in pair.values()):
            return []
        folder = Folder(self._inputs.fn, op, check_op=self._inputs.manifest.check_op, guard=self._delivery.write_guard)
        try:
            with default_float_state(), np.errstate(all="raise"):  # Only a worker has what `setup` and `fn` set.
                return [folder.merge_stored({half: held.copy for half, held in pair.items()}, span)]
        except FloatingPointError:
            return []

    def awaiting_a_trial(self, span: Span) -> dict[int, FirstValue]:
        return {index: each for index, each in self._first_values.copy().items() if span[0] <= index < span[1]}


def _merges_alike_anywhere(value: Any, plan: OpPlan, nodes_processor: str) -> bool:
    if not (data := PlainData(value)).is_plain:
        return False
    has_the_same_bits = nodes_processor.startswith(processor()) or (plan.is_a_sum and not _has_a_nan(data))
    return bool((plan.listed or plan.explains(value)) and has_the_same_bits) or only_gathers(plan.gathering, value)


def _has_a_nan(data: PlainData) -> bool:
    """Which of two survives a sum depends on the processor."""
    arrays = data.arrays.values()
    return any(each._has_nan if type(each) is Window else np.isnan(each.min(initial=0)) for each in arrays)
