"""Items whose programs read a count and write it back lose no update, or are refused. --control holds a lock."""

import operator
import subprocess
import sys
from pathlib import Path

import treefold

COMMAND = ["flock", "lock"] * ("--control" in sys.argv) + [
    "sh",
    "-c",
    "read n < count; sleep 0.2; echo $((n+1)) > count",
]
Path("count").write_text("0\n")
try:
    with treefold.Cluster.local(1, 2) as cluster:
        cluster.map_reduce(lambda _: subprocess.call(COMMAND), operator.add, range(8))
except treefold.ImpureFunction as error:
    print(f"refused: {error}")
else:
    assert (count := int(Path("count").read_text())) == 8, count
