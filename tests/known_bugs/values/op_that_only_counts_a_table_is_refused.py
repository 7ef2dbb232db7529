"""`op` changes an item, and takes only the `len` of a dict that has it as a key. With --control that is a list."""

import sys

import treefold


class Shot:
    def __init__(self, number):
        self.picks = [number]


shots = [Shot(number) for number in range(12)]
table = [*shots] if "--control" in sys.argv else dict.fromkeys(shots)


def op(a, b):
    if a is not b:
        a.picks = (a.picks + b.picks)[: len(table)]
    return a


assert treefold.map_reduce(lambda shot: shot, op, shots).picks == [*range(12)]
