"""The sum of all that a save has, across its gaps. A reader makes it for a known sum, and the saver for any other."""

import functools
import operator
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from treefold._engine.partials.plain_data import PlainData
from treefold._ops.plan import OpPlan
from treefold._values.add import add

_SUMS: dict[str, Callable[[Any, Any], Any]] = {"+": operator.add, "numpy.add": np.add, "treefold.add": add}


class Previews:
    def __init__(self, op: Callable[[Any, Any], Any], fold: Callable[[Iterable[Any]], list[Any]] | None) -> None:
        """`fold` applies `op` in this process, and uses its values up. None if it may need a worker."""
        listed = OpPlan(op).listed
        listed = operator.add if listed is operator.iadd else listed
        self.sum = next((name for name, each in _SUMS.items() if each is listed), "")
        """Empty unless a reader can do without the job's code."""
        self.fold = fold

    def note(self, value: Any) -> None:
        if self.sum and not PlainData(value).is_plain:
            self.sum = ""


def add_up(name: str, values: Iterable[Any]) -> Any:
    with np.errstate(all="ignore"):
        return functools.reduce(_SUMS[name], values)
