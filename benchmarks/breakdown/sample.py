"""Prints what this machine's cores, link and disk have done, four times a second, until it is stopped."""

from __future__ import annotations

import argparse
import contextlib
import itertools
import time

import psutil

COLUMNS = ("time", "cores", "idle", "stolen", "node", "workers", "sent", "received", "disk")
"""Unix time, and then totals: seconds of all cores, bytes, and seconds for which the busiest disk was at work."""
PERIOD_S, SAMPLES_A_SEARCH = 0.25, 8


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.breakdown.sample", description=__doc__)
    parser.add_argument("interface", help="the one that the node's traffic uses")
    parser.add_argument("node", type=int, nargs="?", help="the process of this machine's node, if it has one")
    args = parser.parse_args()
    node = psutil.Process(args.node) if args.node else None
    used_s: dict[int, float] = {}
    processes: list[psutil.Process] = []
    for count in itertools.count():
        if node and count % SAMPLES_A_SEARCH == 0:
            processes = [node, *node.children(recursive=True)]
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                used_s[process.pid] = sum(process.cpu_times()[:2])
        cores, link = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[args.interface]
        node_s = used_s.get(args.node, 0)
        seconds = time.time(), sum(cores), cores.idle + cores.iowait, cores.steal, node_s, sum(used_s.values()) - node_s
        disk_s = max((disk.busy_time for disk in psutil.disk_io_counters(perdisk=True).values()), default=0) / 1000
        print(*(f"{each:.2f}" for each in seconds), link.bytes_sent, link.bytes_recv, disk_s, flush=True)
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
