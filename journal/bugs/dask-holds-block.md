# `from_dask` failed beside free threads

- **Found by:** an independent model tester, at b040fc4 (`dask_busy_worker_fails_all`, `dask_free_threads_not_taken`, `dask_two_callers_block_each_other`).
- **How it showed:** one frozen worker failed the call, `workers=1` failed with three threads free, and two callers waited for each other until both gave up.
- **Cause:** all workers were asked in one call, holds went to the first threads by address, and a partial hold was kept.
- **Fix:** each worker is asked apart. Holds go to the freest threads, and a machine that is held only in part is given back and asked again after a random
  pause, with twice the patience.
  Giving back every partial hold starved a caller behind a backlog, so it is given back only if another caller is on the machine or another thread is free.
  Two callers could still each hold one machine until their time ran out, so one now gives way. Answers from a worker whose GIL is held get longer as the wait goes on.
- **Cost:** on a machine whose threads come free one by one, a hold may take a few tries.
- **Test:** `tests/launch/test_dask_and_ray.py::test_dask_gives_what_is_free_to_one_caller_at_a_time`
