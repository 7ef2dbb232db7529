"""Runs a program on a cluster and as a loop. A refusal is a cure."""

import functools
import operator
import sys

import treefold

CONTROL = "--control" in sys.argv


def compare(fn, **options):
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        try:
            got = cluster.map_reduce(fn, operator.add, range(8), rebalance=False, **options)
        except (treefold.ImpureFunction, treefold.NotSerializable) as error:
            print(f"refused: {error}")
            sys.exit(0)
    wanted = functools.reduce(operator.add, map(fn, range(8)))
    print(f"got {got}, and the loop gives {wanted}")
    sys.exit(int(got != wanted))
