"""`persist` of frames waits for second copies, and one of three nodes has a 2 Mbit/s link. --control: plain arrays."""

import operator
import os
import sys
import tempfile
import time

import numpy as np
import pandas as pd
from _engine_rig import cluster_of, enter, verdict

enter()
os.chdir(tempfile.mkdtemp())
CONTROL = "--control" in sys.argv


def load(shot):
    time.sleep(0.5)
    data = np.random.default_rng(shot).random(1_000_000)
    return data if CONTROL else pd.DataFrame({"amplitude": data})


with cluster_of(3, mbit=1000, workers=1) as (cluster, nodes):
    nodes[2].set_rate(2)
    began = time.monotonic()
    records = cluster.persist(load, range(24), timeout=100)
    got = cluster.map_reduce(len, operator.add, records, timeout=60)
    verdict(got == 24_000_000, f"{got} after {time.monotonic() - began:.0f} s")
