"""Expected: queued jobs finish on a node that is alive, although another job has lost the only node that suits it.

The cluster has a small node and a large one. One job needs the large one, for `memory_per_item`. Beside it, 300
small jobs are submitted. The large node is killed. In the control the job that needs it is not submitted.
"""

import concurrent.futures
import operator
import time
from collections import Counter

from _stress_rig import CONTROL, Node, verdict

import treefold


def shot(number):
    time.sleep(0.3)
    return number


small = Node(memory="1GB")
large = Node(join=small, memory="8GB")
cluster = treefold.Cluster(small.address, min_nodes=2)
if not CONTROL:
    heavy = cluster.submit(shot, operator.add, range(1000), memory_per_item="2GB")
jobs = [cluster.submit(shot, operator.add, [line, 1]) for line in range(300)]
time.sleep(2)
large.kill()
concurrent.futures.wait(jobs, timeout=200)
errors = [job.exception(0) for job in jobs if job.exception(0)]
alive = cluster.map_reduce(shot, operator.add, [1, 2], timeout=20) == 3
verdict(
    not errors and [job.result() for job in jobs] == [*range(1, 301)],
    f"{len(errors)} of 300 small jobs failed; the small node works: {alive}; {dict(Counter(map(repr, errors)))}",
)
