"""A job with memory to spare finishes if its items' own files fit on the disk (B4).

A tmpfs of 400 MB stands for the disk, in a namespace of the script's own. With --control the file is small.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import treefold

FILE_BYTES = 10**8 if "--control" in sys.argv else 3 * 10**8


def shot(item):
    (notes / str(item)).touch()
    while item % 16 == 5 and not (notes / ("95" if item == 5 else "written")).exists():
        time.sleep(0.01)
    if item == 5:
        with tempfile.TemporaryFile() as file:
            file.write(bytes(FILE_BYTES))
        (notes / "written").touch()
    return np.full(10**7, float(item))


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        with tempfile.TemporaryDirectory() as folder:
            sys.exit(subprocess.call(["unshare", "-Urm", sys.executable, *sys.argv, "--inside", folder]))
    (disk := (notes := Path(sys.argv[-1])) / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    os.environ["TMPDIR"] = str(disk)
    with treefold.Cluster.local(nodes=1, workers=7, memory="20GB") as cluster:
        try:
            got = cluster.map_reduce(shot, lambda a, b: a + b + 0, range(96), retries=0, timeout=150)[0]
        except OSError as error:
            got = repr(error)
    print(f"got {got}, expected {sum(range(96))}")
    sys.exit(int(got != sum(range(96))))
