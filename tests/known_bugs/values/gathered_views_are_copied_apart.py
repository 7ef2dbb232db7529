"""Each value has a trace and its sliding windows, merged into `initial={}`. With --control there is no `initial`."""

import operator
import sys

import numpy as np

import treefold


def fn(shot):
    trace = np.full(2000, float(shot))
    return {shot: (trace, np.lib.stride_tricks.sliding_window_view(trace, 50))}


options = {} if "--control" in sys.argv else {"initial": {}}
sys.exit(not np.may_share_memory(*treefold.map_reduce(fn, operator.or_, range(24), **options)[20]))
