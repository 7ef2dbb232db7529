"""What a node's daemon takes of a core in the map of `scale_driver`, and what a call of empty items costs it."""

import argparse

import psutil

import treefold

from .figures import positive
from .scale_driver import add_options, show, start_workers, survey, tiny_calls


def cpu_s(processes):
    return sum(sum(each.cpu_times()[:2]) for each in processes)


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.node_cost", description=__doc__)
    parser.add_argument("--workers", type=positive, default=32, help="they sleep, so they need no cores (32)")
    parser.add_argument("--memory", default="128GB", help="with less, the node measures its workers more often (128GB)")
    add_options(parser)
    parser.set_defaults(item_s=0.3, hot=1, runs=1)
    options = parser.parse_args()
    with treefold.Cluster.local(1, options.workers, options.memory) as cluster:
        places = start_workers(cluster, options.workers)
        ((_, zygote),) = places
        daemon = psutil.Process(zygote).parent()
        for run in range(options.runs):
            before_s, figures = cpu_s([daemon]), survey(cluster, places, options.workers, options, run)
            wall_s = figures["wall_s"]
            show("survey", items_a_second=figures["items"] / wall_s, daemon_cores=(cpu_s([daemon]) - before_s) / wall_s)
        before_s, figures = cpu_s([daemon]), tiny_calls(cluster, 2 * options.workers, options.repeats)
        show("tiny", **figures, daemon_cpu_ms=1e3 * (cpu_s([daemon]) - before_s) / (options.repeats + 1))


if __name__ == "__main__":
    main()
