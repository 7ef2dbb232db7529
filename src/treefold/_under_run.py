"""The variables by which `treefold run` speaks to its script."""

import contextlib
import os

UNDER_RUN = "TREEFOLD_RUN"
"""A file with the id of each process that has called treefold."""
REPORT_FILE = "TREEFOLD_REPORT"
REPORT_COUNTER = "TREEFOLD_REPORT_COUNTER"
"""A file with a byte for each job that has begun."""


def is_under_run() -> bool:
    return UNDER_RUN in os.environ


def note_caller() -> None:
    flags = os.O_WRONLY | os.O_APPEND | os.O_NOFOLLOW
    with contextlib.suppress(KeyError, OSError), open(os.open(os.environ[UNDER_RUN], flags), "w") as callers:
        print(os.getpid(), file=callers)


def noted_callers() -> set[int]:
    with contextlib.suppress(OSError), open(os.environ[UNDER_RUN]) as callers:
        return set(map(int, callers))
    return set()
