"""A node has an old copy of my folder, and one item touches the input that another reads. --control does not."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

import treefold
from tests.usercode.test_kinds_of_nodes import nodes
from tests.usercode.test_other_files import by_shell, seeing

commands = ["echo 0" if "--control" in sys.argv else "touch gain; echo 0", "sleep 2; cat gain"]
os.environ["TREEFOLD_KEY"] = os.urandom(32).hex()
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as copy:
    Path(folder, "gain").write_text("5")
    Path(copy, "gain").write_text("1")
    with nodes(seeing(copy, folder)) as (cluster, _), contextlib.suppress(treefold.EnvironmentMismatch):
        os.chdir(folder)
        assert cluster.map_reduce(by_shell, max, commands) == 5
