"""The files that items have written and closed outlive the return of their writers, or the job is refused.

The class reopens its file in C when it is unpickled, in the mode that it was made with. With --control it reads it.
"""

import ctypes
import operator
import sys
from pathlib import Path

import treefold


class Table:
    def __init__(self, path, mode):
        self.path, self.mode = path, mode
        c = ctypes.CDLL(None)
        c.fopen.restype = ctypes.c_void_p
        c.fclose(ctypes.c_void_p(c.fopen(path.encode(), mode.encode())))

    def __reduce__(self):
        return Table, (self.path, "r" if "--control" in sys.argv else self.mode)


def pick(shot):
    Path((table := Table(f"{shot}.txt", "w")).path).write_text("pick")
    return [table]


try:
    with treefold.Cluster.local(1, 1) as cluster:
        cluster.map_reduce(pick, operator.add, range(4))
except treefold.JobError as error:
    print(f"refused: {error}")
else:
    assert (texts := [Path(f"{shot}.txt").read_text() for shot in range(4)]) == ["pick"] * 4, texts
