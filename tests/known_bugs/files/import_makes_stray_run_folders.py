"""A module that numbers its run's folder makes only one, so the newest holds the results.

--control gives it a fixed name.
"""

import importlib
import operator
import os
import pathlib
import sys

import treefold

IS_CONTROL = "--control" in sys.argv
name = "0" if IS_CONTROL else "len(os.listdir('runs'))"
os.mkdir("runs")
pathlib.Path("survey.py").write_text(f"import os\nOUT = 'runs/%d' % {name}\nos.makedirs(OUT, exist_ok=True)\n")
sys.path.insert(0, os.getcwd())
survey = importlib.import_module("survey")
treefold.map_reduce(lambda shot: pathlib.Path(survey.OUT, str(shot)).write_text("image"), operator.add, range(8))
got, expected = len(os.listdir("runs")), 1
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
