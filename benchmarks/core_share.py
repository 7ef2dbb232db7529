"""The share of this machine's cores that is left to a treefold node and its workers, used or not.

A virtual machine loses some to its host, its tunnels and its agents. Run this on every machine during a job's map, and
divide the ideal math time by the mean.
"""

import argparse
import time

import psutil


def seconds_left_to(node: psutil.Process) -> float:
    """The node's own work is not taken off, so it still counts as overhead."""
    return psutil.cpu_times().idle + sum(sum(each.cpu_times()[:4]) for each in [node, *node.children(recursive=True)])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.core_share", description=__doc__)
    parser.add_argument("pid", type=int, help="the node's")
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    node = psutil.Process(options.pid)
    began, before = time.monotonic(), seconds_left_to(node)
    time.sleep(options.seconds)
    print(f"{(seconds_left_to(node) - before) / (time.monotonic() - began) / psutil.cpu_count():.3f}")
