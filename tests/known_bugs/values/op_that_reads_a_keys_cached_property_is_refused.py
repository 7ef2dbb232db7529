"""`op` looks items up in a set, and reads their `cached_property`. With --control it is a plain property."""

import functools
import sys

import treefold


class Shot:
    def __init__(self, number):
        self.number = number

    @(property if "--control" in sys.argv else functools.cached_property)
    def energy(self):
        return self.number * 7 % 5


shots = [Shot(number) for number in range(12)]
live = set(shots)


def op(a, b):
    return max(a, b, key=lambda shot: shot.energy if shot in live else -1)


assert treefold.map_reduce(lambda shot: shot, op, shots).number == functools.reduce(op, shots).number
