"""How treefold's own processes take signals."""

import contextlib
import os
import signal
from collections.abc import Iterator

from treefold._system.signal_actions import Action

BATCH_WARNINGS = (signal.SIGUSR1, signal.SIGUSR2)
"""By these a batch system warns of a time limit. It may send them to every process of its job."""
_IN_A_BATCH_JOB = ("SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "SGE_JOB_SPOOL_DIR")
_ignored_and_handled: list[tuple[Action, Action]] = []
_starting: list[None] = []
"""One for each thread that is starting a program."""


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
    for number in BATCH_WARNINGS:
        signal.signal(number, signal.SIG_IGN)
        ignoring = Action.of(number)
        signal.signal(number, _do_nothing)
        signal.siginterrupt(number, False)
        if any(name in os.environ for name in _IN_A_BATCH_JOB):
            _ignored_and_handled.append((ignoring, Action.of(number)))
            ignoring.put()


def ignores_batch_warnings() -> bool:
    return bool(_ignored_and_handled)


@contextlib.contextmanager
def handling_batch_warnings() -> Iterator[None]:
    """A program that starts meanwhile can trap them. Something else must keep them from ending one that does not."""
    _starting.append(None)
    try:
        _put_actions()
        yield
    finally:
        _starting.pop()
        _put_actions()


def _put_actions() -> None:
    for ignoring, handling in _ignored_and_handled:
        if signal.getsignal(ignoring.number) is _do_nothing:
            (handling if _starting else ignoring).put()


def _do_nothing(*_: object) -> None:
    pass
