"""A resume notices an input that another process has changed through a map. With --control it was flushed before."""

import _saving as runs
import numpy as np

BODY = """
    def fn(item):
        return int(np.fromfile("gain.bin", "i8")[0])
"""
with runs.folder() as place:
    gain = np.memmap(place / "gain.bin", "i8", "w+", shape=1)
    gain[0] = 1
    if runs.CONTROL:
        gain.flush()
    runs.program(place, BODY)
    complaints = runs.is_stale("updating a map", place, lambda: gain.fill(2))
runs.verdict(complaints, "the change was noticed")
