"""treefold, with nothing tuned.

add          `operator.add`, which treefold knows to be elementwise.
user-op      A function that it knows nothing about.
elementwise  A sum in two steps, in `treefold.elementwise`.
"""

import functools
import operator

import psutil

import treefold
from benchmarks.job import MB, add
from benchmarks.systems import Setup, set_runner
from testbed.cluster import BedCluster
from testbed.driver import kept


def ample_memory(setup: Setup) -> str:
    """For a node: room for a few models, but within a share of this machine's memory."""
    job = setup.job
    ample = 4 * job.model_bytes + (3 * setup.workers + 16) * job.result_bytes + setup.workers * 200 * MB
    share = int(0.75 * psutil.virtual_memory().total / setup.nodes)
    return f"{min(ample, share) // MB}MB"


def start_nodes(setup: Setup, memory: str | None, tell_racks: bool = False) -> BedCluster:
    site, memory = setup.site, memory or ample_memory(setup)
    nodes = BedCluster(
        site.bed, site.scratch, workers=setup.workers, memory=memory, env=site.env, tell_racks=tell_racks
    )
    ops = {"user-op": unproved_add, "elementwise": treefold.elementwise(lambda a, b: a - -b)}
    nodes.run(connect, ops.get(setup.variant, operator.add))
    return nodes


def unproved_add(left, right):
    return add(left, right) if left.size else right  # treefold proves nothing of a function that reads `size`


def connect(cluster, op):
    def run(job, model):
        result = cluster.map_reduce(functools.partial(job.map, model), op, range(job.items))
        kept()["report"] = cluster.last_report
        return result

    set_runner(run)
