"""An iterator changes one element of a captured array by a helper, for one late item. --control: an early one."""

import functools
import operator
import sys

import numpy as np

import treefold

CONTROL = "--control" in sys.argv


def override(target, value):
    target[1] = value


def program(run):
    gain = np.ones(2000)

    def read():
        for i in range(2000):
            override(gain, 5 if i == (3 if CONTROL else 1500) else 1)
            yield i

    return run(lambda _: gain[1], operator.add, read())


try:
    got = program(treefold.map_reduce)
except treefold.InputChanged as error:
    print("refused:", error)
    sys.exit(0)
wanted = program(lambda fn, op, items: functools.reduce(op, map(fn, items)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(int(got != wanted))
