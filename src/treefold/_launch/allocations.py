"""The hosts of a PBS, LSF or Grid Engine job, from the variables that each sets, and its own way to reach them."""

import os
import socket
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from treefold._launch.hostfile import Host


class Allocation(NamedTuple):
    scheduler: str
    hosts: dict[Host, int]
    launcher: str


def find_allocation() -> Allocation | None:
    if path := os.environ.get("PBS_NODEFILE"):
        # A line stands for an MPI rank. PBS Pro has one for a whole chunk by default, whose cores $NCPUS then gives.
        ranks = _sum(((name, "1") for name in Path(path).read_text().split()), path)
        cores = os.environ.get("NCPUS", "")
        slots = {host: max(count, int(cores) if cores.isdecimal() else 1) for host, count in ranks.items()}
        return Allocation("PBS", slots, "ssh")  # Its own pbs_tmrsh has no standard input, which nodes need.
    if words := os.environ.get("LSB_MCPU_HOSTS", "").split():
        pairs = (words[at : at + 2] for at in range(0, len(words), 2))
        return Allocation("LSF", _sum(pairs, "$LSB_MCPU_HOSTS"), "blaunch")
    if path := os.environ.get("PE_HOSTFILE"):
        # A host has a line for each of its queues: its name, slots, the queue and a binding.
        rows = (line.split()[:2] for line in Path(path).read_text().splitlines() if line.strip())
        return Allocation("Grid Engine", _sum(rows, path), "qrsh")
    if "SGE_JOB_SPOOL_DIR" in os.environ and (cores := os.environ.get("NSLOTS", "")):  # a job without -pe
        return Allocation("Grid Engine", _sum([(socket.gethostname(), cores)], "$NSLOTS"), "qrsh")
    return None


def _sum(rows: Iterable[Iterable[str]], source: str) -> dict[Host, int]:
    slots: Counter[Host] = Counter()
    for row in map(list, rows):
        if len(row) != 2 or not row[1].isdecimal():
            raise ValueError(f"{source} gives {' '.join(row)!r} in place of a host and its slots")
        slots[Host(row[0])] += int(row[1])
    if not slots:
        raise ValueError(f"{source} names no host")
    return slots
