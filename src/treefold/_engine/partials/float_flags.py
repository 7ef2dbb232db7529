"""Overflows and the like. A node notes them in a partial, and whoever reads it reports them as numpy would have.

Flags are numpy's own bits, as its error callback gets them.
"""

import contextlib
import sys
import warnings
from collections.abc import Iterator

import numpy as np

_CAUSES = {
    1: (np.divide, 1.0, 0.0),
    2: (np.add, sys.float_info.max, sys.float_info.max),
    4: (np.multiply, sys.float_info.min, sys.float_info.min),
    8: (np.add, np.inf, -np.inf),
}


class Flags:
    bits = 0

    def __call__(self, _: str, bits: int) -> None:
        self.bits |= bits


@contextlib.contextmanager
def noting_flags() -> Iterator[Flags]:
    """Inside it, numpy neither warns nor raises."""
    with np.errstate(all="call", call=(flags := Flags())):
        yield flags


def report_flags(bits: int) -> None:
    """Warn, raise or call back, as this thread's settings say."""
    for bit, (ufunc, left, right) in _CAUSES.items():
        if bits & bit:
            ufunc(np.array([left]), right)


def errors_that_raise() -> set[str]:
    """The kinds of floating-point error that now do more than print a warning."""
    modes = {"raise", "call", "log"}
    for action, text, kind, module, line in warnings.filters:
        if kind in (RuntimeWarning, Warning, Exception):
            if action == "error":
                modes.add("warn")
            if not (text or module or line):
                break
    return {error for error, mode in np.geterr().items() if mode in modes}
