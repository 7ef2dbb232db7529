"""`fn` changes a list that two distant items hold in a library's private fields. --control: each has its own."""

import functools
import operator
import optparse
import sys

import treefold

CONTROL = "--control" in sys.argv


def add_pick(shot):
    shot._picks.append(1)
    return len(shot._picks)


def program(run):
    lists = [[] for _ in range(20_000)]
    lists[15_001] = [] if CONTROL else lists[7]
    return run(add_pick, operator.add, [optparse.Values({"_picks": each}) for each in lists])


try:
    got = program(treefold.map_reduce)
except treefold.ImpureFunction as error:
    print("refused:", error)
    sys.exit(CONTROL)
wanted = program(lambda fn, op, items: functools.reduce(op, map(fn, items)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(int(got != wanted))
