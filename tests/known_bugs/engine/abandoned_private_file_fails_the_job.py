"""No options. fn writes under a new name and then renames, as the manual advises. A node is paused for some seconds,
and its running item never gets the answer that it was waiting for, as after a partition. The other node maps that
item, and every output is whole. 30 s later the job fails over the abandoned private file.

--control: no pause, and the same hung item is moved as a stall.
"""

import contextlib
import operator
import os
import signal
import sys
import tempfile
import threading
import time

import psutil
from _nodes import family, node, signal_all

import treefold

first = node("127.0.0.1:0")
node("127.0.0.1:0", f"--join={first}")
with tempfile.TemporaryDirectory() as folder, treefold.Cluster(first, min_nodes=2) as c:
    second = family(1)[0].pid

    def fetch(i):
        with open(new := f"{folder}/{i}.{os.getpid()}.new", "w") as out:
            if second in [each.pid for each in psutil.Process().parents()]:
                with contextlib.suppress(FileExistsError):
                    os.mkdir(f"{folder}/waiting")
                    time.sleep(1000)  # recv() of an answer that was lost
            time.sleep(1)
            out.write("whole")
        os.replace(new, f"{folder}/{i}.out")
        return i

    def pause():
        while not os.path.exists(f"{folder}/waiting"):
            time.sleep(0.02)
        signal_all(1, signal.SIGSTOP)
        hung = next(
            name.split(".")[0]
            for name in os.listdir(folder)
            if name.endswith(".new") and int(name.split(".")[1]) in {p.pid for p in family(1)}
        )
        while not os.path.exists(f"{folder}/{hung}.out"):
            time.sleep(0.02)
        time.sleep(0.3), signal_all(1, signal.SIGCONT)

    if "--control" not in sys.argv:
        threading.Thread(target=pause, daemon=True).start()
    began = time.time()
    try:
        print(c.map_reduce(fetch, operator.add, range(8), timeout=100), f"in {time.time() - began:.0f} s")
    except treefold.JobError as error:
        sys.exit(f"BUG after {time.time() - began:.0f} s: {error!r}")
