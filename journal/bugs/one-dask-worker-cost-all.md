# One Dask worker in trouble kept `from_dask` from starting any node
- **Found by:** an independent model tester (`dask_one_worker_costs_all`).
- **How it showed:** `ClusterUnreachable` after the whole `connect_timeout`, or a bare `ModuleNotFoundError`, beside two free workers.
- **Cause:** Holds were pinned to a worker that had been killed. A paused worker has no tasks, and so looked free. One worker's exception ended the questioning of all.
- **Fix:** Each try goes by the workers that the scheduler still has, and the node is sized by them. A worker that was paused when first asked is taken last. One that cannot describe itself is named and left out.
- **Cost:** None. A paused worker counts as busy, so without `workers=` its machine still waits for it. A pause that begins during the wait is not seen.
- **Test:** `tests/launch/test_dask_and_ray.py::test_a_dask_worker_in_trouble_costs_only_its_own_threads`
