"""Equal small arrays at other addresses travel again in a second call. With --control they keep their addresses."""

import operator
import sys

import numpy as np

import treefold


def bytes_received(cluster, shift):
    layers = []
    for seed in range(100):
        memory = np.zeros(100_128, np.uint8)
        layers.append(memory[-memory.ctypes.data % 64 + shift :][:100_000].view(float))
        layers[-1][:] = np.random.default_rng(seed).random(12_500)
    cluster.map_reduce(lambda i: layers[i].sum(), operator.add, range(8))
    return sum(node.model_bytes_received for node in cluster.last_report.nodes)


with treefold.Cluster.local(workers=1) as cluster:
    first, second = bytes_received(cluster, 16), bytes_received(cluster, 16 if "--control" in sys.argv else 48)
print(f"the first call sent {first:,} bytes, and the second {second:,}")
sys.exit(second > 0.02 * first)
