# A script read too few of the workers' logs
- **Found by:** an independent model tester (`cleared_workers_logs_give_a_short_answer`).
- **How it showed:** The script cleared `out/`, and later globbed and read a log for each worker. After a kill it had 64 of 96 lines.
- **Cause:** [A removed log was spared](removed-log-dropped-saved-work.md), and nobody opens a file that a listing lacks.
- **Fix:** After a listing that lacks some of a call's logs, reading one of its other logs raises `InputChanged`. The listing itself passes, since it may be for other files.
- **Cost:** A rename of their folder is refused too. To allow it was [tried twice](renamed-logs-kept-a-job-from-ending.md), and each time a tester read 32 lines of 48 under the new name. Such a restart ends with that error, and the next run starts afresh.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_script_never_reads_too_few_of_the_workers_logs`
