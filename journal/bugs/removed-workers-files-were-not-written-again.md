# A restart lost the rows of workers' files that the script had cleared
- **Found by:** an independent model tester.
- **How it showed:** The script removed `out/`, workers appended to `out/PID.csv`, and a restart gathered 64 of 96 rows, with no error.
- **Cause:** A file that several tasks write was taken to be written again by the remaining items, even if it was missing.
- **Fix:** One that is missing is not, so the call starts afresh.
- **Cost:** A script that removes such a file at its start does its saved work again, [unless it is a log](removed-log-dropped-saved-work.md).
- **Test:** `tests/checkpoints/test_own_writes.py::test_workers_files_that_the_script_clears_are_written_again`
