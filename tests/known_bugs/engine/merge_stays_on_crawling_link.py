"""Expected: work that waits for a stream on a crawling link moves to an idle node, in `op` as it does in `fn`.

One link of four drops from 60 to 4 Mbit/s. `op` picks the shot with the larger peak in the model. In the control,
which has the same fault, `fn` looks the peak up.
"""

import sys
import threading
import time

import _engine_rig as rig
import numpy as np

import treefold

rig.enter()
SHOTS, LIMIT_S = 32, 100
model = treefold.stream(np.random.default_rng(1).random((SHOTS, 1_000_000), np.float32))


def choose(shot):
    time.sleep(0.05)
    return shot


def stronger(a, b):
    return a if model[a].max() >= model[b].max() else b


def measure(shot):
    time.sleep(0.05)
    return float(model[shot].max()), shot


def fault():
    rig.wait_until(lambda: nodes[1].received_bytes() > 25e6, 60)
    nodes[1].set_rate(4)


job = (measure, max, range(SHOTS)) if "--control" in sys.argv else (choose, stronger, range(SHOTS))
for _ in range(3):  # About three trials in four show it.
    with rig.cluster_of(4, mbit=60) as (cluster, nodes):
        threading.Thread(target=fault, daemon=True).start()
        try:
            got = cluster.map_reduce(*job, timeout=LIMIT_S)
        except treefold.JobTimeout as error:
            had = [node.received_bytes() // 10**6 for node in nodes]
            rig.verdict(False, f"a job of 18 s had no result after {LIMIT_S} s ({error}); nodes had {had} MB of 106")
    if got != treefold.serial_map_reduce(*job):
        rig.verdict(False, f"a wrong result, {got}")
rig.verdict(True, "three jobs finished")
