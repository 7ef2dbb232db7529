"""`np.log` is patched, and `fn` uses only a logger's `log`. --control: it is not patched."""

import logging
import operator
import sys

import numpy as np

import treefold

if "--control" not in sys.argv:
    np.log = lambda x: 0
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(lambda i: logging.getLogger().log(1, i) or np.sqrt(4), operator.add, range(4)) == 8
