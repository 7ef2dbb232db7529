"""Expected: a result of 4 MB is stored into one slice of a memory map, on a disk that has 200 MB free.

numpy makes a map's file sparse, so one with a row for each of at most 100 iterations costs only the rows that are
written. `history[0] = result` works there. With --control the map has 10 rows, so that all of it fits.
"""

import _outside_rig as rig

rig.in_own_namespaces("--mount")

import numpy as np  # noqa: E402

import treefold  # noqa: E402

CELLS = 1_000_000
folder = rig.mounted("tmpfs", "disk", "size=200m")
history = np.lib.format.open_memmap(f"{folder}/history.npy", "w+", "f4", (10 if rig.CONTROL else 100, CELLS))


def shot(item):
    return np.full(CELLS, item, "f4")


history[0] = treefold.serial_map_reduce(shot, treefold.add, range(8))
history.flush()
try:
    treefold.map_reduce(shot, treefold.add, range(8), out=history[1], timeout=150)
except Exception as error:
    rig.verdict(f"after the whole job: {error!r}")
rig.verdict("" if np.array_equal(history[1], history[0]) else "the slice does not hold the result")
