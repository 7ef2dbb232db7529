# A module that only workers import kept its first meaning
- **Found by:** CI, where two unrelated tests used the name `gains` and happened to meet in one process.
- **How it showed:** A folder `gains/` had been sent as a namespace package. A later `gains.py` was never sent, and `fn` got `AttributeError`. A module that a new package or an earlier folder of the path had shadowed gave the old module's values, silently.
- **Cause:** For a module that the caller has not imported, the catalogue compared only the status of the file that it had found first. A namespace package has none, so it never changed.
- **Fix:** Each job searches for the name again, and compares where it leads as well.
- **Cost:** One search for each such module in each job.
- **Test:** `tests/usercode/test_modules.py::test_a_name_that_has_come_to_mean_another_file`
