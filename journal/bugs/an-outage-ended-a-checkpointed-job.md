# A short outage of the data ended a job with a checkpoint at once

- **Found by:** an independent model tester (`outage_ends_a_checkpointed_job`).
- **How it showed:** `FileNotFoundError` after a 4 s outage, although 8 items had succeeded. Without `checkpoint=` the job waited it out.
- **Cause:** a stage in which nothing had returned took the job for one in which nothing succeeds. Only with `on_error` was it given a finished item to probe with.
- **Fix:** every stage gets one. A stage that began before any had ended, and fails as a whole after `fn` has returned in another, runs again once there is one.
- **Cost:** such a stage's error waits for the stages that are running.
- **Test:** `tests/checkpoints/test_stalls.py::test_an_outage_that_meets_a_new_section_is_waited_out`
