"""fn counts in an attribute that it gives to a library. `--control` counts nothing."""

import math

from _compare import CONTROL, compare


def count(shot):
    math.calls = getattr(math, "calls", 0) + (not CONTROL)
    return math.calls


compare(count)
