"""Live values are built again after a loss, and a file that `build` only writes is none of its inputs.

Each build writes an HDF5 file with mode "w", which an earlier run of the script has left there. Then the node is
restarted. Expected: the loop's sum. With --control, there are no earlier files.
"""

import operator

import h5py
from _record_nodes import CONTROL, Node, verdict

import treefold


def build(shot):
    with h5py.File(f"table-{shot}.h5", "w") as file:
        file["rows"] = [shot] * 4
    return [shot]


for shot in range(0 if CONTROL else 2):
    build(shot)
node = Node("a")
cluster = treefold.Cluster(node.address, min_nodes=1)
values = cluster.persist(build, range(2), live=True)
node.kill()
node.start()
try:
    got = cluster.map_reduce(sum, operator.add, values, timeout=60)
except treefold.JobError as error:
    got = repr(error)
verdict(got == 1, f"{got}, for 1")
