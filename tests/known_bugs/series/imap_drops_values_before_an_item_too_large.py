"""Expected: if one item of an `imap` fits on no node, all earlier values are yielded before its error, as for any
other failing item.

Item 40 needs 2.4 GB on nodes of 1 GB, and the loop's body takes 0.5 s. With --control the item raises MemoryError
itself.
"""

import time

import numpy as np
from _series_rig import CONTROL, Rig, verdict


def model(shot):
    if shot == 40 and CONTROL:
        raise MemoryError
    return np.ones(300_000_000).sum() if shot == 40 else shot


with Rig(2) as rig, rig.limit(200, "the loop had not ended"):
    values, error = [], None
    try:
        for value in rig.cluster.imap(model, range(100)):
            values.append(value)
            time.sleep(0.5)
    except Exception as raised:
        error = raised
verdict(values == [*range(40)] and error is not None, f"{len(values)} of 40 earlier values, and then {error!r:.150}")
