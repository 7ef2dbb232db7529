"""A parallel numba kernel that seeds each sample, to be reproducible, is several times slower in a worker.

`--control` leaves out the seeds and the draws.
"""

import operator
import sys
import time

import numba
import numpy as np

import treefold

DRAWS = "--control" not in sys.argv


@numba.njit(parallel=True)
def simulate(shot):
    total = 0
    for ray in numba.prange(100_000):
        if DRAWS:
            np.random.seed(shot * 100_000 + ray)
            total += np.random.randint(100)
        else:
            total += int(np.sin(np.arange(200.0) + ray).sum())
    return total


def timed(work):
    work()
    began = time.monotonic()
    return work(), time.monotonic() - began


numba.set_num_threads(2)
wanted, loop_s = timed(lambda: sum(map(simulate, range(8))))
with treefold.Cluster.local(workers=2) as cluster:
    got, job_s = timed(lambda: cluster.map_reduce(simulate, operator.add, range(8), threads_per_worker=2))
print(f"on two threads the loop takes {loop_s:.1f} s, and the job {job_s:.1f} s")
sys.exit(int(got != wanted or job_s > 3 * loop_s + 1))
