"""What combines one array or one scalar of two partials, in terms that a node can follow without user code."""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec import Struct

from treefold._engine.partials.float_flags import noting_flags
from treefold._engine.partials.formulas import evaluate, stretches

UFUNCS: dict[str, np.ufunc] = {
    name: getattr(np, name)
    for name in (
        *("add", "multiply", "maximum", "minimum", "fmax", "fmin", "hypot", "logaddexp", "logaddexp2", "gcd", "lcm"),
        *("bitwise_and", "bitwise_or", "bitwise_xor", "logical_and", "logical_or", "logical_xor"),
    )
}
"""These are associative, never raise, and are tested to give the same bits when an array is cut."""
CHOOSE_A_NAN = ("add", "multiply")
"""Of two NaNs, these keep the one that numpy's loop for the processor happens to have first."""
_FOR_SCALARS: dict[str, Callable[[Any, Any], Any]] = {"+": operator.add, "max": max, "min": min}


class Operation(Struct, frozen=True, array_like=True):
    name: str
    """A ufunc's. For a scalar it may also be Python's own "+", "max" or "min". For an array it may be a formula."""
    swapped: bool = False
    """Whether the right partial is the first argument, which decides which of two NaNs survives."""
    in_place: bool = False
    """Whether the result overwrites the first argument. That changes bits only in an array of one element."""

    @property
    def is_formula(self) -> bool:
        return " " in self.name

    @property
    def ufunc(self) -> np.ufunc:
        """For two arrays of its leaf's dtype it has a loop that gives that dtype."""
        return UFUNCS[self.name]

    @property
    def keeps_zeros(self) -> bool:
        """Whether two zeros give zero, so that what neither operand touches can be skipped."""
        return not self.name.startswith("logaddexp")

    @property
    def depends_on_kind(self) -> bool:
        """IEEE 754 leaves their rounding, or the sign of their zeros, to libm and to numpy's choice of loop."""
        return self.is_formula or self.name in ("hypot", "logaddexp", "logaddexp2", "fmax", "fmin")

    def on_scalars(self, left: Any, right: Any) -> Any:
        function = _FOR_SCALARS.get(self.name) or self.ufunc
        return function(right, left) if self.swapped else function(left, right)

    def on_arrays(self, left: Any, right: Any, out: Any) -> int:
        """Gives the floating-point flags that it raised. `out` may be an operand."""
        first, second = (right, left) if self.swapped else (left, right)
        with noting_flags() as flags:
            if self.is_formula:
                for start, stop in stretches(0, out.size):
                    out[start:stop] = evaluate(self.name, first[start:stop], second[start:stop])
            elif out.size > 1:
                self.ufunc(first, second, out=out)
            else:  # numpy has another loop for one element in place, so do just what `op` does.
                first = first.copy()
                out[...] = self.ufunc(first, second, out=first if self.in_place else None)
        return flags.bits


def is_allowed(name: str, like: Any) -> bool:
    """Whether a node can apply that operation to two arrays or scalars like this one, and get a third."""
    if name in _FOR_SCALARS:
        is_ordered = not isinstance(like, complex | np.complexfloating)
        return isinstance(like, int | float | complex | np.generic) and (name == "+" or is_ordered)
    code = like.dtype.char if hasattr(like, "dtype") else ""  # A ufunc would turn Python's numbers into numpy's.
    if name == "multiply" and code in "FD":  # In some numpys, the rounding depends on where the result is stored.
        return False
    return f"{code}{code}->{code}" in UFUNCS[name].types
