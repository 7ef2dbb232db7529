"""The only node, of 500 MB, is away as a call begins. The call raises `InputTooLarge`, though its maps need no copy.

The node is paused for 3 s, and `fn` reads two maps of 400 MB. With --small they have 20 and 800 MB, and with --near one
has 490 MB. With --restart the node is restarted, and one has 800 MB. --control: the node stays.
"""

import operator
import signal
import sys
import tempfile
import threading
import time

import numpy as np
from _nodes import node, nodes

import treefold

forms = {"--small": [20, 800], "--near": [490], "--restart": [800]}
sizes = next((each for option, each in forms.items() if option in sys.argv), [400, 400])
address = node("127.0.0.1:0", memory="500MB")
with tempfile.TemporaryDirectory() as folder, treefold.Cluster(address) as cluster:
    for number, size in enumerate(sizes):
        np.lib.format.open_memmap(f"{folder}/{number}.npy", "w+", "f8", (size * 125_000,))[:10] = 1
    maps = [np.load(f"{folder}/{number}.npy", mmap_mode="r") for number in range(len(sizes))]

    def call():
        return cluster.map_reduce(lambda i: sum(each[i] for each in maps), operator.add, range(10), timeout=90)

    assert call() == 10 * len(maps)
    if "--control" in sys.argv:
        pass
    elif "--restart" in sys.argv:
        nodes[0].terminate()
        nodes[0].wait()
        threading.Timer(3, node, [address], {"memory": "500MB"}).start()
        time.sleep(1)
    else:
        nodes[0].send_signal(signal.SIGSTOP)
        threading.Timer(3, nodes[0].send_signal, [signal.SIGCONT]).start()
    assert call() == 10 * len(maps)
