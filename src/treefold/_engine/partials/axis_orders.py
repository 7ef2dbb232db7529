"""The order in which a job stores its Windows' axes. Pieces that differ in it cannot be summed stripe by stripe."""

from collections.abc import Callable
from math import prod

from treefold._engine.partials.runs import LEAST_HELD_WINDOW_BYTES, LEAST_RUN_BYTES, order_for, table_bytes
from treefold._values.arrays import Index
from treefold._values.window import Window

_LEAST_AGREED_BYTES = 16 << 20
"""Any node can sum a smaller image whole, so its job is spared the question."""


class AxisOrders:
    def __init__(self) -> None:
        self.agree: Callable[[Index, Index], Index] | None = None
        """Takes a shape and an order, and gives the first order that any of the job's workers had for that shape."""
        self._agreed: dict[Index, Index] = {}
        self._with_wide_leaves: set[Index] = set()
        """Such a leaf keeps C order, so that it need not wait for the driver."""

    def of(self, window: Window, *, is_leaf: bool) -> Index:
        if window._has_nan or len(shape := window.shape) == 1:  # A NaN's bits depend on its place.
            return ()
        if not (is_leaf and (box := window._boxes.get(()))):
            return () if shape in self._with_wide_leaves else self._agreed.get(shape, ())
        if (row_bytes := box[2].shape[-1] * window.dtype.itemsize) >= LEAST_RUN_BYTES:
            self._with_wide_leaves.add(shape)
            return ()
        may_be_clipped = (box[0][-1] == 0) != (box[1][-1] == shape[-1])
        if may_be_clipped and shape in self._with_wide_leaves:
            return ()
        if shape in self._agreed:
            return self._agreed[shape]
        best = order_for(window)
        # With fewer rows, no clipping leaves a box both thin and large enough to be transposed.
        is_tall = table_bytes(box[2]) > LEAST_HELD_WINDOW_BYTES
        may_differ = is_tall and (may_be_clipped or box[2].nbytes >= LEAST_HELD_WINDOW_BYTES)
        if self.agree and may_differ and prod(shape) * window.dtype.itemsize >= _LEAST_AGREED_BYTES:
            # The job's other leaves may be wide. C order then suits all, and here it at most doubles the size.
            best = () if may_be_clipped and 4 * row_bytes >= LEAST_RUN_BYTES else best
            return self._agreed.setdefault(shape, self.agree(shape, best))
        return best
