"""What combines one array or one scalar of two partials, in terms that a node can follow without user code."""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec import Struct

UFUNCS: dict[str, np.ufunc] = {
    each.__name__: each
    for each in vars(np).values()
    if isinstance(each, np.ufunc) and (each.nin, each.nout, each.signature) == (2, 1, None)
}
_FOR_SCALARS: dict[str, Callable[[Any, Any], Any]] = {"+": operator.add, "max": max, "min": min}


class Operation(Struct, frozen=True, array_like=True):
    name: str
    """A ufunc's. For a scalar it may also be Python's own "+", "max" or "min"."""
    swapped: bool = False
    """Whether the right partial is the first argument, which decides which of two NaNs survives."""
    in_place: bool = False
    """Whether the result overwrites the first argument. That changes bits only in an array of one element."""

    @property
    def ufunc(self) -> np.ufunc:
        """For two arrays of its leaf's dtype it has a loop that gives that dtype."""
        return UFUNCS[self.name]

    def on_scalars(self, left: Any, right: Any) -> Any:
        function = _FOR_SCALARS.get(self.name) or self.ufunc
        return function(right, left) if self.swapped else function(left, right)

    def on_arrays(self, left: Any, right: Any, out: Any) -> None:
        """`out` may be an operand."""
        first, second = (right, left) if self.swapped else (left, right)
        if out.size > 1:
            self.ufunc(first, second, out=out)
        else:  # numpy has another loop for one element in place, so do just what `op` does
            first = first.copy()
            out[...] = self.ufunc(first, second, out=first if self.in_place else None)
