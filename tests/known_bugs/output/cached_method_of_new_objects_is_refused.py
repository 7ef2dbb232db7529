"""A cached method may renew a folder in each call, if each call has new objects.

--control leaves out the cache.
"""

import functools
import shutil
import sys
import tempfile
from pathlib import Path

import treefold


class Shot:
    def renew(self):
        shutil.rmtree(work := Path(folder, "work"), ignore_errors=True)
        work.mkdir()
        return work

    work = renew if "--control" in sys.argv else functools.cache(renew)

    def run(self):
        return (self.work() / "image").write_text("1")


with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(1, 1) as cluster:
    try:
        got = [cluster.map_reduce(Shot.run, max, [Shot()]) for _ in range(2)]
    except treefold.ImpureFunction as refusal:
        got = refusal
print(f"got {got}; expected [1, 1]")
sys.exit(got != [1, 1])
