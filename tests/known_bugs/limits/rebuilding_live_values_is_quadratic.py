"""After their worker is killed, building 6,000 live values again costs about the processor time of their first build.

Each is read from a small file of its own. With --control the node is replaced instead, which costs the same values.
"""

import operator
import os
import shutil
import signal
import tempfile

from _limits_rig import CONTROL, Node, processor_seconds, until, verdict

import treefold

SHOTS = 6000
store = tempfile.mkdtemp(dir=".")
for shot in range(SHOTS):
    with open(f"{store}/{shot}", "w") as file:
        file.write(str(shot))


def build(shot):
    with open(f"{store}/{shot}") as file:
        return int(file.read())


head = Node(workers=0)
node = Node(head, workers=1)
with treefold.Cluster(head.address, min_nodes=1) as cluster:
    before = processor_seconds(node.process)
    values = cluster.persist(build, range(SHOTS), live=True)
    first_s = processor_seconds(node.process) - before
    worker = cluster.map_reduce(lambda value: os.getpid(), max, values)
    if CONTROL:
        node.kill()
        node = Node(head, workers=1)
    else:
        os.kill(worker, signal.SIGKILL)
        until(lambda: not os.path.exists(f"/proc/{worker}"))
    before = processor_seconds(node.process)
    job = cluster.submit(lambda value: value, operator.add, values)
    until(lambda: job.done() or processor_seconds(node.process) - before > 3 * first_s, 150)
    again_s, is_done = processor_seconds(node.process) - before, job.done()
    assert not is_done or job.result() == SHOTS * (SHOTS - 1) // 2
    shutil.rmtree(store)
    state = "" if is_done else ", and is not done"
    verdict(is_done, f"the first build took {first_s:.1f} s of processor time; the second took {again_s:.1f} s{state}")
