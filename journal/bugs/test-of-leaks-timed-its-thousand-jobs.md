# The test of leaks timed its thousand jobs together
- **Found by:** the project's own review, in a run of the suite at a load of 60 to 80 on 32 cores.
- **How it showed:** `test_a_thousand_jobs_leave_a_node_as_ten_did` met the suite's limit of 300 s for a test that hangs. On two busy cores it had taken 227 s.
- **Cause:** That limit covered the sum of a thousand jobs, which follows the machine's load. A hundred of them took 14 s on a busy machine, and 9 s at b040fc4. Most of the difference is in new callers, and in the jobs after one that has raised.
- **Fix:** CI gives it cores of its own, where it takes 80 s. The test is unchanged, so it can still time out on a busy machine. We tried 30 s for each job with 900 s in all, and then 300 s scaled by the machine's load. Independent model testers judged both less strict, and they were taken out. To discount only the time spent waiting for a core was not tried.
- **Cost:** None.
- **Test:** The same, in `tests/memory/test_node_memory.py`.
