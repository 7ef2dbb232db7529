"""EXPECTED: the second call uses all three nodes, as the first does and as in 90993cce.

setup= compiles one source once into each node's own folder, with -g, which records the folder. The control has no -g.
"""

import os
import secrets
import site
import subprocess
import sys
import tempfile
import textwrap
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

write("solver.c", "#include <unistd.h>\nint main() { usleep(300000); }")
write(
    "build.sh", "cd ${NODES_DISK:?} || exit 1; [ -e solver ] || cc " + "-g " * (not CONTROL) + "-o solver ../solver.c"
)
addresses = []
for name in "abc":
    os.mkdir(name)
    node(NODES_DISK=f"{HERE}/{name}", PATH=f"{HERE}/{name}:/usr/bin:/bin")
    addresses.append(os.environ.pop("TREEFOLD_CLUSTER"))
sys.exit(
    call(
        sys.executable,
        write(
            "job.py",
            """
import operator, os, subprocess, sys, time, treefold
def setup(): subprocess.check_call(["sh", "build.sh"])
def fn(i): subprocess.check_call(["solver"]); return {os.getpid()}
for _ in range(2):
    began = time.time(); got = treefold.map_reduce(fn, operator.or_, range(30), setup=setup)
    print(len(got), f"workers, {time.time() - began:.1f} s")
sys.exit(len(got) < 3)
""",
        ),
        TREEFOLD_CLUSTER=",".join(addresses),
    )
)
