"""One node on each machine of the Slurm allocation that this process is in.

Each node is a job step of its own, so that nothing Slurm does about a lost machine touches the other nodes.
"""

import os
import re

from treefold._launch.group import Launch, tool_output
from treefold._launch.supervised import node_command

_SRUN = (
    "srun",
    "--job-name=treefold",
    "--nodes=1",
    "--ntasks=1",
    "--overlap",  # the script, or a shell that srun started, may be a step on the same cores
    "--cpu-bind=none",
    "--mpi=none",
    "--export=ALL",
    "--input=all",
)

# srun takes these as options. They would shrink a node to one task's share, or redirect its input and output.
_UNWANTED_VARIABLES = (
    "SLURM_CPUS_PER_TASK",
    "SLURM_DISTRIBUTION",
    "SLURM_EXACT",
    "SLURM_HOSTFILE",
    "SLURM_NTASKS_PER_NODE",
    "SLURM_STDERRMODE",
    "SLURM_STDOUTMODE",
    "SLURM_TRES_PER_TASK",
    "SLURM_UNBUFFEREDIO",  # a terminal, which would echo the key
    "SRUN_CPUS_PER_TASK",
)


def in_allocation() -> bool:
    return "SLURM_JOB_NODELIST" in os.environ


def own_rack() -> str:
    """The switches above this machine, from the top one down, as slurmd tells each task. "" if it knows of none."""
    names, kinds = (os.environ.get(f"SLURM_TOPOLOGY_ADDR{suffix}", "").split(".") for suffix in ("", "_PATTERN"))
    return ".".join(names[: len(kinds) - 1])


def slurm_launches(python: str, workers: int | None, memory_bytes: int | None) -> list[Launch]:
    """Each node reads its own share of the allocation, so machines may differ in size."""
    srun = ["env", *(f"--unset={name}" for name in _UNWANTED_VARIABLES), *_SRUN]
    machines = tool_output(["scontrol", "--all", "--oneliner", "show", "nodes", os.environ["SLURM_JOB_NODELIST"]])
    # NodeName need not be a host name. NodeAddr is where Slurm itself reaches the machine.
    return [
        Launch(name, [*srun, f"--nodelist={name}", *node_command(python, host, workers, memory_bytes)])
        for name, host in re.findall(r"^NodeName=(\S+).* NodeAddr=(\S+)", machines, re.MULTILINE)
    ]
