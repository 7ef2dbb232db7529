"""A job whose workers feed programs that overwrite one file as they end is refused before any has written.

With --control they append.
"""

import functools
import subprocess
import sys
import time
from pathlib import Path

import treefold

COMMAND = f'rows=$(cat); echo "$rows" {">>" if "--control" in sys.argv else ">"} rows'


@functools.cache
def program():
    return subprocess.Popen(COMMAND, shell=True, stdin=subprocess.PIPE, text=True).stdin


try:
    with treefold.Cluster.local(1, 2) as cluster:
        cluster.map_reduce(lambda shot: time.sleep(0.5) or program().write(f"{shot}\n"), max, range(6))
except treefold.ImpureFunction as error:
    print(f"refused: {error}")
assert not Path("rows").exists() or sorted(rows := Path("rows").read_text().split()) == [*"012345"], rows
