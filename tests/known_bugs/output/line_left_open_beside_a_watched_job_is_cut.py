"""A worker's line never lands inside one of the script's, even if that stays open and the job has a callback.

--control ends the line at once.
"""

import contextlib
import io
import sys
import threading
import time

import treefold

with treefold.Cluster.local(1, 1) as cluster, contextlib.redirect_stdout(io.StringIO()) as rows:
    job, ended = cluster.submit(lambda _: time.sleep(1) or print("worker"), max, [0]), threading.Event()
    job.add_done_callback(lambda _: ended.set())
    print("script", end=",")
    ended.wait(0 if "--control" in sys.argv else 60)
    print("end")
    job.result()
got, expected = sorted(rows.getvalue().split()), ["script,end", "worker"]
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
