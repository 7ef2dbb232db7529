"""A loop adds in a wide type from the first wide value on. A tree has by then added later narrow ones to each other."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from treefold._errors import NotAssociative
from treefold._ops.initial import number_type
from treefold._ops.variants import is_narrow
from treefold._python.containers import BUILTIN_ATOMS, children_of, summed_kind

_FOR_PYTHONS_NUMBERS = (np.int64, np.float64, np.complex128)


def refuse_widening(op: Any, left: Any, right: Any) -> None:
    """For a ufunc. It makes a wide number of two of Python's, which in a loop would each take the total's type."""
    for number, other in ((left, right), (right, left)):
        if type(number) not in _FOR_PYTHONS_NUMBERS or (narrow := number_type(other)) is None:
            continue
        if np.result_type(narrow, number) != np.result_type(narrow, number.item()):
            remedy = "Use operator.add, give" if op is np.add else "Give"
            raise NotAssociative(
                f"op's result depends on how the values are grouped: one {number.dtype} would widen the {narrow} "
                f"values, and np.{op.__name__} makes such a number of Python's. {remedy} all values one type, or pass "
                "check_op=False for the tree's value."
            )


def refusing_nans(fn: Callable[[Any], Any], op: Any, index: Callable[[], int]) -> Callable[[Any], Any]:
    """For `max` and `min`, which keep a NaN on their left. A loop has only its first value there."""

    def checked(item: Any) -> Any:
        if isinstance(value := fn(item), float | np.floating) and value != value and index() and not index() % 2:
            raise NotAssociative(
                f"op's result depends on how the values are grouped: item {index()} gave a NaN, which would hide the "
                f"next values from `{op.__name__}`. Use np.f{op.__name__}, or pass check_op=False for the tree's value."
            )
        return value

    return checked


def refuse_mixed_types(left: Any, right: Any, bounds: tuple[int, int, int], *, leafwise: bool) -> None:
    """For a known sum. `bounds` are the left operand's start, the right one's start, and its stop."""
    start, middle, stop = bounds
    if not start and stop - middle == 1:  # A loop also adds one item to all those before it.
        return
    for first, second in _unlike_leaves(left, right, leafwise):
        for narrow, other, is_a_later_sum in (
            (first, second, start and middle - start > 1),
            (second, first, stop - middle > 1),
        ):
            if not is_narrow(narrow) or (wide := np.result_type(narrow, other)) == narrow.newbyteorder("="):
                continue
            if narrow.kind == "b":
                raise NotAssociative(
                    "op's result depends on how the values are grouped: some are numpy's booleans, for which + means "
                    "`or`, and others are numbers. To count, pass initial=0. Otherwise return False in the place of "
                    "0, or pass check_op=False for the tree's value."
                )
            if is_a_later_sum:
                raise NotAssociative(
                    f"op's result depends on how the values are grouped: some are {narrow}, and others make the sum "
                    f"{wide}. A tree adds the first kind to each other, where they may overflow. Give all values one "
                    f"type, or pass an initial of {wide}, or check_op=False for the tree's value."
                )


def may_mix_types(numbers: Sequence[Any]) -> bool:
    """For numbers, or tuples of them."""
    if (kinds := {*map(type, numbers)}) == {tuple}:
        return any(map(may_mix_types, zip(*numbers, strict=False)))
    return len(kinds) > 1 and not kinds <= BUILTIN_ATOMS


def _unlike_leaves(left: Any, right: Any, leafwise: bool) -> Iterator[tuple[Any, Any]]:
    """The types of the numbers that meet, where they differ."""
    if leafwise and (kind := summed_kind(left.__class__)):
        if kind != summed_kind(right.__class__) or (_holds_only_atoms(left) and _holds_only_atoms(right)):
            return
        lefts = left if kind == "mapping" else dict(children_of(left))
        for key, part in children_of(right):
            if key in lefts:
                yield from _unlike_leaves(lefts[key], part, leafwise)
    elif type(left) is not type(right) or getattr(left, "dtype", None) is not getattr(right, "dtype", None):
        first, second = number_type(left), number_type(right)
        if first is not None and second is not None:
            yield first, second


def _holds_only_atoms(container: Any) -> bool:
    parts = container.values() if isinstance(container, dict) else container
    return isinstance(container, dict | list | tuple) and BUILTIN_ATOMS.issuperset(map(type, parts))
