"""An item whose `cached_property` `fn` has filled comes back as a copy. With --control the script fills it first."""

import functools
import operator
import sys

import treefold

CONTROL = "--control" in sys.argv


class Station:
    @functools.cached_property
    def noise(self):
        return 1


def fn(station):
    return [station] * station.noise


stations = [Station() for _ in range(4)]
for each in stations if CONTROL else ():
    fn(each)
got = sum(each in stations for each in treefold.map_reduce(fn, operator.add, stations))
wanted = sum(each in stations for each in functools.reduce(operator.add, map(fn, stations)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(got != wanted)
