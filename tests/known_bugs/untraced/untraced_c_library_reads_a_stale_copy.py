"""A C library that fn calls never reads a node's stale copy unnoticed, also on a node that forbids ptrace."""

import contextlib
import os
import tempfile
from pathlib import Path

import _no_ptrace  # noqa: F401

import treefold
from tests.usercode.test_kinds_of_nodes import nodes
from tests.usercode.test_other_files import in_c, seeing

os.environ["TREEFOLD_KEY"] = os.urandom(32).hex()
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as copy:
    Path(folder, "gain").write_text("5")
    Path(copy, "gain").write_text("1")
    with nodes(seeing(copy, folder)) as (cluster, _), contextlib.suppress(treefold.EnvironmentMismatch):
        os.chdir(folder)
        assert cluster.map_reduce(lambda _: in_c(b"gain"), max, range(2)) == 5
