"""A module stores the same settings in its database at each import, as `diskcache.Cache` does. `--control` reads."""

import importlib
import operator
import sys
from pathlib import Path

from _compare import CONTROL

import treefold

statement = "select * from settings" if CONTROL else "replace into settings values ('limit', 8)"
Path("stored.py").write_text(f"""
import contextlib, sqlite3
with contextlib.closing(sqlite3.connect("cache.db", isolation_level=None)) as database:
    database.execute("create table if not exists settings (key primary key, value)")
    database.execute({statement!r})
def shoot(shot):
    return shot
""")
sys.path.insert(0, str(Path.cwd()))
with treefold.Cluster.local(workers=2) as cluster:
    sys.exit(cluster.map_reduce(importlib.import_module("stored").shoot, operator.add, range(8)) != 28)
