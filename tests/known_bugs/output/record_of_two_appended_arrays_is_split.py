"""A record that an item appends as two arrays stays together, though numpy flushes after each.

--control writes their bytes instead.
"""

import sys
import tempfile
import time

import numpy as np

import treefold


def append(shot):
    with open(f"{folder}/traces", "ab") as file:
        for part in np.full((2, 1), shot):
            file.write(part.tobytes()) if "--control" in sys.argv else part.tofile(file)
            time.sleep(0.02)
    return shot


with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(1, 2) as cluster:
    cluster.map_reduce(append, max, range(100))
    headers, traces = np.fromfile(f"{folder}/traces", int).reshape(-1, 2).T
print(f"{(split := int((headers != traces).sum()))} records are split; expected none")
sys.exit(split > 0)
