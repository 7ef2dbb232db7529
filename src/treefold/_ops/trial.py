"""Finds an `op` whose tree has another value than the serial loop, by trying both on copies of a few values."""

import contextlib
import functools
import itertools
import os
import reprlib
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._core.tree import children, floor_power_of_two
from treefold._errors import NotAssociative
from treefold._libraries.torch import is_tensor
from treefold._ops.initial import NO_INITIAL, numeric_leaves, numeric_parts
from treefold._python.mentions import own_names
from treefold._python.objects import reachable, referents
from treefold._values.compare import clear_differences, differences, summarize
from treefold._values.ownership import Ownership

TRIAL_ITEMS = 8
LARGEST_TRIAL_BYTES = 1 << 20
"""Larger values are not kept until the trial. Two of them are tried where they meet."""
_PATHS_LOOKED_FOR = 16
_FILE_CALLS = frozenset({"open", "save", "savez", "tofile", "unlink", "File", "Dataset", "subprocess", "shutil"})

Operand = Callable[[], Any]
"""It gives a new copy of one value."""


def trial_stop(index: int) -> int:
    """`op` is tried on the runs of items that begin at 0, 8, 16, 32, ... The end of the last to begin by `index`."""
    return TRIAL_ITEMS + (floor_power_of_two(index) if index >= TRIAL_ITEMS else 0)


def is_all_zeros(value: Any) -> bool:
    """Whether its arrays are, or else its numbers. Most ops give the same for any grouping of such values."""
    try:
        leaves = [leaf for _, leaf in numeric_parts(value)]
        arrays = [leaf for leaf in leaves if getattr(leaf, "shape", ())]
        return bool(leaves) and not any(leaf.any() if is_tensor(leaf) else np.any(leaf) for leaf in arrays or leaves)
    except Exception:  # It contains itself, or is no array that numpy can read.
        return False


class Trial:
    """Its methods raise if two groupings clearly differ. An exception from `op` proves nothing."""

    def __init__(self, op: Callable[[Any, Any], Any], initial: Any, *, may_cancel: bool = True) -> None:
        """If the values `may_cancel`, a difference that is small beside any of them counts as rounding."""
        self._op, self._ownership, self._may_cancel = op, Ownership(op), may_cancel
        self._initial = [] if initial is NO_INITIAL else [self.operand(initial)]

    def operand(self, value: Any) -> Operand:
        return functools.partial(self._ownership.copy, value)

    def on_values(self, values: list[Operand]) -> None:
        fewest = 2 if self._initial else 4  # With fewer, the tree is the left fold.
        with _only_a_difference_counts():
            if len(values) < fewest or self._may_write_files(values[0]()):
                return
            first, *rest = self._initial + values
            loop = first()
            for operand in rest:
                loop = self._apply(loop, operand())
            serial, loop = _Described(loop), None
            narrow: dict[str, Any] = {}

            def grouped() -> Any:
                narrow.update(numeric_leaves(tree := self._tree(values)))
                return self._apply(self._initial[0](), tree) if self._initial else tree

            self._compare(serial, grouped, values)
            for path, wide in serial.types.items():
                if _overflows_sooner(narrow.get(path), wide) and serial.shape == _shape(values[0]()):
                    raise _error(f"A loop would accumulate `result{path}` in {wide}, and the tree in {narrow[path]}")

    def on_a_pair(self, left: Operand, right: Operand) -> None:
        """For values that are too large to keep. Without `initial`, a third operand has to be one of them again."""
        if self._initial:
            return self.on_values([left, right])
        with _only_a_difference_counts():
            if self._may_write_files(left()):
                return None
            serial = _Described(self._tree([left, right, right]))
            # An `op` that joins tables may treat a repeated one in its own way.
            if serial.is_array or serial.is_shaped_like(_Described(left())):
                self._compare(serial, lambda: self._apply(left(), self._tree([right, right])), [left, right])
        return None

    def _may_write_files(self, value: Any) -> bool:
        """A copy of a value is no copy of a file that it stands for, and that `op` may change or remove."""
        parts = (part for holder in reachable([value]) for part in referents(holder))
        paths = itertools.islice((part for part in parts if isinstance(part, str | os.PathLike)), _PATHS_LOOKED_FOR)
        return not _FILE_CALLS.isdisjoint(own_names(self._op)) or any(map(os.path.exists, paths))

    def _compare(self, serial: "_Described", grouped: Operand, values: list[Operand]) -> None:
        tree = _Described(grouped())
        if clear_differences(serial.summary, tree.summary, []):
            terms = [_Described(each()).summary for each in values if self._may_cancel]
            paths = clear_differences(serial.summary, tree.summary, terms)
            # What also differs between two equal runs, such as a time stamp, does not count.
            if paths - differences(tree.summary, _Described(grouped()).summary):
                raise _error(f"For some of the values, a serial loop gives {serial.text} and a tree {tree.text}")

    def _apply(self, left: Any, right: Any) -> Any:
        result = [self._op(left, right)]
        del left, right
        self._ownership.make_private(result, 0)
        self._ownership.settle([], undo=True)
        return result.pop()

    def _tree(self, values: list[Operand]) -> Any:
        if len(values) == 1:
            return values[0]()
        (_, split), _ = children((0, len(values)))
        return self._apply(self._tree(values[:split]), self._tree(values[split:]))


@contextlib.contextmanager
def _only_a_difference_counts() -> Any:
    try:
        yield
    except NotAssociative:
        raise
    except Exception as error:
        error.__traceback__ = None  # On Python 3.12 and 3.13 it is part of a cycle, and would keep the operands.


class _Described:
    """What is needed of a value, which may be too large to keep."""

    def __init__(self, value: Any) -> None:
        self.text, self.types, self.shape = reprlib.repr(value), dict(numeric_leaves(value)), _shape(value)
        self.is_array = isinstance(value, np.ndarray)
        self.summary = summarize(value, in_order=False)  # The order of a heap or of `list(set(a + b))` is no promise.

    def is_shaped_like(self, other: "_Described") -> bool:
        return self.shape == other.shape and self.summary.keys() == other.summary.keys()


def _shape(value: Any) -> Any:
    return len(value) if isinstance(value, list | tuple) else getattr(value, "shape", None)


def _overflows_sooner(narrow: Any, wide: Any) -> bool:
    is_narrow = isinstance(narrow, np.dtype) and narrow.kind in "biu" and narrow.itemsize < 8
    return is_narrow and isinstance(wide, np.dtype) and wide.itemsize > narrow.itemsize


def refuse_mixed_booleans(left: Any, right: Any) -> None:
    """`+` is "or" for two boolean arrays, and counts once either side is a number, so the grouping decides."""
    if any(type(a) is np.ndarray and a.dtype == bool and _counts(b) for a, b in ((left, right), (right, left))):
        raise NotAssociative(
            "op's result depends on how the values are grouped: some are boolean arrays, for which + means `or`, and "
            "others are numbers. To count, pass initial=0. Otherwise return False in the place of 0, or pass "
            "check_op=False for the tree's value."
        )


def _counts(value: Any) -> bool:
    return value.dtype != bool if isinstance(value, np.ndarray | np.generic) else type(value) in (int, float, complex)


def _error(evidence: str) -> NotAssociative:
    return NotAssociative(f"op's result depends on how the values are grouped. {evidence}. {REMEDY}")


REMEDY = (
    "op gets two values of fn, or results of op on either side, so do the work on one value in fn: "
    "`lambda acc, x: acc + x * x` becomes `operator.add`, with fn returning `x * x`. If the tree's value is what you "
    "want, as for a sketch, pass check_op=False."
)
