"""A node has an equal copy of my folder, and fn reads through a link that it makes. --control reads directly."""

import os
import sys
import tempfile
from pathlib import Path

from tests.usercode.test_kinds_of_nodes import nodes
from tests.usercode.test_other_files import seeing

path = "inputs/gain" if "--control" in sys.argv else "run/gain"
os.environ["TREEFOLD_KEY"] = os.urandom(32).hex()
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as copy:
    for top in (folder, copy):
        Path(top, "inputs").mkdir()
        Path(top, "inputs/gain").write_text("5")
    with nodes(seeing(copy, folder)) as (cluster, _):
        os.chdir(folder)
        got = cluster.map_reduce(lambda _: os.symlink("inputs", "run") or int(Path(path).read_text()), max, range(1))
        assert got == 5
