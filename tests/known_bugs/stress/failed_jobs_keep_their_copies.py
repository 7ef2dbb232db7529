"""Expected: the copy of the inputs that `submit` makes is freed when the job ends, also if it has failed.

A sweep tries 12 models of 80 MB in turn, and keeps its `Job`s for their reports. Each model makes an item raise. In
the control none does.
"""

import gc
import operator
import time

import numpy as np
import psutil
from _stress_rig import CONTROL, verdict

import treefold


def try_a_model(cluster, seed):
    model = np.random.default_rng(seed).random(10_000_000)

    def misfit(shot):
        if not CONTROL:
            raise FloatingPointError("the wave field diverged")
        return model[shot]

    (job := cluster.submit(misfit, operator.add, range(4))).exception()
    return job


with treefold.Cluster.local(workers=2, memory="1GB") as cluster:
    before = psutil.Process().memory_info().rss
    jobs = [try_a_model(cluster, seed) for seed in range(12)]
time.sleep(3)
gc.collect()
growth = (psutil.Process().memory_info().rss - before) // 10**6
verdict(growth < 320, f"all jobs have ended and the cluster is closed; the caller has grown by {growth} MB")
