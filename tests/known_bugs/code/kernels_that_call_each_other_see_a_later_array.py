"""Kernels that call each other were compiled for two types before an array changed. `--control` leaves it alone."""

import numba
import numpy as np
from _compare import CONTROL, compare

weights = np.ones(3)


@numba.njit
def down(level):
    return weights[1] if level < 1 else up(level - 1)


@numba.njit
def up(level):
    return weights[1] if level < 1 else down(level - 1)


down(2), down(2.0)
weights[:] = 1 if CONTROL else 5
compare(down)
