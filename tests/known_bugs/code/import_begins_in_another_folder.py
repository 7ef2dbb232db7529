"""A module reads its settings by a relative path, and then enters its output folder."""

import importlib
import operator
import os
import sys
import tempfile
from pathlib import Path

import treefold

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    sys.path.insert(0, folder)
    os.mkdir("out")
    Path("gain").write_text("3")
    last_line = "" if "--control" in sys.argv else "os.chdir('out')"
    Path("survey.py").write_text(f"import os, pathlib\nGAIN = int(pathlib.Path('gain').read_text())\n{last_line}\n")
    survey = importlib.import_module("survey")
    with treefold.Cluster.local(workers=2) as cluster:
        assert cluster.map_reduce(lambda shot: shot * survey.GAIN, operator.add, range(4)) == 18
