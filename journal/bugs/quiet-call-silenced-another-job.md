# A quiet call silenced another job

- **Found by:** an independent model tester.
- **How it showed:** After a brief call at WARNING, a submitted job that logged at INFO gave 13 lines of 60.
- **Cause:** A worker took on a job's levels only when it loaded the job.
- **Fix:** It does so whenever the next task's job has other levels.
- **Cost:** Two small dicts are compared for each task.
- **Test:** `tests/usercode/test_modules.py::test_a_job_keeps_its_log_levels_and_is_not_blamed_for_anothers_import`
