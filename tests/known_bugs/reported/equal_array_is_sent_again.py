"""A model with the last call's bytes is not sent again, wherever it lies in memory.

With --control both copies have the same address modulo 64.
"""

import operator
import sys

import numpy as np

import treefold

values = np.random.default_rng(0).normal(size=1_000_000)
with treefold.Cluster.local(workers=1) as cluster:
    for start in (0, 8 if "--control" in sys.argv else 2):
        memory = np.zeros(len(values) + 32)
        start += -memory.ctypes.data % 64 // 8
        model = memory[start : start + len(values)]
        model[:] = values
        cluster.map_reduce(lambda shot, model=model: model[shot], operator.add, range(4))
    sent = cluster.last_report.driver_model_bytes_sent
assert sent < model.nbytes / 2, f"{sent} bytes were sent again"
