"""A point that keeps the hash of its rounded coordinates is refused because it also has a name, which is not hashed.

That hash is the same in every process, and the release gives the right answer. With --control it has no name.
"""

import sys

import treefold


class Station:
    def __init__(self, x, y, name):
        self.x, self.y, self.name = x, y, name
        self._hash = hash((round(x, 3), round(y, 3)))

    def __hash__(self):
        return self._hash

    def __eq__(self, other):
        return (round(self.x, 3), round(self.y, 3)) == (round(other.x, 3), round(other.y, 3))


weights = {Station(i / 7, i / 3, None if "--control" in sys.argv else f"S{i}"): i for i in range(8)}
with treefold.Cluster.local(workers=1) as cluster:
    try:
        got = cluster.map_reduce(lambda station: weights[station], treefold.add, list(weights))
    except treefold.NotSerializable as error:
        got = repr(error)
print(f"got {got}; expected 28")
sys.exit(got != 28)
