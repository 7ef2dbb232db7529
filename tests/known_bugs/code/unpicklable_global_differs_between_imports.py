"""Only workers import a module that fills a database from a variable, which then changes. --control: it stays."""

import contextlib
import importlib
import os
import pathlib
import sys
import tempfile

import treefold

folder = tempfile.TemporaryDirectory()
sys.path.insert(0, folder.name)
pathlib.Path(folder.name, "gains.py").write_text("""
import os, sqlite3
TABLES = sqlite3.connect(":memory:")
TABLES.execute("create table gain as select ?", [int(os.environ["GAIN"])])
""")


def gain(_):
    return importlib.import_module("gains").TABLES.execute("select * from gain").fetchone()[0]


with treefold.Cluster.local(workers=1) as cluster, contextlib.suppress(treefold.InputChanged):
    for os.environ["GAIN"] in "11" if "--control" in sys.argv else "12":
        assert cluster.map_reduce(gain, max, [0]) == 1
