"""C1, C7: items append rows to a file. The project is restored from a copy (cp -r, tar) in mid-job, and once more
after the call has finished. The restart is refused, since the file "has grown", though it has the very same bytes.
--control: the second restore alone, which resumes.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

SCRIPT = """
import operator, os, sys, time, treefold
def shot(i):
    time.sleep(0.03)
    with open("rows.csv", "a") as rows:
        rows.write(f"{i}\\n")
    return i
die = lambda now: sys.argv[1:] and (now.items_saved or 0) >= 30 and os._exit(9)
print(treefold.map_reduce(shot, operator.add, range(128), checkpoint="saved", progress=die), flush=True)
os._exit(9)  # killed in a later round
"""


def run(*words):
    argv = [sys.executable, "-m", "treefold", "run", "--workers", "2", "s.py", *words]
    return subprocess.run(argv, cwd=project, capture_output=True, text=True, timeout=100)


def restore(name):
    shutil.copytree(project.rename(project.with_name(name)), project, copy_function=shutil.copy)


with tempfile.TemporaryDirectory() as folder:
    (project := Path(folder, "project")).mkdir(), (project / "s.py").write_text(SCRIPT)
    assert run("die").returncode == 9
    if "--control" not in sys.argv:
        restore("first")
    assert (second := run()).stdout == "8128\n" and "resuming" in second.stderr, second
    restore("second")
    last = run()
print(last.stdout, last.stderr.splitlines()[-1])
sys.exit(0 if last.stdout == "8128\n" and "resuming with 128" in last.stderr else "REFUSED")
