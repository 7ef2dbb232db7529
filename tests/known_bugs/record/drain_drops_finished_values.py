"""Expected: a node that is drained during `persist` hands over the values of the items that it finishes, so the next
call just uses them.

Items take 15 s, and each value has 400 MB and the seconds that it took. It is a race, so it is tried up to six
times. With --control they take 4 s.
"""

import operator
import os
import subprocess
import sys
import time

import numpy as np
from _record_nodes import CONTROL, Node, background, verdict, wait_for

import treefold

ITEM_S = 4 if CONTROL else 15
staying = Node("a", memory="2GB")
here = os.getcwd()


def model(shot):
    began = time.time()
    with open(f"{here}/began", "a") as log:
        log.write(str(shot))
    time.sleep(ITEM_S)
    return {"record": np.full(50_000_000, shot), "seconds": time.time() - began}


def drain():
    wait_for(lambda: os.path.exists("began") and os.path.getsize("began") == 2)
    subprocess.run([sys.executable, "-m", "treefold", "drain", leaving.address], check=True)


for _ in range(6):
    open("began", "w").close()
    leaving = Node("b", staying, memory="2GB")
    cluster = treefold.Cluster(staying.address, min_nodes=2)
    draining = background(drain)
    records = cluster.persist(model, range(2))
    draining.join()
    assert leaving.process.wait() == 0
    try:
        outcome = cluster.map_reduce(lambda value: int(value["record"][0]), operator.add, records, timeout=120)
    except treefold.JobError as error:
        outcome = f"{type(error).__name__}: {error}"
    cluster.close()
    if (again := open("began").read()[2:]) or outcome != 1:  # noqa: SIM115
        break
verdict(
    outcome == 1 and not again,
    f"after a clean drain, {len(again)} finished items ran again, and the call gave {outcome}",
)
