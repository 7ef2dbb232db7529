"""Only `fn` imports a submodule that registers itself in its package. With `--control` the script imports it too."""

import importlib
import operator
import sys
from pathlib import Path

from _compare import CONTROL

import treefold

Path("kernels").mkdir()
Path("kernels/__init__.py").write_text("KNOWN = {}\n")
Path("kernels/acoustic.py").write_text("import kernels\nkernels.KNOWN['acoustic'] = abs\n")
sys.path.insert(0, str(Path.cwd()))
if CONTROL:
    importlib.import_module("kernels.acoustic")


def shoot(shot):
    import kernels.acoustic

    return kernels.KNOWN["acoustic"](shot)


with treefold.Cluster.local(workers=2) as cluster:
    sys.exit(cluster.map_reduce(shoot, operator.add, range(8)) != 28)
