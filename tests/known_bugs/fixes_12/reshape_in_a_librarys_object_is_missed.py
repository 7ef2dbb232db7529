"""fn adds an axis to a small array in a library's object, and the write is not refused. --control doubles the array."""

import argparse
import operator
import sys

import numpy as np

import treefold

CONTROL, options = "--control" in sys.argv, argparse.Namespace(weights=np.ones(3))


def step(item):
    options.weights = 2 * options.weights if CONTROL else options.weights[None]
    return options.weights.ndim


with treefold.Cluster.local(workers=2) as cluster:
    try:
        sys.exit(f"got {cluster.map_reduce(step, operator.add, range(8))}, where a loop gives 44")
    except treefold.ImpureFunction:
        print("refused")
