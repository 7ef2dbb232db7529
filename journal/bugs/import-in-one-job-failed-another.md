# An import in one job failed another

- **Found by:** an independent model tester.
- **How it showed:** One job's `fn` imported a module that the script had not. Another job, whose `fn` only slept, ended with `ImpureFunction`.
- **Cause:** Every job watches all modules that only workers import, but only the importing job was told of a new one. To the others its globals looked like writes.
- **Fix:** A job that comes back to a worker with such modules marks all its variables anew. To mark only the new modules was not enough, since a job also takes modules for itself.
- **Cost:** One more look at each change of jobs, in a worker that has such a module.
- **Test:** `tests/usercode/test_modules.py::test_a_job_keeps_its_log_levels_and_is_not_blamed_for_anothers_import`, `tests/usercode/test_workers_own_modules.py::test_a_job_is_not_blamed_for_what_anothers_import_does_to_them`
