"""The value of a stored partial in which merges may have been left undone."""

import contextlib
import functools
import itertools
import operator
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from treefold._engine.core.tree import Span, children, cover
from treefold._engine.partials.encoding import decode
from treefold._engine.partials.joined import operands_of
from treefold._engine.partials.pickled import Codec
from treefold._engine.partials.sides import read_sides, stored_sides
from treefold._engine.partials.splitting import replaced
from treefold._ops.mixed_types import refuse_mixed_types
from treefold._ops.plan import OpPlan
from treefold._python.collector import no_collections
from treefold._python.notes import merge_place, note_place
from treefold._values.add import add
from treefold._values.arrays import Array, is_plain
from treefold._values.float_state import default_float_state
from treefold._values.in_place import Op

_Check = Callable[[Any, Any, tuple[int, int, int]], None]


def load(stored: Iterable[memoryview], span: Span, codec: Codec, op: Op, *, check_op: bool = False) -> Any:
    """`stored` is the partial's bytes, in one part or several. `op` may consume its operands."""
    with no_collections():
        values = {each: _with_sides(part, each, codec, op, check_op) for each, part in operands_of(iter(stored), span)}
        return values[span] if span in values else _finish(values, span, op, check_op)


def _with_sides(partial: memoryview, span: Span, codec: Codec, op: Op, check_op: bool) -> Any:
    value = decode(partial, codec)
    if not (sides := {side.span: decode(side.partial, codec) for side in read_sides(stored_sides(partial))}):
        return value
    bounds = [span[0], *itertools.chain.from_iterable(sides), span[1]]
    for start, stop in zip(bounds[::2], bounds[1::2], strict=True):  # A piece that is absent has no side.
        sides |= dict.fromkeys(cover(start, stop, span[1]))
    return replaced(sides[span] if span in sides else _finish(sides, span, op, check_op), value)


def _finish(values: dict[Span, Any], span: Span, op: Op, check_op: bool) -> Any:
    """The tree's value, from those of several spans that cover it."""
    kinds, plan = set(map(type, values.values())), OpPlan(op)
    if kinds == {list} and plan.gathering == "in order":
        return functools.reduce(operator.iadd, values.values())
    if kinds == {np.ndarray} and plan.stack and _are_alike(arrays := list(values.values())):
        with contextlib.suppress(ValueError, RuntimeError):  # The tree names the fault, and needs no thread.
            return plan.stack(arrays)
    check = functools.partial(refuse_mixed_types, leafwise=plan.is_leafwise_add) if check_op and plan.is_a_sum else None
    with default_float_state():
        return (_merge_dicts if kinds == {dict} else merge)(values, span, op, check)


def _are_alike(arrays: list[Array]) -> bool:
    """Otherwise the result's dtype, or the order of its axes in memory, could depend on the grouping."""
    code = arrays[0].dtype.char
    return all(each.dtype.char == code and is_plain(each.dtype) and each.flags.c_contiguous for each in arrays)


def merge(values: dict[Span, Any], span: Span, op: Op, check: _Check | None = None) -> Any:
    if span in values:
        return values.pop(span)
    left, right = children(span)
    operands = merge(values, left, op, check), merge(values, right, op, check)
    if check:
        check(*operands, (left[0], *right))
    try:
        return op(*operands)
    except BaseException as error:
        note_place(error, merge_place(left[0], *right))
        raise


def _merge_dicts(values: dict[Span, dict[Any, Any]], span: Span, op: Op, check: _Check | None) -> dict[Any, Any]:
    """Every op that gathers dicts keeps a key that only one has. So only the others go through the tree."""
    total: dict[Any, Any] = {}
    for value in values.values():
        total.update(value)
    if len(total) == sum(map(len, values.values())):
        return total
    counts = Counter(itertools.chain.from_iterable(values.values()))
    shared = {key for key, count in counts.items() if count > 1}
    few = {each: {key: value[key] for key in filter(shared.__contains__, value)} for each, value in values.items()}
    for key in [key for key in next(iter(few.values())) if op is add and counts[key] == len(few)]:
        if all(type(value[key]) is dict for value in few.values()):
            total[key] = _merge_dicts({each: value.pop(key) for each, value in few.items()}, span, op, check)
    total.update(merge(few, span, op, check))
    return total
