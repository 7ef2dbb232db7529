"""Expected: items that wait for a stream behind one crawling link run again on the idle nodes that have the model.

One of three links drops from 200 to 8 Mbit/s while the model travels. `fn` reads its shot from a read-only h5py
dataset, so each worker has a file open. The control captures the same numbers as an array, and has the same fault.
"""

import operator
import os
import sys
import threading
import time

import _engine_rig as rig
import h5py
import numpy as np

import treefold

rig.enter()
SHOTS, LIMIT_S = 16, 90
with h5py.File("shots.h5", "w") as file:
    file["weights"] = np.arange(1.0, SHOTS + 1)
weights = np.arange(1.0, SHOTS + 1) if "--control" in sys.argv else h5py.File("shots.h5", "r")["weights"]
model = treefold.stream(np.random.default_rng(1).random((SHOTS, 6_000_000), np.float32))


def migrate(shot):
    weight = weights[shot]
    os.makedirs(f"begun/{os.stat('/proc/self/ns/net').st_ino}/{shot}", exist_ok=True)
    return float(weight * model[shot].sum())


def waits_for_much(node):
    """It has finished a shot, and one that it has begun needs 110 MB more."""
    folder = f"begun/{os.stat(f'/proc/{node.holder.pid}/ns/net').st_ino}"
    begun = sorted(map(int, os.listdir(folder))) if os.path.isdir(folder) else []
    return len(begun) >= 3 and (begun[-1] + 1) * 24e6 > 1.1 * node.received_bytes() + 110e6


def slow_one_link():
    while not (node := next(filter(waits_for_much, nodes), None)):
        time.sleep(0.02)
    node.set_rate(8)
    slowed.append(node)


slowed = []
with rig.cluster_of(3, mbit=200) as (cluster, nodes):
    threading.Thread(target=slow_one_link, daemon=True).start()
    began = time.monotonic()
    try:
        got = cluster.map_reduce(migrate, operator.add, range(SHOTS), timeout=LIMIT_S)
    except treefold.JobTimeout as error:
        shares = sorted(round(100 * node.model_bytes_received / (SHOTS * 24e6)) for node in cluster.last_report.nodes)
        rig.verdict(False, f"a job of 20 s had no result after {LIMIT_S} s ({error}); nodes had {shares}% of the model")
    wanted = treefold.serial_map_reduce(migrate, operator.add, range(SHOTS))
    rig.verdict(got == wanted, f"{got} for {wanted} after {time.monotonic() - began:.0f} s; {len(slowed)} link crawled")
