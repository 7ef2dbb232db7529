"""`np.log` is patched, and `fn` uses only `math.log`. --control: it is not patched."""

import math
import operator
import sys

import numpy as np

import treefold

if "--control" not in sys.argv:
    np.log = lambda x: 0
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(lambda i: np.sqrt(4) + math.log(1), operator.add, range(4)) == 8
