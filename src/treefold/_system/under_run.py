"""The variables that `treefold run` and `treefold submit` give their script."""

import os

UNDER_RUN = "TREEFOLD_RUN"
"""The abstract name of its socket."""
REPORT_FILE = "TREEFOLD_REPORT"
ATTEMPT = "TREEFOLD_ATTEMPT"


def own_attempt() -> tuple[str, int] | None:
    """A submitted run's id, and the number of the attempt that this process is a part of."""
    run, _, number = os.environ.get(ATTEMPT, "").partition("/")
    return (run, int(number)) if number.isdecimal() else None


def is_under_run() -> bool:
    return UNDER_RUN in os.environ
