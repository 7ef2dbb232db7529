"""B1: the caller's LD_LIBRARY_PATH is "lib", and fn starts a program in another folder, which has a lib of its own.
In a worker the program loads the build in the caller's folder. --control: both builds are the same.
"""

import os
import subprocess
import sys
import tempfile

SCRIPT = """
import operator, subprocess, sys, treefold
def fn(i):
    program = f"import ctypes; print(ctypes.CDLL('libsolver.so').solve({i}))"
    return int(subprocess.check_output([sys.executable, "-c", program], cwd="case"))
with treefold.Cluster(sys.argv[1]) as cluster:
    got, loop = cluster.map_reduce(fn, operator.add, range(8)), sum(map(fn, range(8)))
print("the loop gives", loop, "and treefold", got)
sys.exit(got != loop)
"""
os.environ["TREEFOLD_KEY"] = os.urandom(32).hex()
NODE = [sys.executable, "-m", "treefold", "node", "--listen", "127.0.0.1:0", "--workers", "1"]
with tempfile.TemporaryDirectory() as folder, subprocess.Popen(NODE, stdout=subprocess.PIPE, text=True) as node:
    try:
        for place, gain in (("lib", 2 if "--control" in sys.argv else 1), ("case/lib", 2)):
            os.makedirs(f"{folder}/{place}")
            command = ["cc", "-shared", "-fPIC", "-xc", "-o", f"{folder}/{place}/libsolver.so", "-"]
            subprocess.run(command, input=f"int solve(int i) {{ return {gain} * i; }}", text=True, check=True)
        caller = [sys.executable, "-c", SCRIPT, node.stdout.readline().split()[-1]]
        status = subprocess.call(caller, cwd=folder, env=os.environ | {"LD_LIBRARY_PATH": "lib"}, timeout=90)
    finally:
        node.terminate()
sys.exit(status)
