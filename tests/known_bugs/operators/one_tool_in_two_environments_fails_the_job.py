"""EXPECTED: the job finishes while a node survives. Both nodes have the same release of the tool.

pip writes the environment's path into the first line of a package's command. One node is killed. In the control both
have one environment.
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

nodes, addresses = {}, []
for name in "ab":
    python = environment(folder := "a" if CONTROL else name)
    write(f"{folder}/bin/tool", f"#!{python}\nimport sys\nfrom json.tool import main\nsys.exit(main())\n")
    nodes[name] = node(python, PATH=f"{HERE}/{folder}/bin:/usr/bin:/bin")
    addresses.append(os.environ.pop("TREEFOLD_CLUSTER"))
job = subprocess.Popen(
    [
        sys.executable,
        write(
            "job.py",
            """
import operator, os, subprocess, sys, time, treefold
def fn(i):
    time.sleep(0.2)
    with open("log", "a") as log: print(os.getpid(), file=log)
    return int(subprocess.check_output(["tool"], input=b"%d" % i))
try: print(got := treefold.map_reduce(fn, operator.add, range(40), timeout=60))
except treefold.JobError as error: sys.exit(repr(error))
sys.exit(got != 780)
""",
        ),
    ],
    env=os.environ | {"TREEFOLD_CLUSTER": ",".join(addresses)},
)
while not (os.path.exists("log") and len(pids := Path("log").read_text().split()) >= 14):
    time.sleep(0.05)
pid, own = int(pids[-1]), {each.pid: each for each in nodes.values()}
while pid not in own:
    pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
own[pid].kill()
sys.exit(job.wait())
