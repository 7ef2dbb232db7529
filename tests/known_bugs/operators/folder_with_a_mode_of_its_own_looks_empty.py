"""EXPECTED: the caller finds its items' outputs, or gets an error, if they are in folders from `mkdtemp`.

Those have mode 700, in the control 755, and belong to the node's account. The caller is root without its rights.
"""

import sys

from _sites_rig import CONTROL, call, node, write

JOB = f"""
import glob, os, sys, tempfile, treefold
def fn(i):
    os.chmod(folder := tempfile.mkdtemp(dir="."), {0o755 if CONTROL else 0o700})
    return os.mknod(folder + "/misfit") or 0
treefold.map_reduce(fn, max, range(8))
print("the caller finds", found := len(glob.glob("*/misfit")), "of 8")
sys.exit(found != 8)
"""
ANOTHER_ACCOUNT = ["setpriv", "--reuid=54320", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
node(before=ANOTHER_ACCOUNT, PYTHONDONTWRITEBYTECODE="1")
sys.exit(call("setpriv", "--bounding-set=-dac_override,-dac_read_search", sys.executable, write("job.py", JOB)))
