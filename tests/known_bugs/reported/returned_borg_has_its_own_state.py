"""An object that fn returns still shares its class's dict. With --control that does not change afterwards."""

import operator
import sys

import treefold


class Borg:
    state = {"gain": 1}  # noqa: RUF012

    def __init__(self):
        self.__dict__ = self.state


borgs = treefold.map_reduce(lambda _: [Borg()], operator.add, range(2))
Borg().gain = 1 if "--control" in sys.argv else 2
assert [each.gain for each in borgs] == [Borg().gain] * 2
