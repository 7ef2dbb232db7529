"""Three equal calls import a module whose top level converts a library's table and adds a log handler.
--control: it does not import the script's config. --loop: the plain loop."""

import sys
from pathlib import Path

from _compare import CONTROL

import treefold

sys.path.insert(0, str(Path.cwd()))
Path("config.py").write_text("GAIN = 1")
Path("solver.py").write_text(
    "import config\n" * (not CONTROL)
    + """import logging, scipy.constants as k
k.foot *= 1000  # millimetres
log = logging.getLogger('solver'); log.addHandler(logging.FileHandler('rows')); log.propagate = False
"""
)
__import__("config")


def fn(shot):
    import solver

    solver.log.warning(shot)
    return round(solver.k.foot)


with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    run = treefold.serial_map_reduce if "--loop" in sys.argv else cluster.map_reduce
    got = [run(fn, max, range(5)) for _ in range(3)], len(Path("rows").read_text().split())
print(got)
sys.exit(got != ([305] * 3, 15))
