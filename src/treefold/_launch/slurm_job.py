"""What a Slurm job has on each of its machines, from the job's own record.

Its variables cannot say: they count the threads that `--hint=nomultithread` leaves idle, and not `--mem-per-gpu`.
"""

import contextlib
import functools
import os
import re
import subprocess
from typing import NamedTuple

from treefold._engine.core.timings import STOP_S
from treefold._launch.host_ranges import expand_hosts, expand_numbers
from treefold._launch.tools import tool_output

_MIB = 2**20


class Share(NamedTuple):
    """0 is no limit."""

    cores: int
    memory_bytes: int


class Machine(NamedTuple):
    host: str
    share: Share
    gpus: int
    sums_resident_sizes: bool = False
    """Whether Slurm kills a step by that sum, in which a page counts once for each process that maps it."""


def own_machine() -> str:
    """Slurm's name for this machine, if Slurm started this process."""
    return os.environ.get("SLURMD_NODENAME", "")


def own_rack() -> str:
    """The switches above this machine, from the top one down, as slurmd tells each task. "" if it knows of none."""
    names, kinds = (os.environ.get(f"SLURM_TOPOLOGY_ADDR{suffix}", "").split(".") for suffix in ("", "_PATTERN"))
    return ".".join(names[: len(kinds) - 1])


def own_share() -> Share:
    """Slurm confines a job only where the site has set that up, but it always says what it gave.

    A step may have less than its job, so the variables count too.
    """
    cores = _variable("CPUS_ON_NODE")
    step = Share(cores, (_variable("MEM_PER_NODE") or _variable("MEM_PER_CPU") * cores) * _MIB)
    job = _recorded_share(os.environ.get("SLURM_JOB_ID", ""), own_machine())
    return Share(*(min(filter(None, limits), default=0) for limits in zip(step, job, strict=True)))


def read_job(job: str, timeout_s: float | None = None) -> dict[str, Machine]:
    """Each machine that the job still has, by Slurm's name for it."""
    text = tool_output(["scontrol", "--all", "--details", "show", "job", job], timeout_s)
    # The number of an array's last task is also the array's, and then all its tasks are shown.
    record = next((each for each in re.split(r"(?m)^(?=JobId=)", text) if each.startswith(f"JobId={job} ")), "")
    lines = re.findall(r"^ +Nodes=(\S+) CPU_IDs=(\S+) Mem=(\d+)(.*)", record, re.MULTILINE)
    if not lines:
        raise OSError(f"Slurm's job {job} has no machines: it has ended, or has yet to start")
    asked = re.search(r" ReqB:S:C:T=\S+:(\d+)$", record, re.MULTILINE)
    hardware = _read_machines(",".join(names for names, *_ in lines), timeout_s)
    machines = {}
    for names, cpus, memory_mib, others in lines:
        gpus = sum(map(int, re.findall(r"[=,]gpu(?::[^:(,]+)?:(\d+)\(", others)))
        for name in expand_hosts(names):
            address, threads = hardware.get(name, (name, 1))
            used_threads = min(threads, int(asked[1])) if asked else threads
            cores = max(1, len(expand_numbers(cpus)) * used_threads // threads)
            machines[name] = Machine(address, Share(cores, int(memory_mib) * _MIB), gpus)
    return machines


def _read_machines(names: str, timeout_s: float | None) -> dict[str, tuple[str, int]]:
    """Where Slurm itself reaches each, since its name need not be a host's, and the threads in each of its cores."""
    text = tool_output(["scontrol", "--all", "--oneliner", "show", "nodes", names], timeout_s)
    found = re.findall(r"^NodeName=(\S+).* NodeAddr=(\S+).* ThreadsPerCore=(\d+)", text, re.MULTILINE)
    return {name: (address, int(threads)) for name, address, threads in found}


@functools.cache
def _recorded_share(job: str, machine: str) -> Share:
    # A container may have the variables and no scontrol.
    with contextlib.suppress(OSError, KeyError, subprocess.TimeoutExpired):
        if job and machine:
            return read_job(job, STOP_S)[machine].share
    return Share(0, 0)


def _variable(name: str) -> int:
    value = os.environ.get(f"SLURM_{name}", "")
    return int(value) if value.isdecimal() else 0
