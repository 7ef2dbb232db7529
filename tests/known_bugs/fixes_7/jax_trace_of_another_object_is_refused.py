"""A jitted method is refused for a stale trace that has the same shapes and another static `self`.

`--control` never calls the first object.
"""

import functools
import sys

import jax

import treefold


class Grid:
    @functools.partial(jax.jit, static_argnums=0)
    def slope(self, u):
        return u / dx


dx = 0.5
if "--control" not in sys.argv:
    Grid().slope(1.0)
dx, grid = 0.25, Grid()
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(lambda u: float(grid.slope(u)), max, [1.0]) == 4
