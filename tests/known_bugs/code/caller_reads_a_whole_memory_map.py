"""A call that reads four numbers of a read-only map of 4 GiB leaves the rest unread by the caller.

A method of the user's names the map, and the script has imported torch. With --control it has not.
"""

import operator
import resource
import sys

import numpy as np

import treefold

if "--control" not in sys.argv:
    import torch  # noqa: F401

with open("survey.bin", "wb") as file:
    file.truncate(4 << 30)
survey = np.memmap("survey.bin", "f4", "r")


class Shots:
    def read(self, shot):
        return float(survey[shot])


with treefold.Cluster.local(1, 1) as cluster:
    for _ in range(3):
        assert cluster.map_reduce(Shots().read, operator.add, range(4)) == 0
assert not (gib := resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 20), f"it has read {gib} GiB"
