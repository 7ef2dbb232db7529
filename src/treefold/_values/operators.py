"""The operators that are known to work element by element, and how to apply one without allocating."""

import operator
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from treefold._python.containers import summed_kind
from treefold._values.add import add, add_owned
from treefold._values.arrays import can_hold_result
from treefold._values.window import Window, absorb


class Elementwise(NamedTuple):
    op: Callable[[Any, Any], Any]
    ufunc: np.ufunc
    """What `op` does to two plain arrays."""


LEAFWISE_ADD = "treefold.add"
IN_PLACE_ADD = "operator.iadd"

# Only operators whose bits are tested not to change when arrays are cut. np.fmax and complex np.multiply fail that.
ELEMENTWISE = {
    "operator.add": Elementwise(operator.add, np.add),
    IN_PLACE_ADD: Elementwise(operator.iadd, np.add),
    LEAFWISE_ADD: Elementwise(add, np.add),
    "np.add": Elementwise(np.add, np.add),
    "np.maximum": Elementwise(np.maximum, np.maximum),
    "np.minimum": Elementwise(np.minimum, np.minimum),
}


def combine_owned(name: str, left: Any, right: Any) -> Any:
    """The value of `op(left, right)`, for operands that nothing else uses. It may overwrite and refer to both."""
    op, ufunc = ELEMENTWISE[name]
    cls: type = type(left)
    if cls is float or cls is int:
        return op(left, right)
    if cls is Window and type(right) is Window and ufunc is np.add and left.dtype == right.dtype:
        absorb(left, right)
        return left
    if cls is np.ndarray:
        if type(right) is Window:
            right = np.asarray(right)
        if can_hold_result(left, right):
            return ufunc(left, right, out=left)
    elif op is add and summed_kind(cls):
        return add_owned(left, right)
    elif op is operator.add and cls is list and type(right) is list:
        left += right
        return left
    return op(left, right)
