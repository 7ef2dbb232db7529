"""EXPECTED: one build.

Nodes come after the call began, as under --adapt, and their start-up copies the solver to their own disk.
In the control it was copied before the call.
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


def install():
    for build in "ab":
        write(f"{build}/solver", f"#!/bin/sh\nsleep 0.3; echo {build}")


def start(*options, **variables):
    command = [sys.executable, "-m", "treefold", "node", "--listen", "127.0.0.1:0", *options]
    return subprocess.Popen(
        command, env=os.environ | variables, cwd="/", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )


if CONTROL:
    install()
head = start("--workers", "0")
address = head.stdout.readline().split()[-1]
job = subprocess.Popen(
    [
        sys.executable,
        write(
            "job.py",
            """
import operator, subprocess, sys, treefold
print(got := treefold.map_reduce(lambda i: subprocess.check_output(["solver"], text=True).strip(),
    operator.add, range(24), timeout=60))
sys.exit(len(set(got)) > 1)
""",
        ),
    ],
    env=os.environ | {"TREEFOLD_CLUSTER": address},
)
time.sleep(5)
if not CONTROL:
    install()
nodes = [
    start("--join", address, "--workers", "1", "--memory", "2GB", PATH=f"{HERE}/{build}:/usr/bin:/bin")
    for build in "ab"
]
sys.exit(job.wait())
