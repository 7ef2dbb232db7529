"""EXPECTED: one build of each program that a command names.

Each of two nodes has its own build at one path, by a private mount. The control names the path alone.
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

write("opt/solver", "#!/bin/sh\necho a")
os.mkdir("work")
addresses = []
for build in "ab":
    write(f"{build}/solver", f"#!/bin/sh\nsleep 0.2; echo {build}")
    node(before=["unshare", "--mount", "sh", "-c", f'mount --bind {HERE}/{build} {HERE}/opt; exec "$@"', "sh"])
    addresses.append(os.environ.pop("TREEFOLD_CLUSTER"))
sys.exit(
    call(
        sys.executable,
        write(
            "job.py",
            f"OPT, CONTROL = '{HERE}/opt', {CONTROL}"
            + r"""
import operator, os, sys, treefold
from subprocess import check_output as run
ways = {
    "plain": lambda: run(f"{OPT}/solver", shell=True),
    "cd": lambda: run(f"cd {OPT} && ./solver", shell=True),
    "variable": lambda: run("$CWPROOT/solver", shell=True, env=os.environ | {"CWPROOT": OPT}),
    "PATH=": lambda: run(f"PATH={OPT}:$PATH solver", shell=True),
    "bash -c": lambda: run(["bash", "-c", f"set -o pipefail; {OPT}/solver | cat"]),
    "apostrophe in its input": lambda: run(f"{OPT}/solver <<E\nAna's model\nE", shell=True),
}
mixed = 0
for name, way in [*ways.items()][: 1 if CONTROL else None]:
    got = treefold.map_reduce(lambda i: way().decode().strip(), operator.add, range(8), timeout=60)
    print(name, got, flush=True)
    mixed += len(set(got)) > 1
sys.exit(mixed > 0)
""",
        ),
        cwd="work",
        TREEFOLD_CLUSTER=",".join(addresses),
    )
)
