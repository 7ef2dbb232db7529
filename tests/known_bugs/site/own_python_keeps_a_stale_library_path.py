"""Expected: a caller with its own Python gets the library that it has just installed, or an error.

Its LD_LIBRARY_PATH names its own `lib` before the site's. It calls once, installs a newer solver there, which
creates that folder, and calls from a new process. In the control the folder exists, empty, from the start. Needs
root and cc.
"""

import os
import subprocess

import _site_rig as rig


def install(version, folder):
    os.makedirs(folder, exist_ok=True)
    rig.write("solver.c", f"int solve(int x) {{ return {version} * x; }}")
    rig.sh(f"cc -shared -fPIC -o {folder}/libsolver.so solver.c")


def call():
    path = f"LD_LIBRARY_PATH={os.getcwd()}/ana/lib:{os.getcwd()}/site/lib"
    return subprocess.check_output(["env", path, python, "caller.py"], cwd="project", text=True).strip()


rig.enter()
os.environ["TREEFOLD_CLUSTER"] = rig.node("--listen", "127.0.0.1:0", "--workers", "2").address
python, _ = rig.environment("ana/env")
os.mkdir("project")
rig.write(
    "project/caller.py",
    """
    import ctypes, operator, treefold
    try:
        print(treefold.map_reduce(lambda item: ctypes.CDLL("libsolver.so").solve(item), operator.add, range(8)))
    except treefold.EnvironmentMismatch:
        print("refused")
""",
)
install(1, "site/lib")
if rig.CONTROL:
    os.mkdir("ana/lib")
assert call() == "28"
install(2, "ana/lib")
rig.verdict((got := call()) not in ("56", "refused") and f"with no error, {got} for 56, which is the old solver's sum")
