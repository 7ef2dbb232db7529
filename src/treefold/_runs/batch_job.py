"""The program of a run's Slurm job. Slurm starts it only when the last has ended or is lost, so it drives at once."""

import contextlib
import os
import sys

from treefold._driver.cluster import Cluster
from treefold._errors import JobError
from treefold._launch.slurm_queue import slurm_output
from treefold._runs.driving import Driving
from treefold._runs.herald import Herald
from treefold._runs.record import Record
from treefold._system.signals import BATCH_WARNINGS, outlive_batch_warnings


def main(place: str, run: str, digest: str) -> None:
    outlive_batch_warnings()
    record, herald = Record(place, run, digest), None
    with contextlib.ExitStack() as stack:
        if address := os.environ.get("TREEFOLD_CLUSTER"):
            with contextlib.suppress(JobError):  # The script will say so, in the run's log.
                herald = Herald(stack.enter_context(Cluster(address)))
        driving = Driving(record, herald, {}, [] if address else [sys.executable, "-Pm", "treefold", "run"])
        driving.go_on_from(record.latest())
    # SIGTERM comes when Slurm has decided for itself, as on preemption or scancel.
    if driving.signals and driving.signals <= {*BATCH_WARNINGS} and record.row().exit_status is None:
        slurm_output(["scontrol", "requeue", os.environ["SLURM_JOB_ID"]])


if __name__ == "__main__":
    main(*sys.argv[1:])
