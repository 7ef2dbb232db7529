"""Merges the values of a job's sections in the caller, as a worker would."""

import functools
from collections.abc import Callable
from typing import Any

from treefold._core.tree import Span
from treefold._ops.fold import Folder
from treefold._ops.thread_pools import in_one_thread
from treefold._ops.trial import Operand, WithTrials
from treefold._values.float_state import default_float_state


def merge_sections(sections: dict[Span, memoryview], folder: Folder, load: Callable[[memoryview, Span], Any]) -> Any:
    """They tile the items. `load` must copy what is read-only, since a trial of `op` loads its operands again."""

    def operand(span: Span) -> Any:
        value = load(sections[span].toreadonly(), span)
        if type(value) is not WithTrials:
            return value
        folder.first_values |= value.first_values  # The section is too short to have tried `op`.
        return value.value

    def merge() -> Any:
        operands: dict[Span, Operand] = {span: functools.partial(operand, span) for span in sorted(sections)}
        root = folder.merge_stored(operands, (0, max(sections)[1]))
        folder.try_op()
        return root

    with default_float_state():
        return in_one_thread(merge)
