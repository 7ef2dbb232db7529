"""A program writes an output in a cached folder, where the caller has one of that name. `--control` has none there."""

import functools
import pathlib
import subprocess
import sys
import tempfile

import treefold

root = tempfile.TemporaryDirectory()
path = root.name
image = functools.cache(lambda: pathlib.Path(tempfile.mkdtemp(dir=path), "image"))
if "--control" in sys.argv:
    image()
else:
    image().write_text("old")

with treefold.Cluster.local(workers=1) as cluster:
    try:
        cluster.map_reduce(lambda _: subprocess.call(f"printf new > {image()}", shell=True), max, [0])
    except treefold.NotSerializable:
        sys.exit(0)
sys.exit(int(image().read_text() != "new"))
