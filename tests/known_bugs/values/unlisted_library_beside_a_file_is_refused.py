"""Each value has a dask array and a file's name, and `op` writes nothing. With --control no file has that name."""

import sys

import dask.array

import treefold

name = "no such file" if "--control" in sys.argv else __file__
treefold.map_reduce(lambda _: (dask.array.ones(2), name), lambda a, b: (a[0] + b[0], b[1]), range(9))
