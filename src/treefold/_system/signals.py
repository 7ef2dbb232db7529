"""How treefold's own processes take signals."""

import os
import signal

BATCH_WARNINGS = (signal.SIGUSR1, signal.SIGUSR2)
"""By these a batch system warns of a time limit. It may send them to every process of its job."""
_IN_A_BATCH_JOB = ("SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "SGE_JOB_SPOOL_DIR")


def reset_inherited() -> None:
    """With SIGCHLD ignored every child seems to end well, and with it blocked none seems to end."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())


def ignore_batch_warnings() -> None:
    """Programs that this process starts ignore them too."""
    for number in BATCH_WARNINGS:
        signal.signal(number, signal.SIG_IGN)


def outlive_batch_warnings() -> None:
    """Only in a batch job do this process's programs ignore them too, since a shell then cannot trap them."""
    if any(name in os.environ for name in _IN_A_BATCH_JOB):
        ignore_batch_warnings()
        return
    for number in BATCH_WARNINGS:
        signal.signal(number, lambda *_: None)
        signal.siginterrupt(number, False)
