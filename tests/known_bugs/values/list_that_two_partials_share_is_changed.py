"""`fn` changes a list that two distant items hold inside a library's objects. With --control each has its own."""

import functools
import operator
import sys

import treefold

CONTROL = "--control" in sys.argv


def add_pick(picks):
    picks.append(1)
    return len(picks)


def program(run):
    lists = [[] for _ in range(20_000)]
    lists[15_001] = [] if CONTROL else lists[7]
    return run(operator.call, operator.add, [functools.partial(add_pick, each) for each in lists])


try:
    got = program(treefold.map_reduce)
except treefold.ImpureFunction as error:
    print("refused:", error)
    sys.exit(CONTROL)
wanted = program(lambda fn, op, items: functools.reduce(op, map(fn, items)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(int(got != wanted))
