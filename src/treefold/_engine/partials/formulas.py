"""An elementwise op as a few of numpy's functions in a row, which a node can follow without user code.

Its text has a step for each call, as in "absolute $0;absolute $1;less $2 $3;where $4 $1 $0". `$0` and `$1` are the
operands, each step makes the next number, and any other word is a constant. The last step gives the result.
"""

import functools
import itertools
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._native.kernels import TILE_ELEMENTS
from treefold._values.arrays import Array

FUNCTIONS: dict[str, Callable[..., Any]] = {
    name: getattr(np, name)
    for name in (
        *("add", "subtract", "multiply", "divide", "remainder", "sqrt", "square", "absolute", "negative"),
        *("maximum", "minimum", "less", "less_equal", "greater", "greater_equal", "equal", "not_equal", "isnan"),
        *("bitwise_and", "bitwise_or", "bitwise_xor", "invert", "where"),
    )
}
"""IEEE 754 fixes their numbers, so those do not depend on the build of numpy."""
STRETCH_ELEMENTS = 32 * TILE_ELEMENTS  # its temporaries stay in the cache


def stretches(start: int, stop: int) -> list[tuple[int, int]]:
    """A rest of less than a tile joins the one before it, so that each element has its place in numpy's loops."""
    return [*itertools.pairwise([*range(start, max(stop - TILE_ELEMENTS, start) + 1, STRETCH_ELEMENTS), stop])]


def evaluate(formula: str, left: Array, right: Array) -> Array:
    values = [left, right]
    for function, arguments in _steps(formula, left.dtype):
        values.append(function(*[values[each] if type(each) is int else each for each in arguments]))
    return values[-1]


@functools.lru_cache(maxsize=64)
def _steps(formula: str, dtype: np.dtype[Any]) -> list[tuple[Callable[..., Any], list[Any]]]:
    number = float if dtype.kind == "f" else int
    return [
        (FUNCTIONS[name], [int(word[1:]) if word[0] == "$" else dtype.type(number(word)) for word in words])
        for name, *words in map(str.split, formula.split(";"))
    ]
