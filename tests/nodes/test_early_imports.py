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


MODULES = """
import operator, sys, treefold, library, tables
def fn(item):
    return tables.size() + library.SIZE + len(__import__(item).NAME) + globals()[item]
first = second = 1
with treefold.Cluster.local(1, 2, "4GB") as cluster:
    total = cluster.map_reduce(fn, operator.add, ["first", "second"] * 2, timeout=50)
    assert total == 4 * (tables.size() + library.SIZE + 1) + 22
    print(cluster.last_report.driver_item_bytes_sent)
"""


@pytest.mark.parametrize("library", ["SIZE = 0", "try:\n    from tables import SIZE\nexcept Exception:\n    SIZE = 0"])
def test_no_answer_repeats_a_module(tmp_path, library):
    (site := tmp_path / "site-packages").mkdir()
    (site / "library.py").write_text(library)
    (tmp_path / "tables.py").write_text(f"SIZE = 7\ndef size():\n    return SIZE\n# {'x' * 17_000_000}")
    (tmp_path / "common.py").write_text(f"import tables\n# {'x' * 2_000_000}")
    for name in ("first", "second"):
        (tmp_path / f"{name}.py").write_text(f"import common\nNAME = {name!r}")
    (tmp_path / "caller.py").write_text(MODULES)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(site), *filter(None, [os.getenv("PYTHONPATH")])])}
    sent = subprocess.check_output([sys.executable, "-B", tmp_path / "caller.py"], env=environment, timeout=60)
    assert 2_000_000 < int(sent) < 2_500_000
