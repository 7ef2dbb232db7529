"""A plug-in that fn loads by name uses a lazily made registry, or connection. --control: no other thread."""

import contextlib
import importlib
import operator
import sys
import tempfile
from multiprocessing.pool import ThreadPool
from pathlib import Path

import treefold

HAS_A_POOL, folder = "--control" not in sys.argv, tempfile.TemporaryDirectory()
sys.path.insert(0, folder.name)
Path(folder.name, "cfg.py").write_text("""
import sqlite3
GAIN, _steps, _db = 1, None, None
def register(step):
    global _steps
    if _steps is None:
        _steps = {}
    _steps[step.__name__] = step
    return step
def db():
    global _db
    if _db is None:
        _db = sqlite3.connect(":memory:")
    return _db
""")
Path(folder.name, "registers.py").write_text("import cfg\n@cfg.register\nclass Step: pass\nK = 3\n")
Path(folder.name, "queries.py").write_text("import cfg\nK = cfg.db().execute('select 3').fetchone()[0]\n")
cfg, *_ = map(importlib.import_module, ["cfg", "registers", "queries"])


def shoot(name):
    with ThreadPool(1) if HAS_A_POOL else contextlib.nullcontext():
        return importlib.import_module(name).K * cfg.GAIN


got = []
for name in "registers", "queries":
    with treefold.Cluster.local(workers=2) as cluster:
        try:
            got.append(cluster.map_reduce(shoot, operator.add, [name] * 4))
        except Exception as error:
            got.append(repr(error)[:70])
print(got)
sys.exit(got != [12, 12])
