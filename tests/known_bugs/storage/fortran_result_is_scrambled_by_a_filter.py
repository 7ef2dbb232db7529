"""Expected: a Zarr array with a lossless filter holds the result, as it does after `array[...] = result`.

The images are in Fortran order, as f2py's and transposed ones are. With --control they are in C order.
"""

import warnings

import _storage_rig as rig
import numpy as np
import zarr
from zarr.codecs import numcodecs

import treefold

warnings.simplefilter("ignore")
SHAPE, CHUNKS, ORDER = (2048, 2048), (1024, 1024), "C" if rig.CONTROL else "F"


def hits(shot):
    return np.asarray(np.random.default_rng(shot).integers(0, 100, SHAPE, "i2"), order=ORDER)


def lit(shot):
    return hits(shot) > 90


problems = []
with treefold.Cluster.local(1, 2, "1GB") as cluster:
    for fn, op, codec in [(hits, np.add, numcodecs.Delta(dtype="i2")), (lit, np.logical_or, numcodecs.PackBits())]:
        wanted = cluster.map_reduce(fn, op, range(4))
        by_hand, target = (
            zarr.create_array(f"{fn.__name__}-{it}", shape=SHAPE, chunks=CHUNKS, dtype=wanted.dtype, filters=[codec])
            for it in ("by-hand", "target")
        )
        by_hand[...] = wanted
        assert np.array_equal(by_hand[...], wanted)
        cluster.map_reduce(fn, op, range(4), out=target)
        if wrong := np.count_nonzero(target[...] != wanted):
            problems.append(f"{wrong:,} of {wanted.size:,} cells are wrong under {type(codec).__name__}")
rig.verdict(problems and "the calls succeeded, but " + ", and ".join(problems))
