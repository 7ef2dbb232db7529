"""A netCDF4 variable that was opened to read is accepted as `out=`. The call fails only once every item has run.

With --jax the target is a JAX array. --control: it is a read-only ndarray, which is refused before the job.
"""

import operator
import sys

import netCDF4
import numpy as np

import treefold

with netCDF4.Dataset("image.nc", "w") as file:
    file.createDimension("x", 5)
    file.createVariable("image", "f4", ("x",))
target = netCDF4.Dataset("image.nc")["image"]
if "--jax" in sys.argv:
    import jax.numpy

    target = jax.numpy.ones(5)
if "--control" in sys.argv:
    target = np.broadcast_to(np.float32(1), 5)

with treefold.Cluster.local(workers=1) as cluster:
    try:
        cluster.map_reduce(lambda _: np.ones(5, "f4"), operator.add, range(4), out=target)
    except (ValueError, TypeError, RuntimeError) as error:
        sys.exit("out= is as it was before the call." not in error.__notes__)
sys.exit("it was accepted")
