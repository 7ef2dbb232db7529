"""Expected: a job with a stream finishes if, while the model travels, one node is drained and its neighbour stops.

`fn` reads its shot from a read-only h5py dataset, so each worker has a file open. The control captures the same
numbers as an array, and has the same faults. Two of the four nodes stay healthy throughout. The neighbour is killed
here, which makes the run repeatable. If it is drained too, as with `--two-drains`, about one job in three hangs.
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
SHOTS, LIMIT_S = 32, 180
with h5py.File("shots.h5", "w") as file:
    file["weights"] = np.arange(1.0, SHOTS + 1)
weights = np.arange(1.0, SHOTS + 1) if "--control" in sys.argv else h5py.File("shots.h5", "r")["weights"]
model = treefold.stream(np.random.default_rng(1).random((SHOTS, 1_000_000), np.float32))


def migrate(shot):
    weight = weights[shot]
    os.makedirs(f"begun/{os.stat('/proc/self/ns/net').st_ino}/{shot}", exist_ok=True)
    velocity = model[shot]
    time.sleep(0.05)
    return float(weight * velocity.sum())


def begun_on(node):
    folder = f"begun/{os.stat(f'/proc/{node.holder.pid}/ns/net').st_ino}"
    return sorted(map(int, os.listdir(folder))) if os.path.isdir(folder) else []


def waits_for_much(node):
    """Both its workers have finished a shot, and it has begun one whose blocks are seconds away."""
    return len(begun := begun_on(node)) >= 4 and begun[-1] >= node.received_bytes() / 4e6 + 5


def faults():
    while not (node := next(filter(waits_for_much, nodes[1:3]), None)):
        time.sleep(0.02)
    drained.append(node)
    rig.drain(node)
    rig.wait_until(lambda: "leaving" in open(f"node{node.number}.log").read(), 3)  # noqa: SIM115
    neighbour = nodes[0] if node is nodes[1] else nodes[3]
    rig.drain(neighbour) if "--two-drains" in sys.argv else neighbour.process.kill()


drained = []
with rig.cluster_of(4, mbit=30) as (cluster, nodes):
    threading.Thread(target=faults, daemon=True).start()
    began = time.monotonic()
    try:
        got = cluster.map_reduce(migrate, operator.add, range(SHOTS), timeout=LIMIT_S)
    except treefold.JobTimeout as error:
        up = [node.address for node in drained if node.process.poll() is None]
        rig.verdict(False, f"a job of 40 s had no result after {LIMIT_S} s ({error}); drained but still up: {up}")
    wanted = treefold.serial_map_reduce(migrate, operator.add, range(SHOTS))
    rig.verdict(got == wanted, f"{got} for {wanted} after {time.monotonic() - began:.0f} s; {len(drained)} was drained")
