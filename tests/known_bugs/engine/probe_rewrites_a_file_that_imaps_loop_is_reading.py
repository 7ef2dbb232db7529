"""No fault. imap with on_error: each item writes its own file and returns the path, and the loop's body reads it. The
last item is bad. A finished item is mapped again as a probe, after or while its value is handed out, so the body
reads a file that is cut short.

--control: no bad item.
"""

import os
import sys
import tempfile
import time
import warnings

import treefold

warnings.simplefilter("ignore")
N = 6
bad = -1 if "--control" in sys.argv else N - 1
with (
    tempfile.TemporaryDirectory() as folder,
    treefold.Cluster.local(nodes=int(os.environ.get("NODES", 1)), workers=2) as c,
):

    def convert(i):
        if i == bad:
            raise ValueError("corrupt record")
        with open(f"{folder}/{i}.txt", "w") as out:
            for _ in range(20):
                out.write("1\n" * 5000)
                time.sleep(0.1)
        return f"{folder}/{i}.txt"

    rows = []
    for path in c.imap(convert, range(N), on_error=lambda item, error: None, timeout=100):
        if path:
            time.sleep(float(os.environ.get("BODY", 0.5)))
            with open(path) as file:
                rows.append(len(file.readlines()))
    print("rows", rows)
    sys.exit("BUG: a file was cut short; a serial loop reads 100000 rows from each" if set(rows) != {100000} else 0)
