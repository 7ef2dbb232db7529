"""Each merge first runs on copies of both images. --control: `op` compares numbers."""

import sys
import types

import numpy as np

import treefold


class Grid:
    def __init__(self):
        self.dx, self.x = 10.0, np.arange(3.0)


def by_spacing(a, b):
    runs.append(a.grid.dx == b.grid.dx)
    return a


def by_grid(a, b):
    runs.append(a.grid == b.grid)
    return a


grid, runs, op = Grid(), [], by_spacing if "--control" in sys.argv else by_grid
treefold.serial_map_reduce(
    lambda i: types.SimpleNamespace(grid=grid, data=np.ones(10**6)), op, range(8), check_op=False
)
assert len(runs) == 7
