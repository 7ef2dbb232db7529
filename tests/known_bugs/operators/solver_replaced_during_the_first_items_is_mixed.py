"""EXPECTED: one build, or an error.

The solver is upgraded by a rename while the first item runs. In the control, while the third does.
"""

import os
import secrets
import site
import subprocess
import sys
import tempfile
import textwrap
import time
import venv
from pathlib import Path

CONTROL = "--control" in sys.argv
if not os.environ.get("INSIDE"):  # namespaces with no route out, which end with this script. It needs root.
    with tempfile.TemporaryDirectory(prefix="treefold-") as folder:
        os.chmod(folder, 0o755)
        kinds = ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        command = ["unshare", *kinds, "sh", "-c", 'ip link set lo up; "$@"; exit $?', "sh", sys.executable]
        sys.exit(
            subprocess.call(
                [*command, os.path.abspath(__file__), *sys.argv[1:]], cwd=folder, env=os.environ | {"INSIDE": "1"}
            )
        )
HERE = Path.cwd()
os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
for name in ("TREEFOLD_CLUSTER", "LD_LIBRARY_PATH", "PYTHONPATH"):
    os.environ.pop(name, None)


def write(name, text, mode=0o755):
    (path := HERE / name).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(textwrap.dedent(text))
    path.chmod(mode)
    return str(path)


def environment(name):
    """A virtual environment with this one's packages."""
    venv.create(HERE / name, symlinks=True)
    packages = next((HERE / name).glob("lib/*/site-packages"))
    (packages / "outer.pth").write_text(f"import site; [*map(site.addsitedir, {site.getsitepackages()!r})]\n")
    return str(HERE / name / "bin/python")


def node(python=sys.executable, before=(), **variables):
    command = [
        *before,
        python,
        "-m",
        "treefold",
        "node",
        "--listen",
        "127.0.0.1:0",
        "--workers",
        "1",
        "--memory",
        "2GB",
    ]
    process = subprocess.Popen(
        command, env=os.environ | variables, cwd="/", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    os.environ["TREEFOLD_CLUSTER"] = process.stdout.readline().split()[-1]
    return process


def call(*command, cwd=None, **variables):
    return subprocess.call(command, env=os.environ | variables, cwd=cwd, timeout=150)


COMPARE = """
import functools, operator, sys, treefold
try:
    got = treefold.map_reduce(fn, operator.add, range(8), timeout=90)
except Exception as error:
    got = f"{type(error).__name__}: {error} {[note[:200] for note in getattr(error, '__notes__', [])]}"
loop = functools.reduce(operator.add, map(fn, range(8)))
print("the loop gives", loop, "and treefold", got)
sys.exit(got != loop)
"""

write("bin/solver", f"#!/bin/sh\necho >> {HERE}/begun; sleep 1.5; echo old")
write("new", "#!/bin/sh\necho new")
node()
job = subprocess.Popen(
    [
        sys.executable,
        write(
            "job.py",
            f"""
import operator, subprocess, sys, treefold
def fn(i): return subprocess.check_output(["{HERE}/bin/solver"], text=True).split()
try: print(got := treefold.map_reduce(fn, operator.add, range(8), timeout=60))
except treefold.EnvironmentMismatch as error: print(error); sys.exit(0)
sys.exit(len(set(got)) > 1)
""",
        ),
    ]
)
while not (os.path.exists("begun") and os.path.getsize("begun") >= (3 if CONTROL else 1)):
    time.sleep(0.05)
os.rename("new", "bin/solver")
sys.exit(job.wait())
