"""B4: fn gives a forked pool a function that the script has by `from helpers import inner`. The child cannot fetch
`helpers.inner` as it unpickles its task, so it dies, and the pool waits for ever. --control: fn says `helpers.inner`.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

SCRIPT = f"""
import multiprocessing, operator, treefold, helpers
from helpers import inner
def fn(i):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply({"helpers." * ("--control" in sys.argv)}inner, (i,))
assert treefold.map_reduce(fn, operator.add, range(2), timeout=20) == 2
"""
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "helpers.py").write_text("def inner(i): return 2 * i")
    Path(folder, "job.py").write_text(SCRIPT)
    sys.exit(subprocess.call([sys.executable, "job.py"], cwd=folder, timeout=90))
