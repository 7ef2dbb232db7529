"""A tuple inside an item is not the one in a list that `fn` captures. With --control the tuples are the items."""

import functools
import operator
import sys

import treefold

CONTROL = "--control" in sys.argv


def program(run):
    points = [(i, 0) for i in range(8)]
    items = points if CONTROL else [{"at": point} for point in points]
    return run(lambda item: sum(each is (item if CONTROL else item["at"]) for each in points), operator.add, items)


try:
    got = program(treefold.map_reduce)
except treefold.NotSerializable as error:
    print("refused:", error)
    sys.exit(CONTROL)
wanted = program(lambda fn, op, items: functools.reduce(op, map(fn, items)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(int(got != wanted))
