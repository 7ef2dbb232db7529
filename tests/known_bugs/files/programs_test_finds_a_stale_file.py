"""A program tests for a file that only a node's copy has, and then removes it. --control does not remove it."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

import treefold
from tests.usercode.test_kinds_of_nodes import nodes
from tests.usercode.test_other_files import by_shell, seeing

COMMAND = "test -e mute && echo 1 || echo 5" + ("" if "--control" in sys.argv else "; rm -f mute")
os.environ["TREEFOLD_KEY"] = os.urandom(32).hex()
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as copy:
    Path(copy, "mute").touch()
    with nodes(seeing(copy, folder)) as (cluster, _), contextlib.suppress(treefold.EnvironmentMismatch):
        os.chdir(folder)
        assert cluster.map_reduce(lambda _: by_shell(COMMAND), max, range(1)) == 5
