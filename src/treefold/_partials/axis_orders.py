"""The order in which a job stores its Windows' axes. Pieces that differ in it cannot be summed stripe by stripe."""

from collections.abc import Callable
from math import prod

from treefold._partials.runs import order_for
from treefold._values.arrays import Index
from treefold._values.window import Window

_LEAST_AGREED_BYTES = 16 << 20
"""Any node can sum a smaller image whole, so its job is spared the question."""


class AxisOrders:
    def __init__(self) -> None:
        self.agree: Callable[[Index, Index], Index] | None = None
        """Takes a shape and an order, and gives the first order that any of the job's workers had for that shape."""
        self._agreed: dict[Index, Index] = {}

    def of(self, window: Window, *, is_leaf: bool) -> Index:
        if window._has_nan or len(shape := window.shape) == 1:  # A NaN's bits depend on its place.
            return ()
        if shape in self._agreed:
            return self._agreed[shape]
        best = order_for(window) if is_leaf else ()
        if self.agree and prod(shape) * window.dtype.itemsize >= _LEAST_AGREED_BYTES:
            return self._agreed.setdefault(shape, self.agree(shape, best))
        return best
