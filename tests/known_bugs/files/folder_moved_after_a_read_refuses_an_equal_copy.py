"""A node has an equal copy of my folder, and a script of fn's moves a folder that it has read. --control does not."""

import os
import sys
import tempfile
from pathlib import Path

from tests.usercode.test_kinds_of_nodes import nodes
from tests.usercode.test_other_files import by_shell, seeing

command = "cat inputs/gain" + ("" if "--control" in sys.argv else "; mv inputs done")
os.environ["TREEFOLD_KEY"] = os.urandom(32).hex()
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as copy:
    for top in (folder, copy):
        Path(top, "inputs").mkdir()
        Path(top, "inputs/gain").write_text("5")
    with nodes(seeing(copy, folder)) as (cluster, _):
        os.chdir(folder)
        assert cluster.map_reduce(lambda _: by_shell(command), max, range(1)) == 5
