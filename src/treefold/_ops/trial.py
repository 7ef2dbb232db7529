"""Finds an `op` whose tree has another value than the serial loop, by trying both on copies of a few values."""

import contextlib
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple, NoReturn

import numpy as np

from treefold._engine.core.tree import Span, children, floor_power_of_two
from treefold._errors import NotAssociative, Unguarded
from treefold._libraries.torch import is_tensor
from treefold._ops.initial import NO_INITIAL, columns_and_leaves, number_type, numeric_parts
from treefold._ops.known_ops import runs_no_users_code
from treefold._ops.variants import at_their_limit, counting, is_narrow, nudged, widened
from treefold._python.notes import briefly
from treefold._python.objects import is_larger
from treefold._values.compare import clear_differences, differences, distances, last_place, summarize
from treefold._values.ownership import Ownership

TRIAL_ITEMS = 8
LARGEST_TRIAL_BYTES = 1 << 20
"""Larger values are not kept until the trial. Two of them are tried where they meet."""
_LARGEST_CARRIED_BYTES = 16 << 10
_FEWEST_VALUES = 4  # With fewer and no `initial`, the tree is the left fold.
_SURELY_ROUNDING, _NOISE_TIMES, _NUDGES = 64, 16, 3
_DOUBLINGS, _OVERFLOW_GAP = 20, 0.01
_MOST_PLACED = 1 << 20  # A larger array is never sorted.
_MOST_SHOWN_KEYS = 100

Operand = Callable[[], Any]
"""It gives a new copy of one value."""
WriteGuard = Callable[[str, Callable[[str], Exception], str], contextlib.AbstractContextManager[None]]
"""It keeps a block from changing files. It takes what that does, the error for a path, and a remedy."""


@dataclass(eq=False)
class _Copies:
    copy: Callable[[Any], Any]
    value: Any

    def __call__(self) -> Any:
        return self.copy(self.value)


class FirstValue(NamedTuple):
    """A copy of one item's value, for a trial."""

    value: Any
    is_large: bool

    @classmethod
    def of(cls, value: Any) -> "FirstValue":
        return cls(value, is_larger(value, _LARGEST_CARRIED_BYTES))


def runs_within(span: Span, kept: dict[int, FirstValue]) -> list[list[int]]:
    """The items of each trial that is due once the span's items have met.

    Four with a large value among them do not wait for the other four, so that they seldom cross the network.
    """
    runs: dict[Span, list[int]] = {}
    for index in sorted(kept):
        four = [kept.get(index - index % _FEWEST_VALUES + step) for step in range(_FEWEST_VALUES)]
        count = _FEWEST_VALUES if all(four) and any(each.is_large for each in four if each) else TRIAL_ITEMS
        if span[0] <= (start := index - index % count) <= span[1] - count:
            runs.setdefault((start, count), []).append(index)
    return [*runs.values()]


class WithTrials(NamedTuple):
    """A partial carries what a trial needs up the tree, to the merge in which all the trial's items meet."""

    value: Any
    first_values: dict[int, FirstValue]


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

    def __init__(
        self, op: Callable[[Any, Any], Any], initial: Any, guard: WriteGuard, *, may_cancel: bool = True
    ) -> None:
        """If the values `may_cancel`, a difference that is small beside any of them may be rounding."""
        self._op, self._ownership, self._may_cancel = op, Ownership(op, copies_closures=True), may_cancel
        self._initial = [] if initial is NO_INITIAL else [self.operand(initial)]
        self._guard = guard
        self._nudging: np.random.Generator | None = None

    def operand(self, value: Any) -> Operand:
        return _Copies(self._ownership.copy, value)

    def on_values(self, values: list[Operand]) -> None:
        if len(values) < (2 if self._initial else _FEWEST_VALUES):
            return
        with _only_a_difference_counts(), self._without_writes(values):
            result, narrow = self._loop(values), dict[str, Any]()
            serial, types = _Described(result), _types_in(result)
            del result
            self._compare(serial, lambda: self._loop(values), lambda: self._grouped(values, narrow), values)
            for path, wide in types.items():
                if not (_has_less_range(own := narrow.get(path), wide) and self._keeps_the_shape(values)):
                    continue
                is_a_column = path not in dict(numeric_parts(values[0]()))
                if is_a_column and not any(path in _types_in(each()) for each in self._initial):
                    continue  # A frame's own alignment widens columns, as from an empty one. That was not asked for.
                if (
                    self._may_overflow(values[0])
                    if is_narrow(own) and not is_a_column
                    else len(values) > 2 and self._outgrows(values, path, wide)
                ):
                    raise _error(f"A loop would accumulate `result{path}` in {wide}, and the tree in {narrow[path]}")

    def on_a_run(self, values: list[Operand], first_item: int) -> None:
        """A loop carries a total into the second four. If they are tried alone, their first stands for that total."""
        self.on_values(values)
        if len(values) == first_item % TRIAL_ITEMS == _FEWEST_VALUES:

            def grouped() -> Any:
                return self._apply(self._loop(values[:1]), self._tree(values[1:]))

            with _only_a_difference_counts(), self._without_writes(values):
                self._compare(_Described(self._loop(values)), lambda: self._loop(values), grouped, values)

    def on_a_pair(self, left: Operand, right: Operand, *, are_unlike: bool = False) -> None:
        """For values that are too large to keep. Without `initial`, a third operand has to be one of them again."""
        for third in (right, left) if are_unlike else (right,):
            if self._initial:
                self.on_values([left, right, third][: 2 + are_unlike])
            else:
                self._on_three([left, right, third])

    def _on_three(self, values: list[Operand]) -> None:
        def grouped() -> Any:
            return self._apply(values[0](), self._tree(values[1:]))

        with _only_a_difference_counts(), self._without_writes(values):
            serial = _Described(self._loop(values))
            # An `op` that joins tables may treat a repeated one in its own way.
            if serial.is_array or serial.is_shaped_like(_Described(values[0]())):
                try:
                    self._compare(serial, lambda: self._loop(values), grouped, values[:2])
                except NotAssociative:
                    # The last two never meet in the job, and may be no case for `op`, as two weights of 0 are not.
                    if _count_nans(self._tree(values[1:])) <= _count_nans(self._tree(values[:2])):
                        raise

    def _without_writes(self, values: list[Operand]) -> contextlib.AbstractContextManager[None]:
        operands = [each.value if type(each) is _Copies else each for each in self._initial + values]
        if runs_no_users_code(self._op, operands):
            return contextlib.nullcontext()
        what = "op is to be tried on copies of its values"
        return self._guard(what, _would_write, "check_op=False skips the trial. ")

    def _compare(self, serial: "_Described", loop: Operand, grouped: Operand, values: list[Operand]) -> None:
        tree = _Described(grouped())
        if paths := clear_differences(serial.summary, tree.summary, []):
            terms = [_Described(each()).summary for each in values if self._may_cancel]
            paths = clear_differences(serial.summary, tree.summary, terms)
        paths = paths or self._beyond_rounding([(tree, grouped), (serial, loop)])
        if paths or (moved := self._moved(serial, tree, values)):
            # What also differs between two equal runs, such as a time stamp, does not count.
            again = _Described(grouped())
            if (
                paths - differences(tree.summary, again.summary)
                if paths
                else moved - differences(tree.placed, again.placed)
            ):
                raise _error(f"For some of the values, a serial loop gives {serial.text} and a tree {tree.text}")

    def _beyond_rounding(self, ways: "list[tuple[_Described, Operand]]") -> set[str]:
        """Rounding is measured: it is how far a result moves if every operand does so by a few last places."""
        (first, _), (second, _) = ways
        gaps = distances(first.summary, second.summary)
        gaps = {path: gap for path, gap in gaps.items() if gap > _SURELY_ROUNDING * last_place(first.summary.get(path))}
        noise = dict.fromkeys(gaps, 0.0)
        self._nudging = np.random.default_rng(0) if gaps else None
        try:
            for plain, compute in ways * _NUDGES:
                if gaps:
                    moves = distances(plain.summary, _Described(compute()).summary)
                    noise = {path: max(noise[path], moves.get(path, 0.0)) for path in gaps}
                    gaps = {path: gap for path, gap in gaps.items() if gap > _NOISE_TIMES * noise[path]}
        except Exception:  # Its values cannot be nudged, or it takes no others.
            return set()
        finally:
            self._nudging = None
        return {path for path in gaps if noise[path]}  # What never moved is rounded more coarsely, as by `round`.

    def _moved(self, serial: "_Described", tree: "_Described", values: list[Operand]) -> set[str]:
        """The arrays that have their operands' shape, and the right numbers in other places."""
        if not clear_differences(serial.placed, tree.placed, []):
            return set()
        terms = [_Described(each()) for each in values]
        if serial.shapes != terms[0].shapes or self._ignores_order(values[0]):
            return set()
        return clear_differences(serial.placed, tree.placed, [each.placed for each in terms])

    def _ignores_order(self, value: Operand) -> bool:
        """As one does that keeps the k largest. The order of its result is then no promise."""
        results = (self._apply(counting(value()), counting(value(), axis)) for axis in (None, 0, -1))
        plain, *others = (_Described(result).summary for result in results)
        return any(not clear_differences(plain, other, []) for other in others)

    def _keeps_the_shape(self, values: list[Operand]) -> bool:
        return bool(_shape(self._tree(values)) == _shape(values[0]()))

    def _may_overflow(self, value: Operand) -> bool:
        """A maximum cannot, so its narrow type does no harm."""
        if any(
            not isinstance(part, np.ndarray | np.generic)
            for _, part in numeric_parts(value())
            if is_narrow(number_type(part))
        ):
            return True
        for is_upper in (True, False):
            values = [self.operand(at_their_limit(value(), is_upper=is_upper))] * 4
            try:
                with np.errstate(all="ignore"):
                    serial, tree = _Described(self._loop(values)), _Described(self._grouped(values, {}))
            except Exception:
                return True
            if clear_differences(serial.summary, tree.summary, []):
                return True
        return False

    def _outgrows(self, values: list[Operand], path: str, loops_type: Any) -> bool:
        """Whether some millions of such values would overflow an int64 or a float32. A product's would."""
        narrow, shape = self._tree(values), np.shape(dict(columns_and_leaves(values[0]()))[path])
        wide = self._tree([self.operand(widened(each(), is_exact=loops_type.kind == "O")) for each in values])
        with np.errstate(all="ignore"):
            for _ in range(_DOUBLINGS):
                own, right = (_as_floats(dict(columns_and_leaves(each))[path]) for each in (narrow, wide))
                if _has_left_its_range(own, right):
                    return True
                if not np.isfinite(right).all() or np.shape(own) != shape:
                    break
                narrow, wide = (self._tree([self.operand(each)] * 2) for each in (narrow, wide))
        return False

    def _apply(self, left: Any, right: Any) -> Any:
        if self._nudging:
            left, right = nudged(left, self._nudging), nudged(right, self._nudging)
        result = [self._op(left, right)]
        del left, right
        self._ownership.make_private(result, 0)
        self._ownership.settle([], undo=True)
        return result.pop()

    def _loop(self, values: list[Operand]) -> Any:
        first, *rest = self._initial + values
        total = [first()]
        for operand in rest:
            total.append(self._apply(total.pop(), operand()))
        return total.pop()

    def _grouped(self, values: list[Operand], types: dict[str, Any]) -> Any:
        """`types` gets those of the tree, before `initial` joins it."""
        types.update(_types_in(tree := self._tree(values)))
        return self._apply(self._initial[0](), tree) if self._initial else tree

    def _tree(self, values: list[Operand]) -> Any:
        if len(values) == 1:
            return values[0]()
        (_, split), _ = children((0, len(values)))
        return self._apply(self._tree(values[:split]), self._tree(values[split:]))


def _would_write(path: str) -> NotAssociative:
    return NotAssociative(
        f"op writes files (it was about to change {path}), so it cannot be tried on copies of its values. "
        "If its result does not depend on how the values are grouped, pass check_op=False."
    )


@contextlib.contextmanager
def _only_a_difference_counts() -> Any:
    try:
        yield
    except (NotAssociative, Unguarded):
        raise
    except Exception as error:
        error.__traceback__ = None  # On Python 3.12 and 3.13 it is part of a cycle, and would keep the operands.


class _Described:
    """What is needed of a value, which may be too large to keep."""

    def __init__(self, value: Any) -> None:
        is_long = isinstance(value, dict) and len(value) > _MOST_SHOWN_KEYS  # A Counter's repr sorts them all.
        self.text = briefly(dict(itertools.islice(value.items(), _MOST_SHOWN_KEYS)) if is_long else value)
        self.shape = _shape(value)
        self.is_array = isinstance(value, np.ndarray)
        self.summary = summarize(value, in_order=False)  # The order of a heap or of `list(set(a + b))` is no promise.
        arrays = {path: part for path, part in numeric_parts(value) if type(part) is np.ndarray}
        self.shapes = {path: array.shape for path, array in arrays.items()}
        self.placed = {path: summarize(each)[""] for path, each in arrays.items() if 1 < each.size <= _MOST_PLACED}

    def is_shaped_like(self, other: "_Described") -> bool:
        return self.shape == other.shape and self.summary.keys() == other.summary.keys()


def _types_in(value: Any) -> dict[str, Any]:
    """What is not of a type of numbers counts as an object, which cannot overflow."""
    types = ((path, number_type(part)) for path, part in columns_and_leaves(value))
    return {path: np.dtype(object) if each is None else each for path, each in types}


def _count_nans(value: Any) -> int:
    parts = (part for _, part in columns_and_leaves(value) if getattr(number_type(part), "kind", "") in ("f", "c"))
    return sum(int((part != part).sum()) if hasattr(part, "sum") else part != part for part in parts)


def _shape(value: Any) -> Any:
    return len(value) if isinstance(value, list | tuple) else getattr(value, "shape", None)


def _as_floats(numbers: Any) -> Any:
    """If they are Python's own, for which numpy has few functions."""
    return np.asarray(numbers, complex) if np.asarray(numbers).dtype == object else numbers


def _has_left_its_range(own: Any, right: Any) -> bool:
    """A float's rounding also doubles with each squaring, so only infinity and zero count for one."""
    if np.asarray(own).dtype.kind in "fc":
        return bool(np.any(np.isfinite(right) & ~np.isfinite(own)) or (np.any(right) and not np.any(own)))
    return not np.allclose(own, right, 0, _OVERFLOW_GAP * np.max(np.abs(right)), equal_nan=True)


def _has_less_range(narrow: Any, wide: Any) -> bool:
    if not (isinstance(narrow, np.dtype) and isinstance(wide, np.dtype)) or narrow.kind == "O":
        return False
    return wide.itemsize > narrow.itemsize or (narrow.kind in "iu" and wide.kind in "fcO")


def _error(evidence: str) -> NotAssociative:
    return NotAssociative(f"op's result depends on how the values are grouped. {evidence}. {REMEDY}")


REMEDY = (
    "op gets two values of fn, or results of op on either side, so do the work on one value in fn: "
    "`lambda acc, x: acc + x * x` becomes `operator.add`, with fn returning `x * x`. If the tree's value is what you "
    "want, as for a sketch, pass check_op=False."
)


def refuse_to_run(what: str, refusal: Callable[[str], Exception], remedy: str) -> NoReturn:
    """The `WriteGuard` of those who were given none."""
    raise Unguarded(f"{what}, and nothing here can keep that from changing your files. {remedy}")


def runs_without_writes(op: Callable[[Any, Any], Any], copies: list[Any], guard: WriteGuard) -> bool:
    """It is stopped before its first. Any error of its own is ignored, since it may look a copy up in vain."""
    what = "op compares objects, so it is first run on copies of its values"
    try:
        with guard(what, _would_write, ""), contextlib.suppress(Exception):
            op(*copies)
    except NotAssociative:
        return False
    return True
