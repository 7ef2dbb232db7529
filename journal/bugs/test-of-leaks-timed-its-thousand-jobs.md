# The test of leaks timed its thousand jobs together
- **Found by:** the project's own review, in a run of the suite at a load of 60 to 80 on 32 cores.
- **How it showed:** `test_a_thousand_jobs_leave_a_node_as_ten_did` met the suite's limit of 300 s for a test that hangs. On two busy cores it had taken 227 s.
- **Cause:** That limit covered the sum of a thousand jobs, which follows the machine's load. A hundred of them took 14 s on a busy machine, and 9 s at b040fc4. Most of the difference is in new callers, and in the jobs after one that has raised.
- **Fix:** Each job has 30 s, and the test 900 s. The jobs and the checks of leaks are the same.
- **Cost:** The test now catches a shorter stall, but not jobs that all become up to three times as slow as it allowed.
- **Test:** The same, in `tests/memory/test_node_memory.py`.
