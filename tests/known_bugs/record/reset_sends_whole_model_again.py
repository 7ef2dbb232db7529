"""Expected: each of two callers' models crosses the link of a node that stays up once, though a firewall resets
connections for 4 s.

Both models have arrived in full before the reset, so no chunk is in flight. With --control there is no reset. It
needs root.
"""

import operator
import os
import time

from _record_nodes import CONTROL, Host, Network, Node, verdict, wait_for

network = Network()
import numpy as np  # noqa: E402

import treefold  # noqa: E402

SIZE = 200_000_000
node = Node("a", workers=2, memory="1GB", host=Host(network))
here = os.getcwd()


def start(caller):
    model = np.random.default_rng(caller).integers(256, size=SIZE, dtype=np.uint8)

    def migrate(shot):
        open(f"{here}/began{caller}", "w").close()
        time.sleep(15)
        return int(model[shot])

    cluster = treefold.Cluster(node.address, min_nodes=1)
    return cluster, cluster.submit(migrate, operator.add, [0]), int(model[0])


calls = [start(0), start(1)]
assert wait_for(lambda: os.path.exists("began0") and os.path.exists("began1"))
before = node.host.bytes()[0]
if not CONTROL:
    heal = node.host.reset()
    time.sleep(4)
    heal()
assert all(job.result(150) == right for _, job, right in calls) and node.process.poll() is None
again = node.host.bytes()[0] - before
verdict(
    again < 0.1 * SIZE,
    f"the node received {before / 1e6:.0f} MB for two models of 200 MB, and then {again / 1e6:.0f} MB more",
)
