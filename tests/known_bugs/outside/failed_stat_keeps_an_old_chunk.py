"""Expected: after one passing I/O error of the store, a Zarr target holds the result, or the call raises that error.

The array holds an earlier image, and the new one is zero in some chunks. The first look-up of one of those fails
with EIO, as on a soft NFS mount whose server is slow to answer, or a mounted bucket. With --control nothing fails.
"""

import _outside_rig as rig
import _outside_store as store

rig.in_own_namespaces("--mount")
rig.verdict(store.problem_with(bad_look="c/3/0"))
