"""Expected: a caller whose own Python starts at once gets its result, whatever other callers' Pythons do.

Four colleagues' environments each take 28 s to start on the node, as from a cold disk, which is within their 45 s.
They connect just before this caller, as all waiting callers do when a node arrives. In the control they stay away.
Needs root.
"""

import os
import subprocess
import time

import _site_rig as rig

rig.enter()
node = rig.node("--listen", "127.0.0.1:0", "--workers", "8", before=["env", "COLD_DISK=1"])
os.environ["TREEFOLD_CLUSTER"] = node.address
rig.write(
    "caller.py",
    """
    import operator, gains, treefold
    print(treefold.map_reduce(gains.gain, operator.add, range(10), timeout=180))
""",
)


def call(name, is_slow):
    python, packages = rig.environment(name)
    (packages / "gains.py").write_text("def gain(item): return 2 * item\n")
    (info := packages / "gains-1.0.dist-info").mkdir()
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: gains\nVersion: 1.0\n")
    (info / "RECORD").write_text("gains.py,sha256=0,32\n")
    if is_slow:
        (packages / "cold.pth").write_text("import os, time; time.sleep(28 * bool(os.environ.pop('COLD_DISK', '')))\n")
    return subprocess.Popen([python, "caller.py"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


others = [call(f"colleague{number}", is_slow=True) for number in range(0 if rig.CONTROL else 4)]
time.sleep(4)
last = call("own", is_slow=False).communicate()[0].strip().replace("\n", " ")
rig.verdict(not last.endswith("90") and last.rpartition("treefold._errors.")[2])
