"""An item is not itself in one of many lists that `fn` captures. With --control the lists are few."""

import functools
import operator
import sys

import treefold

CONTROL = "--control" in sys.argv


def program(run):
    lines = [[(line, 0)] for line in range(8 if CONTROL else 400)]
    return run(lambda point: int(lines[point[0]][0] is point), operator.add, [line[0] for line in lines])


try:
    got = program(treefold.map_reduce)
except treefold.NotSerializable as error:
    print("refused:", error)
    sys.exit(CONTROL)
wanted = program(lambda fn, op, items: functools.reduce(op, map(fn, items)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(int(got != wanted))
