"""A filter on a module's rotating log adds the shot from an object in its context. --control: the log only appends."""

import importlib
import operator
import pathlib
import sys
import tempfile

import treefold

folder = tempfile.TemporaryDirectory()
sys.path.insert(0, folder.name)
pathlib.Path(folder.name, "shots.py").write_text(f"""
import contextvars, logging.handlers, types
SHOT, log = contextvars.ContextVar("shot", default=None), logging.getLogger("shots")
kind = logging.{"FileHandler" if "--control" in sys.argv else "handlers.RotatingFileHandler"}
log.addHandler(handler := kind(__file__ + ".log"))
handler.setFormatter(logging.Formatter("%(shot)d"))
def add_shot(record):
    record.shot = getattr(SHOT.get(), "number", -1)
    return True
handler.addFilter(add_shot)
def shoot(i):
    token = SHOT.set(types.SimpleNamespace(number=i))
    log.error("dead trace in %d", i)
    SHOT.reset(token)
    return i
""")
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(importlib.import_module("shots").shoot, operator.add, range(4))
print(shots := sorted(pathlib.Path(folder.name, "shots.py.log").read_text().split()))
sys.exit(shots != [*"0123"])
