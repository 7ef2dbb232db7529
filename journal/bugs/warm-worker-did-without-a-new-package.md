# A warm worker went on without a package that had been installed since

- **Found by:** an independent model tester, at 50019b9 (`optional_package_is_used_by_some_workers`). b040fc4 has it.
- **How it showed:** After a library's optional accelerator was installed, one call mixed values made with it and without, with no error.
- **Cause:** Only the job that saw an import fail knew of it.
- **Fix:** A worker notes what is installed on the search path when an import fails, and is replaced before its next job if that has changed.
- **Attempts that failed:** None.
- **Cost:** Any install replaces such a worker. It [missed three cases](later-job-was-not-told-of-a-missing-package.md).
- **Test:** `tests/usercode/test_upgrades.py::test_a_worker_that_did_without_a_package_is_replaced_once_that_is_installed`
