"""How treefold's own processes take signals."""

import signal

BATCH_WARNINGS = (signal.SIGUSR1, signal.SIGUSR2)
"""By these a batch system warns of a time limit. It may send them to every process of its job."""


def reset_inherited() -> None:
    """With SIGCHLD ignored every child seems to end well, and with it blocked none seems to end."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())


def ignore_batch_warnings() -> None:
    """Programs that this process starts ignore them too."""
    for number in BATCH_WARNINGS:
        signal.signal(number, signal.SIG_IGN)
