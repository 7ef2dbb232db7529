"""A set of integers gives fn the bits in a worker that it gives in the caller (A3, A2, B1).

The manual warns only of sets of strings. Each item here is a set of receiver numbers, and fn sums their weights.
--control passes lists in the sets' order.
"""

import operator
import random
import sys

import treefold

weights = [random.Random(receiver).gauss() for receiver in range(1000)]
spreads = [set(random.Random(shot).sample(range(1000), 40)) for shot in range(100)]
if "--control" in sys.argv:
    spreads = [list(spread) for spread in spreads]


def weight_of(spread):
    total = 0.0
    for receiver in spread:
        total += weights[receiver]
    return [total]


expected = treefold.serial_map_reduce(weight_of, operator.add, spreads)
with treefold.Cluster.local(nodes=2, workers=2, memory="1GB") as cluster:
    got = cluster.map_reduce(weight_of, operator.add, spreads, timeout=100)
unlike = sum(a != b for a, b in zip(got, expected, strict=False))
print(f"got {unlike} of {len(expected)} values with other bits than serial_map_reduce's; expected 0")
sys.exit(unlike > 0)
