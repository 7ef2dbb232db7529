"""Finds an `op` whose tree has another value than the serial loop, by trying both on copies of the first values."""

import functools
import reprlib
import time
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._errors import NotAssociative
from treefold._fold.compare import differ_clearly, summarize
from treefold._fold.initial import NO_INITIAL, numeric_leaves
from treefold._fold.ownership import Ownership

TRIAL_ITEMS = 8
LARGEST_TRIAL_BYTES = 1 << 20
"""Larger values are not kept until the trial. Two of them are tried where they meet."""
_TRIAL_S = 0.25
"""A slow `op` is tried on fewer values."""


def try_op(op: Callable[[Any, Any], Any], initial: Any, values: list[Any]) -> None:
    """Raise if the left fold and the tree clearly differ. An exception in the trial proves nothing."""
    fewest = 4 if initial is NO_INITIAL else 2  # with fewer, the tree is the left fold
    if len(values) < fewest:
        return
    trial = _Trial(op)
    try:
        began, count = time.monotonic(), 1
        loop = trial.copy(values[0]) if initial is NO_INITIAL else trial.apply(*map(trial.copy, (initial, values[0])))
        while count < len(values) and (count < fewest or time.monotonic() < began + _TRIAL_S):
            loop, count = trial.apply(loop, trial.copy(values[count])), count + 1
        serial, loop = _Outcome(loop), None
        tree = trial.tree(values[:count])
        narrow = dict(numeric_leaves(tree))
        grouped = _Outcome(tree if initial is NO_INITIAL else trial.apply(trial.copy(initial), tree))
        differ = serial.differs_from(grouped, values[:count])
    except Exception:
        return
    if differ:
        raise _error(f"For the first {count} values, a serial loop gives {serial.text} and the tree {grouped.text}")
    for path, wide in serial.types.items():
        if _overflows_sooner(narrow.get(path), wide) and serial.shape == grouped.shape == _shape(values[0]):
            raise _error(f"A serial loop would accumulate `result{path}` in {wide}, and the tree in {narrow[path]}")


def try_op_on_a_pair(op: Callable[[Any, Any], Any], initial: Any, left: Any, right: Any) -> None:
    """For values that are too large to keep. Without `initial`, a third operand has to be one of them again."""
    if initial is not NO_INITIAL:
        return try_op(op, initial, [left, right])
    trial = _Trial(op)
    try:
        pair = trial.tree([left, right])
        if summarize(pair).keys() != summarize(left).keys() or _shape(pair) != _shape(left):
            return None  # `op` gathers its operands, and may treat a repeated one in its own way
        grouped = _Outcome(trial.apply(trial.copy(right), pair))
        del pair
        serial = _Outcome(trial.apply(trial.tree([right, left]), trial.copy(right)))
        differ = serial.differs_from(grouped, [left, right])
    except Exception:
        return None
    if differ:
        raise _error(f"For three values, op(op(a, b), c) is {serial.text} and op(a, op(b, c)) is {grouped.text}")
    return None


class _Trial:
    def __init__(self, op: Callable[[Any, Any], Any]) -> None:
        self._op, self._ownership = op, Ownership(op)
        self.copy = self._ownership.copy

    def apply(self, left: Any, right: Any) -> Any:
        result = [self._op(left, right)]
        del left, right
        self._ownership.make_private(result, 0)
        self._ownership.settle([], undo=True)
        return result.pop()

    def tree(self, values: list[Any]) -> Any:
        if len(values) == 1:
            return self.copy(values[0])
        split = 1 << (len(values) - 1).bit_length() - 1
        return self.apply(self.tree(values[:split]), self.tree(values[split:]))


class _Outcome:
    """What is needed of a value, which may be too large to keep."""

    def __init__(self, value: Any) -> None:
        self.text, self.types, self.shape = reprlib.repr(value), dict(numeric_leaves(value)), _shape(value)
        # The order of `list(set(a + b))` follows the grouping, and is not relied on.
        is_unordered = type(value) is list and all(type(each) in (str, int) for each in value)
        self._summary = summarize(sorted(value, key=repr) if is_unordered else value)

    def differs_from(self, other: "_Outcome", terms: list[Any]) -> bool:
        differ = functools.partial(differ_clearly, self._summary, other._summary)
        return differ([]) and differ([*map(summarize, terms)])


def _shape(value: Any) -> Any:
    return len(value) if isinstance(value, list | tuple) else getattr(value, "shape", None)


def _overflows_sooner(narrow: Any, wide: Any) -> bool:
    is_narrow = isinstance(narrow, np.dtype) and narrow.kind in "biu" and narrow.itemsize < 8
    return is_narrow and isinstance(wide, np.dtype) and wide.itemsize > narrow.itemsize


def _error(evidence: str) -> NotAssociative:
    return NotAssociative(
        f"op's result depends on how the values are grouped. {evidence}. op also gets results of op as its right "
        "argument, so do the work on one value in fn: `lambda acc, x: acc + x * x` becomes `operator.add`, with fn "
        "returning `x * x`. If the tree's value is what you want, as for a sketch, pass check_op=False."
    )
