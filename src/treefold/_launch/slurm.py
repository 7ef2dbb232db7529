"""One node on each machine of the Slurm allocation that this process is in, all as one job step."""

import dataclasses
import os
import re
from collections.abc import Callable, Sequence

from treefold._launch.host_ranges import expand_hosts
from treefold._launch.launch import Launch
from treefold._launch.slurm_job import Machine, read_job
from treefold._launch.supervised import NodeOptions, shielded, under_env
from treefold._launch.tools import tool_output

_SRUN = (
    "srun",
    "--job-name=treefold",
    # These three let the other nodes go on when one ends or its machine is lost.
    "--no-kill",
    "--kill-on-bad-exit=0",
    "--wait=0",
    "--overlap",  # the script, or a shell that srun started, may be a step on the same cores
    "--cpu-bind=none",
    "--mem=0",  # all that the job has on each machine
    "--mpi=none",
    "--export=ALL",
    "--input=all",
    "--label",
)

# srun takes these as options. They would shrink a node to one task's share, or redirect its input and output.
_UNWANTED_VARIABLES = re.compile(
    r"(SLURM|SRUN)_((?!JOB_).*_PER_.*|NTASKS|NPROCS|GPUS|GRES|(GPU|TRES|MEM)_BIND.*|HINT|DISTRIBUTION|EXACT|EXCLUSIVE|HOSTFILE"
    r"|STD(OUT|ERR)MODE|OUTPUT|ERROR"
    r"|UNBUFFEREDIO)"  # a terminal, which would echo the key
)
_STEPS_OPTIONS = (
    *("LABELIO", "MPI_TYPE", "JOB_NAME", "DISTRIBUTION", "MEM_PER_NODE", "GPUS", "GRES"),
    *("NNODES", "JOB_NUM_NODES", "NTASKS", "NPROCS", "NTASKS_PER_NODE", "TASKS_PER_NODE"),
    *("CPU_BIND", "CPU_BIND_TYPE", "CPU_BIND_LIST", "CPU_BIND_VERBOSE"),
)
"""srun hands these of our options to its tasks, as variables."""
# A site may end the whole step when one worker is killed for memory. An srun before 24.11 would refuse the option.
_SPARE_THE_STEP = "SLURM_OOM_KILL_STEP=0"
_TASKS_ENDED = re.compile(r"srun: error: (\S+): tasks? [\d,-]+: (.+)")
_MACHINES_LOST = re.compile(r"srun: error: Node failure on (\S+)")
_LAUNCH_FAILED = re.compile(r"Task launch for \S+ failed on node (\S+):")


@dataclasses.dataclass(frozen=True)
class _Step(Launch):
    task: Sequence[str] = ()
    """The node's command."""
    devices: str = ""
    """The option that asks for GPUs, if the job has any."""

    def split(self, line: str) -> tuple[str, str]:
        task = re.fullmatch(r" *(\d+): ?(.*)", line)
        return (task[1], task[2]) if task else ("", line)

    def ended_nodes(self, line: str) -> dict[str, str]:
        if ended := _TASKS_ENDED.fullmatch(line):
            return dict.fromkeys(expand_hosts(ended[1]), ended[2])
        lost = _MACHINES_LOST.fullmatch(line)
        return dict.fromkeys(expand_hosts(lost[1]), "Slurm has lost the machine") if lost else {}

    def retry(self, output: str, status: int) -> list[Launch]:
        if "Invalid generic resource" in output and self.devices.startswith("--gres=gpu"):
            # Slurm 22.05 refuses a number for each machine if machines outside the step have fewer.
            return [_step({name: each}, self.task, f"--gpus={each.gpus}") for name, each in self.machines.items()]
        # One machine that cannot start its task aborts the whole step, whatever its options.
        failed = _LAUNCH_FAILED.findall(output)
        rest = {name: machine for name, machine in self.machines.items() if name not in failed}
        return [_step(rest, self.task, self.devices)] if 0 < len(rest) < len(self.machines) else []


def in_allocation() -> bool:
    return "SLURM_JOB_NODELIST" in os.environ and "SLURM_JOB_ID" in os.environ


def slurm_launches(node: NodeOptions, say: Callable[[str], None]) -> list[Launch]:
    """A step can ask for all of each machine's cores and memory, but for GPUs it must give one number.

    So machines that differ in that number get separate steps.
    """
    if sums := sums_resident_sizes():
        say(
            "this site's Slurm counts a job's inputs once for each worker, though a machine holds one copy. Nodes "
            "count alike so as not to be killed, and may run fewer items at once. Ask for more memory, or ask the "
            "site to add UsePss to JobAcctGatherParams"
        )
    by_gpus: dict[int, dict[str, Machine]] = {}
    for name, machine in read_job(os.environ["SLURM_JOB_ID"]).items():
        by_gpus.setdefault(machine.gpus, {})[name] = machine._replace(sums_resident_sizes=sums)
    none = "--gres=none" if any(by_gpus) else ""
    task = shielded(under_env(_jobs_own_options(), node.command(None)), "$SLURMD_NODENAME")
    return [_step(machines, task, f"--gres=gpu:{gpus}" if gpus else none) for gpus, machines in by_gpus.items()]


def sums_resident_sizes() -> bool:
    settings = dict(re.findall(r"^(\w+) += (.*)$", tool_output(["scontrol", "show", "config"]).lower(), re.MULTILINE))
    parameters = settings.get("jobacctgatherparams", "")
    kills = "linux" in settings.get("jobacctgathertype", "") and "overmemorykill" in parameters
    return kills and "usepss" not in parameters and "noshare" not in parameters


def _jobs_own_options() -> list[str]:
    """For `env`. An srun that `fn` starts must find the options that the script's would, and not those of our step."""
    names = {*(f"SLURM_{each}" for each in _STEPS_OPTIONS), *filter(_UNWANTED_VARIABLES.fullmatch, os.environ)}
    unset = [f"--unset={name}" for name in sorted(names - os.environ.keys())]
    return unset + [f"{name}={os.environ[name]}" for name in sorted(names & os.environ.keys())]


def _step(machines: dict[str, Machine], task: Sequence[str], devices: str) -> Launch:
    unset = [f"--unset={name}" for name in os.environ if _UNWANTED_VARIABLES.fullmatch(name)]
    count = len(machines)
    where = [f"--nodes={count}", f"--ntasks={count}", "--ntasks-per-node=1", f"--nodelist={','.join(machines)}"]
    command = ["env", *unset, _SPARE_THE_STEP, *_SRUN, *where, *devices.split(), *task]
    return _Step("srun", command, machines, task=task, devices=devices)
