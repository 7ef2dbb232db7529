# A caller that was back from a pause stopped other jobs
- **Found by:** an independent model tester (`caller_back_from_a_pause_stops_other_jobs`).
- **How it showed:** another user's job did 0 items in 20 s, and a tiny job of a higher priority timed out.
- **Cause:** a job that had lost its promised memory asked for it again without the test of whether it fits, and all maps waited for that.
- **Fix:** it goes to the end of the queue, and takes its turn by the rules for a new job.
- **Attempts that failed:** none.
- **Cost:** it may wait until the other job has ended.
- **Test:** `tests/core/test_sharing_a_node.py::test_a_caller_that_is_back_and_no_longer_fits_waits_its_turn_and_stops_nobody`
