"""A node's and a driver's memory at full size, measured from outside: `python -m benchmarks.memory [CASE ...]`."""

import argparse
import operator
import time
from typing import NamedTuple

import treefold
from tests.memory.gauge import MB, WatchedNode, wait_until
from tests.memory.workloads import assorted_jobs, dense_job, distinct_model, own_add, promised_peak, streaming_job
from treefold._sizes import format_size

GB = 1000 * MB
SETTLE_S = 1.0  # The last job's caller has just left, and its workers are still exiting.
OPS = {"operator.add": operator.add, "a user's op": own_add}


class Size(NamedTuple):
    workers: int = 32
    model_bytes: int = 2 * GB
    partial_bytes: int = 400 * MB
    items: int = 128
    nodes: tuple[int, ...] = (1, 4, 16)
    streamed_gb: float = 10
    jobs: int = 1000


TOY = Size(workers=2, model_bytes=10 * MB, partial_bytes=2 * MB, items=8, nodes=(2,), streamed_gb=0.2, jobs=20)


def peak(size):
    """32 workers, a 2 GB model and 400 MB partials, with memory to spare. Needs 45 GB."""
    promise = format_size(promised_peak(size.model_bytes, size.partial_bytes, size.workers, size.items))
    for name, op in OPS.items():
        print(f"{name}: {_dense(size, 100 * GB, op)}; promised {promise}")


def tight(size):
    """The same job with less memory."""
    for memory in (16 * GB, 8 * GB, 4 * GB):
        for name, op in OPS.items():
            print(f"--memory {format_size(memory)}, {name}: {_dense(size, memory, op)}")


def driver(size):
    """How much the driver grows during a blocking call with a 400 MB result."""
    model = distinct_model(size.model_bytes // 4)
    for nodes in size.nodes:
        for name, op in OPS.items():
            with treefold.Cluster.local(nodes, workers=1, memory=4 * GB) as cluster:
                print(f"{nodes} nodes, {name}: {format_size(dense_job(cluster, model, size.partial_bytes, 16, op))}")


def items(size):
    """Items that add up to ten times the node's memory."""
    with WatchedNode(workers=8, memory=GB) as node, node.watching():
        growth = streaming_job(node.cluster, 50 * MB, round(20 * size.streamed_gb))
        seconds = node.cluster.last_report.wall_s
    most, growth = format_size(node.peak_bytes), format_size(growth)
    print(f"{size.streamed_gb} GB through 1 GB: peak {most}, {seconds:.1f} s; driver +{growth}")


def refusal(size):
    """How long it takes to refuse a 2 GB model that fits nowhere."""
    model = distinct_model(max(size.model_bytes, 400 * MB))
    with treefold.Cluster.local(workers=1, memory=model.nbytes // 2) as cluster:
        for call in (cluster.map_reduce, cluster.submit):
            began = time.monotonic()
            try:
                call(lambda item: model[item], operator.add, range(4))
            except treefold.InputTooLarge as error:
                print(f"{call.__name__}, after {time.monotonic() - began:.3f} s: {error}")
            else:
                raise AssertionError("the model was not refused")


def jobs(size):
    """A node after 10 and after 1,000 jobs."""
    with WatchedNode(workers=4, memory=GB) as node:
        for numbers in (range(10), range(10, size.jobs)):
            assorted_jobs(node, numbers)
            wait_until(lambda: not node.status()["jobs"])
            time.sleep(SETTLE_S)
            cache = node.status()["cache_bytes"]
            print(
                f"after {numbers.stop} jobs: {format_size(node.memory_bytes() - cache)} beside {format_size(cache)} of"
                f" cache, {node.descriptors()} descriptors, {len(node.processes())} processes, {node.threads()} threads"
            )


def _dense(size, memory, op):
    with WatchedNode(size.workers, memory) as node, node.watching():
        dense_job(node.cluster, distinct_model(size.model_bytes), size.partial_bytes, size.items, op, seconds=0.1)
        return f"peak {format_size(node.peak_bytes)}, {node.cluster.last_report.wall_s:.1f} s"


def main():
    cases = {case.__name__: case for case in (peak, tight, driver, items, refusal, jobs)}
    listing = "\n".join(f"{name:8} {case.__doc__}" for name, case in cases.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=listing, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="by default, all")
    parser.add_argument("--toy", action="store_true", help="a size that only checks the answers")
    args = parser.parse_args()
    names = args.cases or cases
    if unknown := set(names) - set(cases):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    for name in names:
        print(f"# {cases[name].__doc__}")
        cases[name](TOY if args.toy else Size())


if __name__ == "__main__":
    main()
