"""What fn buffers over a descriptor of its own, and leaves to its own exit handler, is never written.

Nor can a script's `__del__` do it, since its globals have gone by then. --control writes in each item.
"""

import atexit
import functools
import operator
import os
import sys
import tempfile
from pathlib import Path

import treefold


class Picks:
    def __init__(self):
        self.file, self.lines = os.open(f"{folder}/{os.getpid()}", os.O_WRONLY | os.O_CREAT), []

    def finish(self):
        os.write(self.file, "".join(self.lines).encode())
        self.lines.clear()


@functools.cache
def picks():
    own = Picks()
    atexit.register(own.finish)
    return own


def pick(shot):
    picks().lines.append(f"{shot}\n")
    if "--control" in sys.argv:
        picks().finish()
    return 1


with tempfile.TemporaryDirectory() as folder:
    with treefold.Cluster.local(workers=2) as cluster:
        assert cluster.map_reduce(pick, operator.add, range(20), scratch=[picks]) == 20
    lines = sum(len(path.read_text().split()) for path in Path(folder).iterdir())
print(f"of 20 lines, the files hold {lines}")
sys.exit(lines != 20)
