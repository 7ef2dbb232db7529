"""EXPECTED: one build. Each node has its own of a plug-in that `fn` unloads. In the control it stays loaded."""

import os
import subprocess
import sys

from _sites_rig import CONTROL, HERE, call, node, write

addresses = []
for build in 1, 2:
    source = write(f"{build}/gain.c", f"int gain(void) {{ return {build}; }}")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", f"{build}/gain.so"], check=True)
    node(before=["unshare", "--mount", "sh", "-c", f'mount --bind {HERE}/{build} /mnt; exec "$@"', "sh"])
    addresses.append(os.environ["TREEFOLD_CLUSTER"])
JOB = f"""
import cffi, operator, os, sys, time, treefold
def fn(i):
    time.sleep(0.3)
    (ffi := cffi.FFI()).cdef("int gain(void);")
    gain = (library := ffi.dlopen("/mnt/gain.so", os.RTLD_NOW | os.RTLD_NODELETE * {CONTROL})).gain()
    ffi.dlclose(library)
    return {{gain}}
sys.exit(len(treefold.map_reduce(fn, operator.or_, range(16), timeout=90)) > 1)
"""
sys.exit(call(sys.executable, write("job.py", JOB), TREEFOLD_CLUSTER=",".join(addresses), TREEFOLD_MIN_NODES="2"))
