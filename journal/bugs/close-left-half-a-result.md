# `close()` left half a result

Found by an independent model tester at 90993cce. The script exited with 0, and 7,000 of a map's 8,192 rows were old.

**Cause.** `close()` ignored that `cancel()` had said `False`, and the job published in a daemon thread.

**Fix.** `close()` and the exit wait for a job that is publishing. The exit's hook runs before the standard thread pools end, since Zarr needs them.

**Test.** `test_close_waits_for_a_job_that_is_publishing`, `test_so_does_the_scripts_exit`, in `tests/storage/test_every_target.py`.

**Cost.** A store that hangs while publishing holds up both.
