"""The program of a run's Slurm job. Slurm starts it only when the last has ended or is lost, so it drives at once.

Slurm does not requeue a job that exits or times out, so no failure that may pass ends this one.
"""

import contextlib
import math
import os
import signal
import socket
import sys
import time

from treefold._driver.batch import SAVE_S
from treefold._driver.cluster import Cluster
from treefold._engine.wire.pool import in_background
from treefold._errors import AuthenticationFailed, EnvironmentMismatch
from treefold._launch.commands import say
from treefold._launch.slurm_queue import slurm_output
from treefold._runs.driving import Driving
from treefold._runs.herald import Herald
from treefold._runs.record import Record
from treefold._system.signals import BATCH_WARNINGS

_PAUSE_S, _POLL_S, _MOST_REQUEUES = 3.0, 0.1, 40
_MOST_IDLE_S = 600.0
"""It holds its machines for so long while its store or its cluster fails, and then goes back into the queue."""


class BatchJob:
    def __init__(self, place: str, run: str, digest: str) -> None:
        self._run, self._signals = (place, run, digest), set[int]()
        self._first_found: int | None = None

    def work(self) -> None:
        for number in BATCH_WARNINGS:
            signal.signal(number, lambda number, _: self._signals.add(number))
        in_background(self._requeue_before_the_limit)
        while self._drive_patiently() and not self._requeue() and not self._signals:
            pass  # Where Slurm requeues nothing, the next attempt runs here.

    def _drive_patiently(self) -> bool:
        deadline = math.inf
        while not self._signals:
            try:
                return self._drive()
            except OSError as error:
                say(f"the run waits: {error}")
                if time.monotonic() > (deadline := min(deadline, time.monotonic() + _MOST_IDLE_S)):
                    return not isinstance(error, FileNotFoundError)  # Its owner has removed it.
                time.sleep(_PAUSE_S)
        return True

    def _drive(self) -> bool:
        """Whether the run needs a further job."""
        record, herald = Record(*self._run), None
        with contextlib.ExitStack() as stack:
            if (address := os.environ.get("TREEFOLD_CLUSTER")) and record.row().exit_status is None:
                with contextlib.suppress(AuthenticationFailed, EnvironmentMismatch):  # The script will say so.
                    herald = Herald(stack.enter_context(Cluster(address)))
            latest = record.latest()
            self._first_found = latest.number if self._first_found is None else self._first_found
            if latest.number > self._first_found and record.row().host != socket.gethostname():
                return False  # Slurm has given this machine up, and started the job elsewhere.
            launcher = [] if address else [sys.executable, "-Pm", "treefold", "run"]
            return Driving(record, herald, {}, launcher, self._signals).go_on_from(latest)

    def _requeue_before_the_limit(self) -> None:
        """The script may outlive its warning, or the store may hold up the attempt's end."""
        while not self._signals:
            time.sleep(_POLL_S)
        time.sleep(SAVE_S[signal.SIGUSR1] + 1)
        self._requeue()

    def _requeue(self) -> bool:
        """Whether this job is over. SIGTERM comes when Slurm has decided for itself, as on preemption or scancel."""
        for _ in range(_MOST_REQUEUES):
            try:
                if self._signals <= {*BATCH_WARNINGS}:
                    slurm_output(["scontrol", "requeue", os.environ["SLURM_JOB_ID"]])
                return True
            except OSError as error:
                say(f"the job is not requeued yet: {error}")
                time.sleep(_PAUSE_S)
        return False


if __name__ == "__main__":
    BatchJob(*sys.argv[1:]).work()
