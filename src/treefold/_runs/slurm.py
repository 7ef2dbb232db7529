"""A run that Slurm starts and requeues."""

import contextlib
import os
import re
import shlex
import sys
from collections.abc import Mapping, Sequence

import msgspec

from treefold._launch.slurm_queue import job_number, refuse_options, slurm_output
from treefold._runs.record import Record, who
from treefold._system.environment import state_folder

_JOB = "slurm-job"
_REFUSED = r"-[aJMW]|--(array|job-name|clusters?|no-requeue|signal|wait|wrap|test-only)(=|$)"


class _Job(msgspec.Struct):
    number: str
    uid: int
    cluster: str


def enqueue(record: Record, options: Sequence[str], pinned: Mapping[str, str]) -> str:
    """The `pinned` variables are in the job's command too, since the user's `--export` may leave them out."""
    refuse_options(options, _REFUSED, "treefold names, warns and requeues the run's one job")
    (logs := state_folder() / "slurm").mkdir(0o700, parents=True, exist_ok=True)
    program = [sys.executable, "-Pm", "treefold._runs.batch_job", record.place, record.id, record.digest]
    pins = "".join(f'[ "${name}" ] || export {name}={shlex.quote(value)}; ' for name, value in pinned.items())
    command = ["sbatch", "--parsable", f"--job-name={record.id}", f"--wrap={pins}exec {shlex.join(program)}"]
    command += ["--requeue", "--signal=B:USR1@120", "--no-kill", "--export=ALL", "--open-mode=append"]
    command += [f"--output={logs}/{record.id}.log", *options]
    cluster = _setting(slurm_output(["scontrol", "show", "config"]), "ClusterName")
    job = job_number(slurm_output(command, {**os.environ, **pinned}))
    record.store.put(_JOB, msgspec.json.encode(_Job(job, os.getuid(), cluster)))
    return job


def cancel_its_job(record: Record, *, only_pending: bool) -> None:
    """If this fails, the job will find that its run has ended."""
    with contextlib.suppress(OSError):
        if numbers := _its_jobs(record):
            slurm_output(["scancel", "--quiet", *["--state=PENDING"] * only_pending, *numbers])


def has_forgotten(record: Record) -> bool:
    with contextlib.suppress(OSError):
        return _its_jobs(record) == []
    return False


def _its_jobs(record: Record) -> list[str] | None:
    """None unless Slurm's commands here would show them."""
    if record.store.stat(_JOB):
        job = msgspec.json.decode(record.store.get(_JOB), type=_Job)
        settings = slurm_output(["scontrol", "show", "config"])
        is_hidden = "jobs" in _setting(settings, "PrivateData") and os.getuid() != job.uid
        if is_hidden or _setting(settings, "ClusterName") != job.cluster:
            return None
    elif record.store.stat("queued-from") and record.submission.owner == who():  # An earlier release's.
        job = _Job("", os.getuid(), "")
    else:
        return None
    lines = slurm_output(["squeue", "--all", "--noheader", "--format=%i %j", f"--user={job.uid}"]).splitlines()
    jobs = (line.partition(" ") for line in lines)
    return [number for number, _, name in jobs if number == job.number or name == record.id]


def _setting(settings: str, name: str) -> str:
    return "".join(re.findall(rf"^{name} += (.*)$", settings, re.MULTILINE))
