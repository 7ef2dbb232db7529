# After SIGTERM a node waited a minute for each of its jobs in turn
- **Found by:** an independent model tester, at b040fc4 (`sigterm_waits_a_minute_for_each_job`).
- **How it showed:** a node with three jobs and no heir exited after 181 s.
- **Cause:** a job's minute began when it was first asked, and only the first job was.
- **Fix:** every job is asked at each decision.
- **Cost:** none known.
- **Test:** `tests/core/test_no_starving.py::test_a_terminated_node_waits_one_minute_for_all_its_jobs`
