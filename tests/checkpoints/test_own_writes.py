"""What a script's own Python code does to files, as a checkpoint sees it."""

import subprocess
import sys

LATE = """
import logging, operator, sys, treefold
class Rows:
    def __del__(self, open=open):
        with open("rows.txt", "wb") as file:
            file.write(b"6")
with treefold.Cluster.local(workers=1) as cluster:
    cluster.map_reduce(abs, operator.add, range(4))
sys.rows = Rows()
"""
CLEARING = """
import glob, operator, os, shutil, sys, treefold
shutil.rmtree("out", ignore_errors=True)
os.makedirs("out", exist_ok=True)
def fn(i):
    with open(f"out/{os.getpid()}.csv", "a") as file:
        print(i, file=file)
    return 1 // (i != 95 or not os.path.exists("../broken"))
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    cluster.map_reduce(fn, operator.add, range(96), checkpoint="saved")
print(len({line for path in glob.glob("out/*.csv") for line in open(path)}))
"""


def run(text, folder):
    (folder / "job.py").write_text(text)
    return subprocess.run([sys.executable, "job.py"], cwd=folder, capture_output=True, text=True, check=False)


def test_a_finalizer_in_the_last_clean_up_can_write(tmp_path):
    assert run(LATE, tmp_path).returncode == 0
    assert (tmp_path / "rows.txt").read_text() == "6"


def test_workers_files_that_the_script_clears_are_written_again(tmp_path):
    (folder := tmp_path / "project").mkdir()
    (tmp_path / "broken").touch()
    assert "ZeroDivisionError" in run(CLEARING, folder).stderr
    (tmp_path / "broken").unlink()
    assert run(CLEARING, folder).stdout == "96\n"
