"""Workers share a cached work folder under `gettempdir()`, and read each other's input decks.

With `--clock` the time names the folder. With `--control` the script has tried no item.
"""

import datetime
import functools
import os
import sys
import tempfile
import time
from pathlib import Path

from _compare import CONTROL, compare

BY_THE_CLOCK = "--clock" in sys.argv


@functools.cache
def work_folder():
    return Path(f"work-{datetime.datetime.now():%H%M%S%f}") if BY_THE_CLOCK else Path(tempfile.gettempdir(), "solver")


def solve(shot):
    work_folder().mkdir(exist_ok=True)
    (deck := work_folder() / "input.txt").write_text(str(shot))
    time.sleep(0.3)  # The solver runs.
    return [deck.read_text()]


tempfile.tempdir = os.getcwd()
if not CONTROL:
    solve(0)
compare(solve)
