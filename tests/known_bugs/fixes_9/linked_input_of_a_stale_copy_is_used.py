"""A node has an old copy of my folder. fn hard-links the model into a work folder, or makes the solver executable.

The job gave the old copy's answer, with no error. It needs `unshare`.
"""

import shutil
import sys

from _helper import CONTROL, Project

JOB = """
import operator, os, re, subprocess, sys, tempfile, treefold
def through(link):
    def fn(shot):
        with tempfile.TemporaryDirectory(dir=".") as work:
            link(os.path.abspath("model"), f"{work}/model")
            return int(subprocess.check_output(["cat", "model"], cwd=work))
    return fn
def after_chmod(shot):
    os.chmod("solve", 0o755)
    return int(subprocess.check_output(["./solve"]))
os.environ["TREEFOLD_KEY"] = os.urandom(32).hex()
copy = ["unshare", "-r", "--mount", "sh", "-c", 'mount --bind "$0/../copy" "$0" && exec "$@"', os.getcwd()]
command = [*copy, sys.executable, "-m", "treefold", "node", "--listen=127.0.0.1:0", "--workers=2", "--memory=2GB"]
node, answers = subprocess.Popen(command, cwd="/", stdout=subprocess.PIPE, text=True), []
try:
    with treefold.Cluster(re.search(r"listening on (\\S+)", node.stdout.readline())[1]) as cluster:
        for fn in (through(os.link), after_chmod):
            try:
                answers.append(cluster.map_reduce(fn, operator.add, range(4), timeout=30))
            except treefold.EnvironmentMismatch:
                answers.append("refused")
finally:
    node.terminate()
    node.wait()
print(*answers)
"""


def fill(value):
    project.write("model", f"{value}")
    project.write("solve", f"#!/bin/sh\necho {value}\n")


project = Project()
project.write("job.py", JOB)
fill(5 if CONTROL else 1)
shutil.copytree(project.folder, project.top / "copy")
if not CONTROL:
    fill(5)
print("by a hard link and after chmod:", answers := project.run("job.py"), "(a loop gives 20)")
sys.exit(not {*answers.split()} <= {"20", "refused"})
