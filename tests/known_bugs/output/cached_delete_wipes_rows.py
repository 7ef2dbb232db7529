"""A cached function empties a table with DELETE, and items insert. Rows vanish with no error.

So does DROP TABLE by a program, or over a connection with a URI or `check_same_thread=False`.

Exits 1 on the bug. --control: the table is made before the job.
"""

import atexit
import contextlib
import functools
import operator
import os
import shutil
import sqlite3
import sys
import tempfile
import time

import treefold

CONTROL = "--control" in sys.argv
D = tempfile.mkdtemp(dir=os.getcwd(), prefix="find_")
atexit.register(shutil.rmtree, D, True)
P = D + "/out"


def sql(*queries):
    with contextlib.closing(sqlite3.connect(P, timeout=60)) as db, db:
        return [db.execute(q).fetchall() for q in queries][-1]


def make():
    sql("begin immediate", "create table if not exists picks(i)", "delete from picks")


prepare = functools.cache(make)
if CONTROL:
    make()


def fn(i):
    if not CONTROL:
        prepare()
    sql(f"insert into picks values({i})")
    time.sleep(0.05)
    return 1


try:
    with treefold.Cluster.local(nodes=1, workers=3) as c:
        for k in range(2):
            c.map_reduce(fn, operator.add, range(16 * k, 16 * k + 16), timeout=60)
except treefold.ImpureFunction as e:
    print("refused, which is right:", e)
    sys.exit(0)
n = sql("select count(*) from picks")[0][0]
print(n, "of 32 rows, and no error")
sys.exit(n != 32)
