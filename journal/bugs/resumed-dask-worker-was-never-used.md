# `from_dask` never used a worker that had been paused when it began
- **Found by:** an independent model tester (`dask_worker_that_was_paused_is_never_used`).
- **How it showed:** `ClusterUnreachable` after the whole `connect_timeout`, beside an idle worker.
- **Cause:** The pause was read once.
- **Fix:** A machine that still waits for threads asks its paused workers again.
- **Cost:** One more question to each paused worker in a poll.
- **Test:** `tests/launch/test_dask_and_ray.py::test_a_dask_worker_is_used_once_its_pause_is_over`
