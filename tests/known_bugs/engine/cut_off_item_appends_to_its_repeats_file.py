"""An item removes its file and appends rows to it. Those of an attempt that is cut off stay out of the repeat's file.

--control begins the file with "w".
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import psutil
from _nodes import node

import treefold

is_a_control = "--control" in sys.argv


def migrate(_):
    if not (is_first := not rows.exists()):
        rows.with_name("repeated").mkdir()
    rows.write_text("") if is_a_control else rows.unlink(missing_ok=True)
    for row in range(8):
        with open(rows, "a") as file:
            print(row, file=file)
        if is_first and not row:
            psutil.Process(os.getppid()).parent().suspend()
            while not rows.with_name("repeated").exists():
                time.sleep(0.1)
        time.sleep(1)
    return 0


with tempfile.TemporaryDirectory() as folder, treefold.Cluster([node("127.0.0.1:0") for _ in "ab"]) as cluster:
    rows = Path(folder, "rows")
    cluster.map_reduce(migrate, max, [0])
    got, expected = rows.read_text().split(), [*"01234567"]
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
