# A run that began just before the last one ended deleted its newest saves
- **Found by:** an independent model tester, at b040fc4 (`quick_restart_deletes_saved_work`).
- **How it showed:** The first run reported 256 items saved, and the third resumed 200.
- **Cause:** The second run read the indexes, took the lock much later, and went on from the old index.
- **Fix:** It reads the entry again under the lock, and also when a writer that is still running has replaced the save.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_saving.py::test_saves_that_are_made_while_the_next_run_compares_are_used`
