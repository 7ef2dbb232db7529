"""on_error. One outage of 4 s makes fn raise on all four nodes. Afterwards most of these sound nodes sit the job out,
and their finished work is redone.

--control: no outage.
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
N, Error = 160, OSError if "--oserror" in sys.argv else RuntimeError
NODES = int(os.environ.get("NODES", 4))
N = N * NODES // 4
for _call in range(3):
    with (
        treefold.Cluster.local(nodes=NODES, workers=int(os.environ.get("W", 1))) as c,
        tempfile.TemporaryDirectory() as folder,
    ):

        def migrate(i):
            if os.path.exists(f"{folder}/down"):
                raise Error("no licence")
            time.sleep(0.3)
            with open(f"{folder}/log", "a") as log:
                log.write(f"{os.getppid()}\n")
            return 1

        def outage():
            while not os.path.exists(f"{folder}/log"):
                time.sleep(0.02)
            (
                time.sleep(2),
                open(f"{folder}/down", "w").close(),
                time.sleep(float(os.environ.get("L", 4.4))),
                os.remove(f"{folder}/down"),
            )

        threading.Thread(target=int if "--control" in sys.argv else outage, daemon=True).start()
        began = time.time()
        total = c.map_reduce(
            migrate,
            operator.add,
            range(N),
            on_error=lambda item, error: 0,
            timeout=150,
            retries=int(os.environ.get("R", 2)),
        )
        print(
            total,
            f"in {time.time() - began:.0f} s",
            flush=True,
        )
        if out := [line for line in str(treefold.last_report()).splitlines() if line.startswith("Sat out")]:
            sys.exit(f"BUG: {out[0][:200]}")
