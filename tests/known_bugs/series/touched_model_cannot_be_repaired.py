"""Expected: lost values are computed again although the mapped model's file was `chmod`ed after `persist` had
returned.

No job is running at the `chmod`, and the file's bytes and mtime stay. One of two nodes is then killed. With
--control there is no `chmod`.
"""

import operator
import os
import time

import numpy as np
from _series_rig import CONTROL, Rig, verdict

np.save("model.npy", np.arange(4_000_000.0))
model = np.load("model.npy", mmap_mode="r")


def record(shot):
    time.sleep(0.3)
    return float(model[shot])


with Rig(2) as rig, rig.limit(200, "the calls had not ended"):
    records = rig.cluster.persist(record, range(16))
    if not CONTROL:
        os.chmod("model.npy", 0o444)
    rig.nodes[0].kill()
    try:
        got = rig.cluster.map_reduce(float, operator.add, records)
    except Exception as error:
        got = repr(error).replace(os.getcwd() + "/", "")
verdict(got == 120, f"for 120.0 it gave {got}")
