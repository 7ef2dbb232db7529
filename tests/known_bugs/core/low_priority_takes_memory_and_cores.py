"""A job of higher priority comes first for a node's memory and cores, so a later, lower job does not slow it (S4).

An urgent job runs four items of 250 MB at a time on a 1.5 GB node. Then another user submits a job of priority -5 with
a 900 MB model. In the control that model is tiny.
"""

import sys
import time

import numpy as np
from _core_nodes import Nodes, finish

COUNT = 64
model = np.arange(1.0, 2 if "--control" in sys.argv else 900_000_000 // 8)


def urgent_shot(item):
    began, work = time.monotonic(), np.ones(250_000_000 // 8)
    time.sleep(work[0])
    return [(began, time.monotonic())]


def idle_shot(item):
    began = time.monotonic()
    time.sleep(model[0])
    return [(began, time.monotonic())]


if __name__ == "__main__":
    with Nodes(1, workers=4, memory="1500MB") as nodes:
        first, second = nodes.connect(), nodes.connect()
        urgent = first.submit(urgent_shot, list.__add__, range(COUNT), priority=5, timeout=200)
        time.sleep(4)
        later = second.submit(idle_shot, list.__add__, range(60), priority=-5, timeout=200)
        high, low = urgent.result(), later.result()
    last_start = max(high)[0]
    ahead = [began for began, _ in low if began < last_start - 1]
    finish(
        not ahead,
        f"got {len(ahead)} items of priority -5 begun while priority 5 had items waiting, which took"
        f" {max(high)[1] - min(high)[0]:.0f} s; expected none, and about {COUNT // 4 + 2} s",
    )
