"""Expected: a node keeps to --memory when one caller's jobs with two large models run beside its job with a long item.

There is no fault. With `--control` the long job starts after the first large one has ended.
"""

import operator
import sys
import time

import numpy as np
from _nodes import Nodes, finish

import treefold

LIMIT = 1_000_000_000


def survey(cluster, first_value, seconds):
    model = np.arange(first_value, first_value + 90_000_000.0)
    return cluster.submit(lambda shot: time.sleep(seconds[shot]) or model[shot], operator.add, range(2), timeout=50)


with Nodes() as nodes:
    address = nodes.start(workers=2, memory=str(LIMIT))
    with treefold.Cluster(address, key=nodes.key) as cluster:
        first = survey(cluster, 0.0, [2, 4])
        while not (first.done() if "--control" in sys.argv else any(j["running"] for j in cluster.status()[0]["jobs"])):
            time.sleep(0.05)
        long = cluster.submit(time.sleep, treefold.add, [25])
        assert first.result() == 1
        second, samples = survey(cluster, 0.5, [1, 1]), []
        while not second.done():
            samples.append(nodes.memory(address))
            time.sleep(0.1)
        assert second.result() == 2
        long.cancel()
    peak, reported = sorted(samples)[-5], second.report.nodes[0].peak_memory_bytes
    finish(peak <= LIMIT, f"{peak / 1e6:.0f} MB (the report says {reported / 1e6:.0f})", f"{LIMIT / 1e6:.0f} at most")
