# Two accounts were admitted to the same room
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Jobs that each fit failed with `OutOfMemory` within 25 s. One long job also kept its account first in line, while 50 of its later calls passed another's.
- **Cause:** An account had a ceiling, which outlasted the job that it was for. The line went by each account's oldest job.
- **Fix:** Each waiting job asks under a number that is never used again. The root node grants in the order in which the jobs came, and counts a grant as taken until the ask is gone.
- **Cost:** An account's next call waits for the root node's word while another account is connected, unless it is small.
- **Test:** `tests/core/test_allowances.py::test_jobs_that_each_fit_alone_take_turns_within_the_memory_beside_paused_callers`, `test_the_line_goes_by_the_jobs_that_wait`
