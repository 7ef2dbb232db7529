"""A cached function renames a header into place, and items append. Rows are lost if XDG_CACHE_HOME is above the file.

Exits 1 on the bug. --control: the variable is not set; it is then refused.
"""

import atexit
import functools
import operator
import os
import shutil
import sys
import tempfile
import time

import treefold

CONTROL = "--control" in sys.argv
D = tempfile.mkdtemp(dir=os.getcwd(), prefix="find_")
atexit.register(shutil.rmtree, D, True)
P = D + "/out"
if not CONTROL:
    os.environ["XDG_CACHE_HOME"] = D


@functools.cache
def prepare():
    with open(draft := f"{P}.{os.getpid()}", "w") as f:
        f.write("header\n")
    os.replace(draft, P)


def process(i):
    prepare()
    with open(P, "a") as f:
        f.write(f"{i}\n")
    time.sleep(0.05)
    return 1


try:
    with treefold.Cluster.local(nodes=1, workers=3) as c:
        for k in range(2):
            c.map_reduce(process, operator.add, range(16 * k, 16 * k + 16), timeout=60)
except treefold.ImpureFunction as e:
    print("refused, which is right:", e)
    sys.exit(0)
with open(P) as rows:
    n = len(rows.readlines()) - 1
print(n, "of 32 rows, and no error")
sys.exit(n != 32)
