"""A job with no `timeout=` raises within two minutes once all nodes are silent for good. --control: they are killed."""

import operator
import time

import _record_nodes as rig

import treefold

node = rig.Node("a")
job = treefold.Cluster(node.address).submit(lambda shot: time.sleep(1) or shot, operator.add, range(100))
time.sleep(5)
node.kill() if rig.CONTROL else node.pause()
rig.verdict(rig.wait_for(job.done, 120), f"done: {job.done()}")
