"""A run that Slurm starts and requeues."""

import contextlib
import os
import shlex
import socket
import sys
from collections.abc import Mapping, Sequence

from treefold._launch.slurm_queue import job_number, refuse_options, slurm_output
from treefold._runs.record import Record, stopped
from treefold._system.environment import state_folder

_QUEUED_FROM = "queued-from"
"""The submitter's host. On another, Slurm's commands may be those of another cluster."""
_REFUSED = r"-[aJMW]|--(array|job-name|clusters?|no-requeue|signal|wait|wrap|test-only)(=|$)"


def enqueue(record: Record, options: Sequence[str], variables: Mapping[str, str]) -> str:
    refuse_options(options, _REFUSED, "treefold names, warns and requeues the run's one job")
    (logs := state_folder() / "slurm").mkdir(0o700, parents=True, exist_ok=True)
    program = [sys.executable, "-Pm", "treefold._runs.batch_job", record.place, record.id, record.digest]
    command = ["sbatch", "--parsable", f"--job-name={record.id}", f"--wrap=exec {shlex.join(program)}", "--requeue"]
    command += ["--signal=B:USR1@120", "--no-kill", "--export=ALL", "--open-mode=append"]
    job = job_number(slurm_output([*command, f"--output={logs}/{record.id}.log", *options], variables))
    record.store.put(_QUEUED_FROM, socket.gethostname().encode())
    return job


def leave_the_queue(record: Record) -> None:
    """If this fails, the job will find that its run has ended."""
    with contextlib.suppress(OSError):
        if _is_queued_from_here(record):
            slurm_output(["scancel", "--quiet", "--state=PENDING", *_its_job(record)])


def end_if_forgotten(record: Record) -> None:
    with contextlib.suppress(OSError):
        if _is_queued_from_here(record):
            jobs = slurm_output(["squeue", "--all", "--noheader", "--format=%i", *_its_job(record)])
            if not jobs.strip():
                record.end(stopped("Slurm has ended its job, and has not requeued it"))


def _is_queued_from_here(record: Record) -> bool:
    return record.store.get(_QUEUED_FROM) == socket.gethostname().encode()


def _its_job(record: Record) -> list[str]:
    return [f"--name={record.id}", f"--user={os.getuid()}"]
