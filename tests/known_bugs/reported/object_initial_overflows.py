"""An `initial` of Python integers keeps int64 values from overflowing under any `op`, or the call is refused.

With --control the `op` is a known sum.
"""

import operator
import sys

import numpy as np

import treefold

op = operator.add if "--control" in sys.argv else lambda a, b: a + b + 0
try:
    got = treefold.serial_map_reduce(lambda _: np.full(2, 10**17), op, range(300), initial=np.zeros(2, object))
except treefold.NotAssociative:
    sys.exit(0)
assert got[0] == 3 * 10**19, got
