"""How a launcher and its nodes talk, whether they are joined by a pipe, by ssh or by srun.

The node asks for the key, and only then does the launcher write it, since a login script may echo or run its input.
It goes to the node's standard input, so that it is in no command line, and the launcher holds that input open.
The node prints its address, and stops when its input ends. The kernel ends it however the launcher dies.
"""

import json
import os
import re
import shlex
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from treefold._launch.slurm_job import Machine, Share, own_machine
from treefold._system.platform import NO_GUARD

# A node does no linear algebra, and the pools that numpy would start for it cost start-up time and threads.
SINGLE_THREADED = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}
LOOPBACK = "127.0.0.1"

ASKING = "treefold node is waiting for its key"
_ANNOUNCEMENT = "treefold node listening on "
_ENDING = "treefold node ended with "
_MPI_RANK_VARIABLES = re.compile(
    r"(PMIX?|HYDI|PALS|OMPI_COMM_WORLD)_.*|MPI_LOCAL(NRANKS|RANKID)|OMPI_MCA_(ess|orte|pmix)(_.*)?|SLURM_STEP_?ID"
)


class NodeOptions(NamedTuple):
    """What the user asked of every node."""

    python: str
    workers: int | None = None
    memory_bytes: int | None = None
    ports: str = "0"
    """By default any free one, so that two clusters on one machine don't collide."""

    def command(self, host: str | None, slots: int | None = None) -> list[str]:
        """Starts a node that others reach at `host`. With None, the node hears its host with the key."""
        # -P: a file such as random.py in the working directory must not shadow a module that the node needs.
        command = [self.python, "-P", "-m", "treefold", "node", "--supervised"]
        # Not on `host` itself, which on that machine often resolves to loopback.
        command += ["--listen", f"{LOOPBACK if host == LOOPBACK else ''}:{self.ports}"]
        if host is not None:
            command += ["--advertise", host]
        if workers := self.workers or slots:
            command += ["--workers", str(workers)]
        if self.memory_bytes is not None:
            command += ["--memory", str(self.memory_bytes)]
        if os.environ.get(NO_GUARD) == "1":  # ssh passes no variables on.
            command += ["--no-guard"]
        return command


def under_env(settings: Iterable[str], command: Sequence[str]) -> list[str]:
    """`env` would take a program's path that has a `=` for one more variable."""
    return ["env", *settings, *["nice", "-n0"] * ("=" in command[0]), *command]


def shielded(command: Sequence[str], machine: str = "") -> list[str]:
    """Runs a node under a shell that tells of its end, and itself ends well. `machine` is expanded by that shell.

    Grid Engine kills a whole job if a signal ends one task. Slurm 26.05 tells srun of a task's end only when the
    machines below it in the step's tree have finished. Both send a signal to all of a task's processes.
    """
    return ["sh", "-c", f'trap : HUP INT TERM USR1 USR2; {shlex.join(command)} 2>&1; echo "{_ENDING}$? {machine}"']


def encode_orders(key: str, machines: Mapping[str, Machine]) -> bytes:
    return json.dumps([key, machines]).encode() + b"\n"


def without_key(text: str, key: str) -> str:
    for form in (json.dumps(key)[1:-1], key):
        text = text.replace(form, "[key]")
    return text


def read_orders(descriptor: int) -> tuple[str, Machine | None]:
    """The key, and what a node must be told if one command starts the nodes of many machines."""
    print(ASKING, flush=True)
    line = b""
    while not line.endswith(b"\n"):
        if not (more := os.read(descriptor, 1 << 16)):
            raise ValueError("standard input ended before the launcher sent the key")
        line += more
    key, machines = json.loads(line)
    if not machines:
        return key, None
    host, share, *rest = machines[own_machine()]
    return key, Machine(host, Share(*share), *rest)


def forget_mpi_rank() -> None:
    """With these variables, every worker that loads MPI would claim the rank of whatever mpirun or srun started."""
    for name in [*filter(_MPI_RANK_VARIABLES.fullmatch, os.environ)]:
        del os.environ[name]


def announce(address: str, machine: str = "") -> None:
    print(f"{_ANNOUNCEMENT}{address} {machine}".rstrip(), flush=True)


def announcement(line: str) -> tuple[str, str | None] | None:
    """A node's address, and its machine if its command starts many."""
    # Not anchored at the start: a login script may have printed something with no line end.
    match = re.search(_ANNOUNCEMENT + r"(\S+:\d+)(?: (\S+))?$", line)
    return (match[1], match[2]) if match else None


def ending(line: str) -> tuple[int, str | None] | None:
    """A shielded node's exit status, and its machine as in `announcement`."""
    match = re.search(_ENDING + r"(\d+)(?: (\S+))?$", line)
    return (int(match[1]), match[2]) if match else None
