# A paused caller's questions held a node's cores and memory
- **Found by:** an independent model tester, at b040fc4 (`paused_caller_blocks_other_users`, `paused_caller_maps_for_ever`).
- **How it showed:** another user's job timed out with nothing mapped, while one item of the paused caller ran 36 times.
- **Cause:** a worker that waited for an answer was ended only for a job that was ready, and its item then got the core back.
- **Fix:** it is ended for a queued job too, and its job starts nothing until its driver is heard.
- **Cost:** none known.
- **Test:** `tests/core/test_no_starving.py::test_a_silent_callers_job_that_waits_for_an_answer_starts_nothing_more`
