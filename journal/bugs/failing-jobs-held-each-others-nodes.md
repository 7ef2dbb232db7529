# Failing jobs each held a node that another waited for
- **Found by:** an independent model tester, at b040fc4 (`failing_jobs_deadlock_on_admission`).
- **How it showed:** five jobs with a mistyped path had not ended after 100 s, with no fault.
- **Cause:** a verdict waits for a node that has yet to admit the job, and an admitted job never gave memory back.
- **Fix:** a job that has had nothing to run on a node for 5 s, or only retries there while it keeps failing, yields to a queued one as a silent caller's job does: its inputs go to disk. The first try counted retries as work, and those come every second.
- **Cost:** a job that waits for stragglers elsewhere may have its model written to disk. If the disk refuses, the queued job sits out on that node.
- **Test:** `tests/core/test_no_starving.py::test_jobs_that_fail_everywhere_and_hold_each_others_nodes_end`
