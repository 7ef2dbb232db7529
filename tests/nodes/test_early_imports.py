"""New workers import a job's libraries while its inputs arrive."""

import operator
import os
import subprocess
import sys

import pytest

LIBRARY = """
import os
with open(os.environ["IMPORTS"], "a") as file:
    print(os.getpid(), file=file)
SCALE = int(os.environ["SCALE"])
if os.path.exists(os.environ["IMPORTS"] + ".fail once"):
    os.unlink(os.environ["IMPORTS"] + ".fail once")
    raise OSError
"""
CALLER = """
import operator, os, pathlib, sys, time, numpy as np, treefold
from treefold._driver.run import Run
cluster, imports = treefold.Cluster.local(1, 2, "8GB"), pathlib.Path(sys.argv[1])
os.environ.update(IMPORTS=str(imports), SCALE="3")
import library
imports.write_text("")
if sys.argv[2] == "fails":
    pathlib.Path(f"{imports}.fail once").touch()

def serve_late(run, channel, request, encoders, serve=Run.serve):
    while type(request).__name__ == "PullChunks" and len(imports.read_text().split()) < 2:
        time.sleep(0.01)
    serve(run, channel, request, encoders)

Run.serve, model = serve_late, np.random.default_rng(0).integers(1, 9, 4_000_000)
total = cluster.map_reduce(lambda i: library.SCALE * model[i], operator.add, range(8), timeout=30)
assert total == 3 * model[:8].sum() and not cluster.last_report.nodes[0].worker_crashes
print(len(imports.read_text().split()))
"""


@pytest.mark.parametrize(("mode", "holds"), [("works", operator.eq), ("fails", operator.ge)])
def test_libraries_are_imported_before_the_model_comes_and_under_the_callers_variables(tmp_path, mode, holds):
    (site := tmp_path / "site-packages").mkdir()
    (site / "library.py").write_text(LIBRARY)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(site), *filter(None, [os.getenv("PYTHONPATH")])])}
    command = [sys.executable, "-c", CALLER, tmp_path / "imports", mode]
    assert holds(int(subprocess.check_output(command, env=environment, timeout=60)), 2)
