"""A large result is an ordinary array, so it can be resized in place as the serial call's can (A4, B5).

--control takes serial_map_reduce's result.
"""

import operator
import sys

import numpy as np

import treefold

with treefold.Cluster.local(2, 1, "1GB") as cluster:
    run = treefold.serial_map_reduce if "--control" in sys.argv else cluster.map_reduce
    trace = run(lambda shot: np.full(5_000_000, float(shot)), operator.add, range(8))
try:
    trace.resize(1024, refcheck=False)  # pads it with zeros for an FFT
    got = trace.shape
except ValueError as error:
    got = f"ValueError: {error}"
print(f"got {got}, expected (1024,)")
sys.exit(got != (1024,))
