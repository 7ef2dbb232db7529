"""Slurm jobs that each run one node. All have one name, by which a restarted head finds them again."""

import contextlib
import os
import re
import shlex
import subprocess
from collections.abc import Mapping, Sequence
from math import inf
from pathlib import Path

from treefold._engine.core.adapting import BatchId, BatchJob
from treefold._launch.tools import tool_output
from treefold._system.environment import state_folder

# Those of a job that this process is in would pass for the node's, and the others would hide jobs or ask questions.
_UNWANTED_VARIABLES = re.compile(r"SLURM_(?!CONF|CLUSTERS$|JWT$)|SLURMD_|SQUEUE_|SCANCEL_|SBATCH_(WAIT|ARRAY_INX)$")
_REFUSED_OPTIONS = r"-[aJMNW]|--(array|job-name|clusters?|nodes|wait|wrap|test-only)(=|$)"
_LAST_WORDS_LINES = 10
_COMMAND_S = 120


class SlurmQueue:
    def __init__(self, name: str, options: Sequence[str], node: Sequence[str]) -> None:
        """`options` are the user's, for sbatch. It raises if Slurm would refuse them."""
        refuse_options(options, _REFUSED_OPTIONS, "treefold names and submits one job for each node")
        self._own = [f"--name={name}", f"--user={os.getuid()}"]
        self._environment = dict(os.environ)
        self._folder = state_folder()
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        # After --wrap, sbatch refuses a stray word among the options, and does not take it for a script.
        self._sbatch = ["sbatch", "--parsable", f"--job-name={name}", "--nodes=1", f"--wrap=exec {shlex.join(node)}"]
        self._sbatch += ["--no-requeue", f"--chdir={self._folder}", "--output=node-%j.log", *options]
        self._run("sbatch", "--test-only", *self._sbatch[1:])

    def submit(self) -> BatchId:
        return job_number(self._run(*self._sbatch))

    def jobs(self, now: float) -> dict[BatchId, BatchJob]:
        lines = self._run("squeue", "--all", "--noheader", "--format=%i %T %l %M %r", *self._own).splitlines()
        return {
            job: _batch_job(state, limit, used, " ".join(reason), now)
            for job, state, limit, used, *reason in map(str.split, lines)
            if state != "COMPLETING"
        }

    def cancel(self, *jobs: BatchId, only_pending: bool) -> None:
        """With no `jobs`, all of them."""
        self._run("scancel", "--quiet", *self._own, *["--state=PENDING"] * only_pending, *jobs)

    def last_words(self, job: BatchId) -> list[str]:
        try:
            return self._log(job).read_text(errors="replace").splitlines()[-_LAST_WORDS_LINES:]
        except OSError:
            return [f"It has written no {self._log(job)}. Was it cancelled, or does its machine lack that folder?"]

    def drop_log(self, job: BatchId) -> None:
        with contextlib.suppress(OSError):
            self._log(job).unlink()

    def _log(self, job: BatchId) -> Path:
        return self._folder / f"node-{job}.log"

    def _run(self, *command: str) -> str:
        return slurm_output(command, self._environment)


def refuse_options(options: Sequence[str], pattern: str, why: str) -> None:
    if refused := next(filter(re.compile(pattern).match, options), None):
        raise ValueError(f"--sbatch cannot have {refused}: {why}")


def slurm_output(command: Sequence[str], variables: Mapping[str, str] = os.environ) -> str:
    environment = {key: value for key, value in variables.items() if not _UNWANTED_VARIABLES.match(key)}
    try:
        return tool_output(command, _COMMAND_S, environment)
    except subprocess.TimeoutExpired:
        raise TimeoutError(f"{command[0]} gave no answer in {_COMMAND_S} s") from None


def job_number(printed: str) -> BatchId:
    if not (numbers := re.findall(r"^(\d+)(?:;.*)?$", printed, re.MULTILINE)):  # A site may add a banner.
        raise OSError(f"sbatch printed no job's number: {printed!r}")
    return str(numbers[-1])


def _batch_job(state: str, limit: str, used: str, reason: str, now: float) -> BatchJob:
    if state not in ("RUNNING", "SUSPENDED", "STOPPED"):
        return BatchJob(is_held="held" in reason.lower())
    limit_s = _seconds(limit) or inf
    return BatchJob(True, limit_s, now + limit_s - _seconds(used), is_held=state != "RUNNING")


def _seconds(text: str) -> int:
    """squeue writes [[days-]hours:]minutes:seconds. A word, such as UNLIMITED, gives 0."""
    parts = reversed(re.findall(r"\d+", text))
    return sum(int(part) * unit for part, unit in zip(parts, (1, 60, 3600, 86400), strict=False))
