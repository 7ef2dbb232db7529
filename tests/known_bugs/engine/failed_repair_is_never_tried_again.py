"""Plain arrays are persisted. One node of two goes silent for good, as a dead machine does. Its values are computed
again, and that meets a 20 s outage of the file server. The repair is never tried again, so the call waits for ever
beside a sound, idle node, and so does any call made meanwhile.

--control: no outage.
"""

import operator
import os
import signal
import sys
import tempfile
import threading
import time

import numpy as np
from _nodes import node, signal_all

import treefold

first = node("127.0.0.1:0")
node("127.0.0.1:0", f"--join={first}")
with tempfile.TemporaryDirectory() as folder, treefold.Cluster(first, min_nodes=2) as c:
    down = folder + "/down"

    def load(i):
        if os.path.exists(down):
            raise OSError("Stale file handle")
        time.sleep(0.2)
        return np.full(3, i)

    p = c.persist(load, range(16))
    signal_all(1, signal.SIGSTOP)
    if "--control" not in sys.argv:
        open(down, "w").close(), (timer := threading.Timer(20, os.remove, [down])).start()
    began = time.time()
    try:
        print(c.map_reduce(np.sum, operator.add, p, timeout=80))
    except treefold.JobTimeout as error:
        time.sleep(1)
        began = time.time()
        total = c.map_reduce(np.sum, operator.add, p, timeout=30)
        sys.exit(f"BUG: {str(error)[:200]}. The same call then gives {total} in {time.time() - began:.0f} s")
    except treefold.JobError:  # A script could then try again.
        timer.join()
        print("an error, and then", c.map_reduce(np.sum, operator.add, p, timeout=30))
