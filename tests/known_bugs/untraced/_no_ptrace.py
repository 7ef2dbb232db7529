"""Forbids `ptrace` to this process and all that it starts, as some containers do. With --control it does not."""

import sys

from tests.no_ptrace import forbid

if "--control" not in sys.argv:
    forbid()
