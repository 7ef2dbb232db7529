# `from_dask` left out a worker that had a free thread
- **Found by:** an independent model tester (`busy_dask_worker_is_left_out`).
- **How it showed:** Beside a task that holds the GIL for 2.5 s at a time: "its cores did not come free in time".
- **Cause:** `connect_timeout` is the wait for threads, but the node's start counted against it. That took 27 s there.
- **Fix:** A node that is starting when the time is up gets the minute that every launched node has. Dask's own time to begin a task still counts.
- **Cost:** A worker that freezes while its node starts delays the call by that minute.
- **Test:** `tests/launch/test_dask_and_ray.py::test_a_dask_worker_that_has_free_threads_is_not_left_out_for_being_slow`
