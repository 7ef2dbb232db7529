"""A logger with a plain and a rotating file writes each line once to each. Control: no rotating file."""

import operator
from pathlib import Path

from _common import CONTROL, expect, module

import treefold

solver = module(
    "solver",
    f"""
    import logging, logging.handlers
    log = logging.getLogger("solver")
    log.propagate = False
    log.addHandler(logging.FileHandler("all.log"))
    if not {CONTROL}: log.addHandler(logging.handlers.RotatingFileHandler("recent.log", maxBytes=10**6, backupCount=1))
    def fn(i):
        log.warning("shot %d", i)
        return i
""",
)
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(solver.fn, operator.add, range(4), timeout=50)
expect(lambda: Path("all.log").read_text().count("shot"), 4)
