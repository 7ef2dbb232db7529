"""speculate=True. One attempt crawls, as on a throttled machine, with its private output open (written under a new
name, then renamed). The copy finishes and the result is whole after 4 s, but the call waits for the loser, here until
timeout= throws the result away.

--control: the file is opened after the work.
"""

import contextlib
import operator
import os
import sys
import tempfile
import time

import treefold

control = "--control" in sys.argv
with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(nodes=2, workers=1) as c:

    def work(i):
        steps = 2
        with contextlib.suppress(FileExistsError):
            if i == 11:
                os.mkdir(f"{folder}/slow")
                steps = 5000
        for _ in range(steps):
            sum(range(200_000)), time.sleep(0.1)
        return "whole"

    def migrate(i):
        text = control and work(i)
        with open(new := f"{folder}/{i}.{os.getpid()}.new", "w") as out:
            out.write(text or work(i))
        os.replace(new, f"{folder}/{i}.out")
        return 1

    began = time.time()
    try:
        print(
            c.map_reduce(migrate, operator.add, range(12), speculate=True, timeout=60),
            f"in {time.time() - began:.0f} s",
        )
    except treefold.JobTimeout as error:
        sys.exit(f"BUG: {error!r}")
