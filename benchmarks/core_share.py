"""The share of this machine's cores that plain processes get, with no treefold job running.

A virtual machine loses some to its host and its own agents. Run this on every machine at once, and give the mean to
`python -m benchmarks.target_job --core-share`.
"""

import argparse
import multiprocessing
import os
import statistics
import time


def share(seconds: float) -> float:
    began, used = time.monotonic(), time.process_time()
    while time.monotonic() < began + seconds:
        sum(range(1000))
    return (time.process_time() - used) / seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.core_share", description=__doc__)
    parser.add_argument("--seconds", type=float, default=20)
    cores = len(os.sched_getaffinity(0))
    with multiprocessing.Pool(cores) as pool:
        print(f"{statistics.mean(pool.map(share, [parser.parse_args().seconds] * cores, 1)):.3f}")
