# An import in one job failed another

- **Found by:** an independent model tester.
- **How it showed:** One job's `fn` imported a module that the script had not. Another job, whose `fn` only slept, ended with `ImpureFunction`.
- **Cause:** Every job watches all modules that only workers import, but only the importing job was told of a new one. To the others its globals looked like writes.
- **Fix:** A job that comes back to a worker first marks the modules that are new.
- **Cost:** None.
- **Test:** `tests/usercode/test_modules.py::test_a_job_keeps_its_log_levels_and_is_not_blamed_for_anothers_import`
