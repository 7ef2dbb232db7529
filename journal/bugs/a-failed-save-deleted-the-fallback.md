# A failed save deleted the earlier save from which the job had resumed
- **Found by:** an independent model tester, at b040fc4 (`failed_save_deletes_the_fallback`).
- **How it showed:** With a damaged newest save and then a full disk, the third run resumed 0 of 24 items.
- **Cause:** Only the newest index's files were kept.
- **Fix:** After damage, both saves are kept until the next one succeeds.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_saving.py::test_a_failed_save_leaves_the_earlier_one_that_was_resumed`
