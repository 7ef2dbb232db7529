"""The variables that `treefold run` gives its script."""

import os

UNDER_RUN = "TREEFOLD_RUN"
"""The abstract name of its socket."""
REPORT_FILE = "TREEFOLD_REPORT"


def is_under_run() -> bool:
    return UNDER_RUN in os.environ
