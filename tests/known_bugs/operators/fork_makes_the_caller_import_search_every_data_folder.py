"""EXPECTED: a fork in fn costs what it did in 90993cce. One machine.

40,000 shot folders lie beside the script. In the control they lie one level down.
"""

import os
import sys

from _sites_rig import CONTROL, call, write

for k in range(40000):
    os.makedirs(f"{'data/' * CONTROL}shot_{k}")
sys.exit(
    call(
        sys.executable,
        write(
            "job.py",
            """
import multiprocessing, operator, sys, time, treefold
def fn(i):
    with multiprocessing.get_context("fork").Pool(1) as pool: return pool.apply(abs, (i,))
with treefold.Cluster.local(nodes=1, workers=2) as cluster:
    for _ in range(2):
        began = time.time(); cluster.map_reduce(fn, operator.add, range(6))
        print(f"{(took := time.time() - began):.2f} s")
sys.exit(took > 2)
""",
        ),
    )
)
