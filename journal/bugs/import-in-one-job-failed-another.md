# An import in one job failed another

- **Found by:** an independent model tester.
- **How it showed:** One job's `fn` imported a module that the script had not. Another job, whose `fn` only slept, ended with `ImpureFunction`.
- **Cause:** Every job watches all modules that only workers import, but only the importing job was told of a new one. To the others its globals looked like writes.
- **Fix:** A job that comes back to a worker first marks the modules that are new. It is [still blamed](../open-bugs.md) if the other job takes modules for itself.
- **Tried and taken out:** To mark all its variables anew mended that too. But if the other job wrote to such a module and then raised, or had `scratch=True`, the write became the baseline: a job that only read returned `{2: 148, 1: 2}` for `{1: 150}`, with no error. A needless refusal is the lesser bug.
- **Narrowed:** A later tester got the same wrong answer from the first fix, when the writer was the first to import the module. A module is now not marked if a task has since raised or gone unchecked.
- **Cost:** A job is still blamed for another's imports if any job has since raised, or has `scratch=True`.
- **Test:** `tests/usercode/test_modules.py::test_a_job_keeps_its_log_levels_and_is_not_blamed_for_anothers_import`, and in `tests/usercode/test_workers_own_modules.py`, `test_a_job_is_not_blamed_for_anothers_import` and `test_a_running_job_never_takes_anothers_write`
