"""Writes a module of the user's into the working folder, and imports it."""

import importlib
import os
import sys
from pathlib import Path

CONTROL = "--control" in sys.argv


def module(name, source):
    Path(f"{name}.py").write_text(source)
    sys.path.insert(0, os.getcwd())
    return importlib.import_module(name)


def compare(fn, items):
    import operator

    import treefold

    with treefold.Cluster.local(workers=2) as cluster:
        got = cluster.map_reduce(fn, operator.add, items)
    expected = sum(map(fn, items))
    print("got", got, "expected", expected)
    sys.exit(got != expected)
