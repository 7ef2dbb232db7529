# The test of leaks timed its thousand jobs together
- **Found by:** the project's own review, in a run of the suite at a load of 60 to 80 on 32 cores.
- **How it showed:** `test_a_thousand_jobs_leave_a_node_as_ten_did` met the suite's limit of 300 s for a test that hangs. On two busy cores it had taken 227 s.
- **Cause:** That limit covered the sum of a thousand jobs, which follows the machine's load. A hundred of them took 14 s on a busy machine, and 9 s at b040fc4. Most of the difference is in new callers, and in the jobs after one that has raised.
- **Fix:** The 300 s stay, but a job's time is divided by the machine's load for each core, where that is over 1. Each job also has 30 s of its own. The jobs and the checks of leaks are the same. We first only tripled the total, which an independent model tester judged less strict.
- **Cost:** A job that never ends takes 900 s to show.
- **Test:** The same, in `tests/memory/test_node_memory.py`.
