"""Expected: when two processes name one target at once, one is refused, or the target ends with one whole result.

Both store into one memory map, as a requeued job and its predecessor would. The first is paused while it publishes,
and goes on once the second has ended. With --control the second starts after the first has ended.
"""

import signal
import subprocess
import sys
import time

import _storage_rig as rig
import numpy as np

import treefold

SHAPE = (8192, 4096)

if "--caller" in sys.argv:
    value, image = float(sys.argv[-1]), np.load("image.npy", mmap_mode="r+")

    def migrate(shot):
        return treefold.Window(np.full((2048, 4096), value, "f4"), (2048 * shot, 0), SHAPE)

    treefold.map_reduce(migrate, treefold.add, range(4), out=image)
    sys.exit()

with rig.nodes(1, memory="2GB"):
    for _ in range(3):
        np.save("image.npy", np.full(SHAPE, 7, "f4"))
        image = np.load("image.npy", mmap_mode="r")
        first = subprocess.Popen([sys.executable, __file__, "--caller", "1"])
        while first.poll() is None and (rig.CONTROL or image[0, 0] == 7):
            time.sleep(0.001)
        first.send_signal(signal.SIGSTOP)
        second = subprocess.Popen([sys.executable, __file__, "--caller", "2"])
        try:  # noqa: SIM105
            second.wait(40)
        except subprocess.TimeoutExpired:  # It may wait for a lock.
            pass
        first.send_signal(signal.SIGCONT)
        values, rows = (
            np.unique(image[:, 0], return_counts=True) if [first.wait(), second.wait()] == [0, 0] else ((), ())
        )
        if len(values) > 1:
            rig.verdict(f"both calls succeeded, and the map has {rows.tolist()} rows of the results {values.tolist()}")
rig.verdict("")
