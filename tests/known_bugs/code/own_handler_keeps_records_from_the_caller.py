"""A module replaces the root's handlers with its own, and the script's gets nothing. --control: with a console."""

import importlib
import logging
import operator
import sys
import tempfile
from pathlib import Path

import treefold

folder = tempfile.TemporaryDirectory()
sys.path.insert(0, folder.name)
Path(folder.name, "shots.py").write_text(f"""
import logging
class Store(logging.Handler):
    def emit(self, record):
        pass
logging.basicConfig(handlers=[{"logging.StreamHandler" if "--control" in sys.argv else "Store"}()], force=True)
def shoot(i):
    logging.warning("shot %d", i)
    return i
""")
shots = importlib.import_module("shots")
logging.root.addHandler(logging.FileHandler(log := Path(folder.name, "run.log")))
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(shots.shoot, operator.add, range(4))
assert len(log.read_text().splitlines()) == 4
