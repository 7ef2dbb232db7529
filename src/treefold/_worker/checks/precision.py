"""Refuses a precision that `fn` sets for good. A loop's `op` would have it, and a merge in another process does not."""

import operator
from typing import Any

from treefold._errors import ImpureFunction
from treefold._python.objects import referents, walk

_MOST_SEARCHED = 1000


def check_precision(before: dict[str, int], now: dict[str, int], values: list[Any], op: Any) -> None:
    """After a task. It does no harm unless `op` is to calculate with such numbers."""
    for library in (name for name in now if now[name] != before[name]):
        operands = [each for each in values if not (op is operator.add and type(each) in (list, tuple))]
        parts = referents(operands, *walk(operands, most=_MOST_SEARCHED))
        if any(str(type(each).__module__).partition(".")[0] == library for each in parts):
            raise ImpureFunction(
                f"fn leaves the precision of {library} changed, and op would not have it in every process. "
                "Set it before the job."
            )
