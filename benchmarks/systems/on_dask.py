"""Dask distributed, with one process a node.

sharded  Hand-written collectives: each node gets one piece of the model and fetches the rest
         from the others, and each node sums one piece of the result.
scatter  scatter(broadcast=True), one partial a worker, a sum on each node, then a binary tree.
"""

import operator
import sys

import numpy as np

from benchmarks.job import Job, add
from benchmarks.systems import Setup, set_runner, sum_in_pairs

VARIANTS = ("sharded", "scatter")


def start(setup: Setup):
    site, bed = setup.site, setup.site.bed
    scheduler = f"tcp://{bed.address(0)}:8786"
    # scatter's docs: broadcast=True needs the active memory manager off.
    site.env["DASK_DISTRIBUTED__SCHEDULER__ACTIVE_MEMORY_MANAGER__START"] = "False"
    site.env["DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED"] = "False"
    dask = [sys.executable, "-m", "dask"]
    site.spawn(0, [*dask, "scheduler", "--host", bed.address(0), "--port", 8786, "--no-dashboard"])
    for node in range(setup.nodes):
        options = ["--host", bed.address(node + 1), "--no-dashboard", "--no-nanny", "--name", f"n{node}"]
        site.spawn(node + 1, [*dask, "worker", scheduler, *options, "--nthreads", setup.workers, "--memory-limit", 0])
    driver = site.driver()
    driver.run(connect, scheduler, setup.variant, setup.nodes, setup.workers)
    return driver


def connect(scheduler, variant, nodes, workers):
    from distributed import Client

    client = Client(scheduler, direct_to_workers=True, timeout=60)
    client.wait_for_workers(nodes, timeout=120)

    def submit(node, function, *args):
        return client.submit(function, *args, workers=[f"n{node}"], allow_other_workers=True, pure=False)

    def node_sum(job, model, node):
        blocks = [job.block(node * workers + w, nodes * workers) for w in range(workers)]
        return submit(node, add, *[submit(node, Job.accumulate, job, model, block) for block in blocks])

    def scatter(job, model):
        shared = client.scatter(model, broadcast=True, hash=False)
        sums = [node_sum(job, shared, node) for node in range(nodes)]
        return sum_in_pairs(sums, lambda node, a, b: submit(node, add, a, b)).result()

    def sharded(job, model):
        pieces = [
            client.scatter(piece, workers=[f"n{node}"], hash=False)
            for node, piece in enumerate(np.array_split(model, nodes))
        ]
        sums = [node_sum(job, submit(node, np.concatenate, pieces), node) for node in range(nodes)]
        edges = [job.result_bytes // 4 * k // nodes for k in range(nodes + 1)]
        totals = []
        for k in range(nodes):
            cut = slice(edges[k], edges[k + 1])
            totals.append(submit(k, add, *[submit(node, operator.getitem, sums[node], cut) for node in range(nodes)]))
        return np.concatenate(client.gather(totals))

    set_runner(sharded if variant == "sharded" else scatter)
