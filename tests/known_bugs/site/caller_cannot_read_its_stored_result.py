"""Expected: a caller can read the Zarr array that it gave as out=, whatever the umask of the nodes' account.

The array is in a group's folder of mode 2775, as the manual advises. The nodes have their own account in that
group, with umask 077. In the control that is 022. Needs root and zarr.
"""

import os
import subprocess
import sys

import _site_rig as rig

rig.enter()
os.chmod(".", 0o755)
os.mkdir("project")
os.chown("project", 0, 5000)
os.chmod("project", 0o2775)
may_load_python = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]  # It may lie in root's home.
account = ["setpriv", "--reuid=54321", "--regid=5000", "--clear-groups", *may_load_python]
umask = 0o022 if rig.CONTROL else 0o077
nodes = [rig.node("--listen", "127.0.0.1:0", "--workers", "2", before=account, umask=umask) for _ in range(2)]
os.environ["TREEFOLD_CLUSTER"] = ",".join(node.address for node in nodes)
rig.write(
    "project/caller.py",
    """
    import operator, numpy as np, treefold, zarr
    image = zarr.create_array("image.zarr", shape=(2000, 2000), chunks=(500, 500), dtype="f8")
    try:
        treefold.map_reduce(lambda item: np.full((2000, 2000), float(item)), operator.add, range(8), out=image)
    except treefold.EnvironmentMismatch:
        print("refused")
    else:
        print(image[:].mean())
""",
)
no_rights = ["setpriv", "--groups=5000", "--bounding-set=-all", "--inh-caps=-all"]
done = subprocess.run(
    [*no_rights, sys.executable, "caller.py"], cwd="project", umask=0o002, capture_output=True, text=True
)
step = "the call succeeded, and reading the array gave" if "mean()" in done.stderr else "the caller gave"
rig.verdict(done.stdout.strip() not in ("28.0", "refused") and f"{step} {(done.stdout + done.stderr).splitlines()[-1]}")
