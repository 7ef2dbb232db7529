"""Runs the importing script again in namespaces of its own, and starts its nodes and callers."""

import os
import secrets
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

CONTROL = "--control" in sys.argv
if not os.environ.get("INSIDE"):  # namespaces with no route out, which end with the script. It needs root.
    with tempfile.TemporaryDirectory(prefix="sites-") as folder:
        os.chmod(folder, 0o755)
        kinds = ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        command = ["unshare", *kinds, "sh", "-c", 'ip link set lo up; "$@"; exit $?', "sh", sys.executable]
        sys.exit(
            subprocess.call(
                [*command, os.path.abspath(sys.argv[0]), *sys.argv[1:]], cwd=folder, env=os.environ | {"INSIDE": "1"}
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


def node(python=sys.executable, before=(), options=(), **variables):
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
        *options,
    ]
    process = subprocess.Popen(command, env=os.environ | variables, cwd="/", stdout=subprocess.PIPE, text=True)
    os.environ["TREEFOLD_CLUSTER"] = process.stdout.readline().split()[-1]
    return process


def call(*command, cwd=None, **variables):
    return subprocess.call(command, env=os.environ | variables, cwd=cwd, timeout=150)


def mixes_builds(command):
    """The second node has the folder `other` in the place of `opt`."""
    os.environ["TMPDIR"] = "/var/tmp"
    node()
    mount = f'mount --bind {HERE}/other {HERE}/opt; exec "$@"'
    node(before=["unshare", "--mount", "sh", "-c", mount, "sh"], options=["--join", os.environ["TREEFOLD_CLUSTER"]])
    job = f"""
        import operator, subprocess, sys, time, treefold
        def fn(_):
            time.sleep(0.3)
            return {{int(subprocess.check_output({command!r}, shell=True))}}
        print("builds:", builds := treefold.map_reduce(fn, operator.or_, range(24), timeout=90))
        sys.exit(len(builds) > 1)
    """
    return call(sys.executable, write("work/job.py", job), cwd="work")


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
