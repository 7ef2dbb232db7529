"""A module gives a library a file that it has opened with "w". The caller's next lines overwrite the workers'."""

import importlib
import operator
import os
import pathlib
import sys
import tempfile

import treefold

os.chdir(folder := tempfile.mkdtemp())
sys.path.insert(0, folder)
pathlib.Path("survey.py").write_text(f"""
import warnings
warnings.log = open("shots.log", "{"a" if "--control" in sys.argv else "w"}", buffering=1)  # as a logger's set-up does
def migrate(shot):
    return warnings.log.write("clipped\\n")
""")
survey = importlib.import_module("survey")
with treefold.Cluster.local(workers=2) as cluster:
    try:
        cluster.map_reduce(survey.migrate, operator.add, range(12))
    except treefold.JobError:
        sys.exit(0)
survey.warnings.log.write("the line search has ended\n" * 12)
sys.exit(pathlib.Path("shots.log").read_text().count("clipped") != 12)
