"""A key of the user's class that works out its hash once is found in workers, as in a loop.

Workers have another hash seed than the caller. With --control the hash is worked out each time.
"""

import os
import sys

from _common import CONTROL, attempt, finish, loop

if os.environ.get("PYTHONHASHSEED") == "0":  # Python's default is a random one.
    os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | {"PYTHONHASHSEED": "random"})


class Channel:
    def __init__(self, station, component):
        self.code = station, component
        self._hash = hash(self.code)

    def __hash__(self):
        return hash(self.code) if CONTROL else self._hash

    def __eq__(self, other):
        return self.code == other.code


GAINS = {Channel("ANMO", "Z"): 10}


def gain(shot):
    return GAINS.get(Channel("ANMO", "Z"), 1)


finish(attempt(gain), loop(gain))
