# A log that the script removed dropped all saves
- **Found by:** an independent model tester (`removed_log_drops_all_saves`).
- **How it showed:** A script that unlinked `run.log` as it started never resumed.
- **Cause:** [Our fix for workers' files](removed-workers-files-were-not-written-again.md) counted every missing shared file.
- **Fix:** A [log](table-lost-the-saved-items-rows.md) is spared, whether emptied or removed.
- **Cost:** It lacks the saved items' lines, and the call says so.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_log_that_each_run_empties_drops_no_saves`
