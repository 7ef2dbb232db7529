"""The variables that `treefold run` and `treefold submit` give their script, and what that tells its driver."""

import contextlib
import os
import signal

UNDER_RUN = "TREEFOLD_RUN"
"""The abstract name of its socket."""
REPORT_FILE = "TREEFOLD_REPORT"
ATTEMPT = "TREEFOLD_ATTEMPT"
LEDGER = "TREEFOLD_LEDGER"
"""A file of the attempt's driver. Each line adds a number to one of these counts."""
LAUNCHED, BEGUN, LOST_NODES = "launched", "begun", "lost"
CALLS, CHECKPOINTED_CALLS, SAVED_ITEMS, THREADS_ITEMS = "calls", "checkpointed", "items", "threads"
RUNS_CLUSTER = "TREEFOLD_RUNS_CLUSTER"
"""What `TREEFOLD_CLUSTER` was as the attempt began."""


def own_attempt() -> tuple[str, int] | None:
    """A submitted run's id, and the number of the attempt that this process is a part of."""
    run, _, number = os.environ.get(ATTEMPT, "").partition("/")
    return (run, int(number)) if number.isdecimal() else None


def tell_the_driver(name: str, more: int = 1) -> None:
    if more and LEDGER in os.environ:
        with contextlib.suppress(OSError), open(os.environ[LEDGER], "ab", buffering=0) as ledger:
            ledger.write(f"{name} {more:d}\n".encode())


def end_the_attempt_for(error: Exception, seeds: list[str]) -> None:
    """If those lost nodes were the run's own. To raise that error would end the run, or change its course."""
    if LEDGER in os.environ and {*seeds} >= {*os.environ.get(RUNS_CLUSTER, "").split(",")}:
        tell_the_driver(LOST_NODES)
        try:
            os.write(2, f"treefold: this attempt has lost its nodes: {error!a}\n".encode())
        finally:
            os.kill(os.getpid(), signal.SIGKILL)


def is_under_run() -> bool:
    return UNDER_RUN in os.environ
