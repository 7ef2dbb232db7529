"""on_error. fn keeps each item's output and skips an item that it has already done, the usual way to make a repeat
harmless. A licence server is away for 6 s on all nodes, so no new item can succeed. treefold's probe is a finished
item, which returns from its file, and that passes for the outage's end.

--control: fn does not skip, and the same outage replaces no item.
"""

import operator
import os
import sys
import tempfile
import threading
import time
import warnings

import treefold

warnings.simplefilter("ignore")
N, skips = 60, "--control" not in sys.argv
with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(nodes=2, workers=2) as c:

    def migrate(i):
        path = f"{folder}/{i}.out"
        if not (skips and os.path.exists(path)):
            if os.path.exists(f"{folder}/down"):
                raise RuntimeError("no licence")
            time.sleep(0.3)
            with open(path + ".new", "w") as out:
                out.write("1")
            os.replace(path + ".new", path)
        with open(path) as file:
            return int(file.read())

    def outage():
        while len(os.listdir(folder)) < 12:
            time.sleep(0.02)
        open(f"{folder}/down", "w").close(), time.sleep(6), os.remove(f"{folder}/down")

    (thread := threading.Thread(target=outage, daemon=True)).start()
    total = c.map_reduce(migrate, operator.add, range(N), on_error=lambda item, error: 0, timeout=100)
    thread.join()
    sys.exit(f"BUG: {total} for {N}" if total != N else 0)
