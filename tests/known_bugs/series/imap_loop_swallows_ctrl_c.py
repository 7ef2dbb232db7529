"""Expected: Ctrl-C always ends a loop over `imap` with KeyboardInterrupt.

The loop takes arrays of 2.4 MB, and gets one SIGINT at a random moment. About 1 in 5 lands in a finalizer of
treefold's, where Python ignores it, and the loop goes on. The script tries for 150 s. With --control the values are
numbers.
"""

import os
import random
import signal
import threading
import time

import numpy as np
from _series_rig import CONTROL, Rig, verdict

signal.signal(signal.SIGINT, signal.default_int_handler)
make = int if CONTROL else lambda shot: np.full(300_000, shot)
dice, sent = random.Random(1), []


def press():
    sent.append(time.monotonic())
    os.kill(os.getpid(), signal.SIGINT)


with Rig(2) as rig, rig.limit(230, "a loop had not ended"):
    began = time.monotonic()
    while time.monotonic() < began + (30 if CONTROL else 150):
        presses = len(sent)
        try:
            for index, _value in enumerate(rig.cluster.imap(make, range(10**9))):
                if not index:
                    threading.Timer(0.2 * dice.random(), press).start()
                if len(sent) > presses and time.monotonic() > sent[-1] + 10:
                    verdict(False, f"10 s after Ctrl-C number {len(sent)}, the loop was still going, at item {index}")
        except KeyboardInterrupt:
            pass
verdict(True, f"each of {len(sent)} ended its loop")
