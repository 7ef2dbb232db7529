"""The job gives 0, and should raise. In the control the caller's home is open to the node."""

import sys

from _sites_rig import CONTROL, compare_under_another_account

CODE = """
import fsspec
def fn(i):
    return len(fsspec.open_files("~/.data/*.csv"))
"""
sys.exit(compare_under_another_account(CODE, 0o755 if CONTROL else 0o700))
