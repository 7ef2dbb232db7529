"""Expected: a job whose caller and nodes all survive a partition of 190 s finishes after it, since it has no timeout.

With --control the partition lasts 20 s. It needs root.
"""

import operator
import threading
import time

from _record_nodes import CONTROL, Host, Network, Node, verdict, wait_for

network = Network()
import treefold  # noqa: E402

first = Node("a", host=Host(network))
second = Node("b", first, host=Host(network))
cluster = treefold.Cluster(first.address, min_nodes=2)
done = [0]
job = cluster.submit(
    lambda shot: time.sleep(0.3) or shot, operator.add, range(40), progress=lambda now: done.append(now.items_done)
)
wait_for(lambda: done[-1] >= 10)
began = time.monotonic()
threading.Timer(20 if CONTROL else 190, network.me.isolate()).start()
try:
    verdict(job.result(225) == 780, f"{job.result()} for 780")
except Exception as error:
    alive = sum(node.process.poll() is None for node in (first, second))
    verdict(
        False, f"{type(error).__name__} after {time.monotonic() - began:.0f} s, with {alive} of 2 nodes alive: {error}"
    )
