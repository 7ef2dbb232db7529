"""A module's handler keeps its records in memory, beside a rotating log. --control: the script installs both."""

import importlib
import operator
import sys
import tempfile
from pathlib import Path

import treefold

CONTROL = "--control" in sys.argv
folder = tempfile.TemporaryDirectory()
sys.path.insert(0, folder.name)
Path(folder.name, "shots.py").write_text(f"""
import logging.handlers
def set_up():
    handlers = [logging.handlers.BufferingHandler(100), logging.handlers.RotatingFileHandler(__file__ + ".log")]
    logging.basicConfig(handlers=handlers, force=True)
def shoot(i):
    logging.warning("shot %d", i)
    return i
{"" if CONTROL else "set_up()"}
""")
shots = importlib.import_module("shots")
if CONTROL:
    shots.set_up()
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(shots.shoot, operator.add, range(4))
assert len(shots.logging.root.handlers[0].buffer) == 4
