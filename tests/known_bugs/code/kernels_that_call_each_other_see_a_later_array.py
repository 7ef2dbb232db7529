"""Kernels that call each other were compiled before an array in a closure changed. `--control` leaves it alone."""

import numba
import numpy as np
from _compare import CONTROL, compare

weights = np.ones(3)


def descent(weights):
    return numba.njit(lambda level: weights[1] if level < 1 else up(level - 1))


down = descent(weights)


@numba.njit
def up(level):
    return weights[1] if level < 1 else down(level - 1)


down(2)
weights[:] = 1 if CONTROL else 5
compare(down)
